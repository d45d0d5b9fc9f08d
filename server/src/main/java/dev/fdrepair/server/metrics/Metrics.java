package dev.fdrepair.server.metrics;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.RequestObserver;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's metrics and health. Micrometer is loaded by the first scrape, so a node that nobody
 * monitors does not pay for it. Until then only the latest requests are kept. Thread-safe.
 */
public final class Metrics implements RequestObserver {

  private static final int MAX_EARLY_REQUESTS = 4_096;

  private final ControllerQueries controller;
  private final Supplier<NodeStatus> statusSupplier;
  private final Queue<Consumer<Meters>> earlyRequests =
      Queues.synchronizedQueue(EvictingQueue.create(MAX_EARLY_REQUESTS));
  private volatile @Nullable Meters meters;

  /** The result of a health check. {@code summary} is {@code up} or names the problem. */
  record Health(boolean isHealthy, String summary) {}

  public Metrics(FdRepairClient client, Supplier<NodeStatus> statusSupplier) {
    this.controller = new ControllerQueries(client);
    this.statusSupplier = statusSupplier;
  }

  public void observeRowRequests(Dispatcher dispatcher) {
    Stream.of(
            RowMethods.GET_ROWS,
            RowMethods.LOOK_UP_ROWS,
            RowMethods.WRITE_ROWS,
            RowMethods.START_SCAN,
            RowMethods.CONTINUE_SCAN)
        .forEach(method -> dispatcher.observeMethod(method, this));
  }

  @Override
  public void recordRequest(String method, long durationNanos, boolean isSuccess) {
    Meters loadedMeters = meters;
    if (loadedMeters == null) {
      earlyRequests.add(laterMeters -> laterMeters.recordRequest(method, durationNanos, isSuccess));
    } else {
      loadedMeters.recordRequest(method, durationNanos, isSuccess);
    }
  }

  /** Blocks, and returns every metric in Prometheus's text format. */
  synchronized String formatMetrics() {
    Meters loadedMeters =
        Objects.requireNonNullElseGet(meters, () -> new Meters(controller, statusSupplier));
    meters = loadedMeters;
    while (!earlyRequests.isEmpty()) {
      earlyRequests.remove().accept(loadedMeters);
    }
    return loadedMeters.formatMetrics();
  }

  /** Blocks. A node is healthy if all its replicas are active and it can reach the controller. */
  Health checkHealth() {
    if (statusSupplier.get().getState() != NodeStatus.State.UP) {
      return new Health(false, "recovering");
    }
    try {
      var _ = controller.listTables();
      return new Health(true, "up");
    } catch (FdRepairException _) {
      return new Health(false, "controller unavailable");
    }
  }
}
