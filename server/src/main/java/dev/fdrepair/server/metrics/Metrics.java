package dev.fdrepair.server.metrics;

import com.google.common.base.Suppliers;
import com.google.protobuf.Empty;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.RequestObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A node's metrics and health. Micrometer is loaded in the background at the first row request or
 * scrape, so it delays neither the start of the node nor that request. Thread-safe.
 */
public final class Metrics implements RequestObserver {
  static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(2);

  private final FdRepairClient client;
  private final Supplier<NodeStatus> statusSupplier;
  private final Supplier<CompletableFuture<Meters>> meters;

  /** The result of a health check. {@code summary} is {@code up} or names the problem. */
  record Health(boolean isHealthy, String summary) {}

  public Metrics(FdRepairClient client, Supplier<NodeStatus> statusSupplier) {
    this.client = client;
    this.statusSupplier = statusSupplier;
    this.meters =
        Suppliers.memoize(() ->
            client
                .getEnvironment()
                .scheduler()
                .startTask("metrics", () -> new Meters(client, statusSupplier)));
  }

  public void observeRowRequests(Dispatcher dispatcher) {
    Stream.of(
            RowMethods.GET_ROWS,
            RowMethods.WRITE_ROWS,
            RowMethods.START_SCAN,
            RowMethods.CONTINUE_SCAN)
        .forEach(method -> dispatcher.observeMethod(method, this));
  }

  @Override
  public void recordRequest(String method, long durationNanos, boolean isSuccess) {
    var _ =
        meters.get().thenAccept(loaded -> loaded.recordRequest(method, durationNanos, isSuccess));
  }

  /** Blocks, and returns every metric in Prometheus's text format. */
  String formatMetrics() {
    return client.getEnvironment().scheduler().await(meters.get()).formatMetrics();
  }

  /** Blocks. A node is healthy if all its replicas are active and it can reach the controller. */
  Health checkHealth() {
    if (statusSupplier.get().getState() != NodeStatus.State.UP) {
      return new Health(false, "recovering");
    }
    try {
      client
          .getEnvironment()
          .scheduler()
          .await(
              client
                  .getControllerClient()
                  .callLeader(
                      ControllerMethods.LIST_TABLES,
                      Empty.getDefaultInstance(),
                      CONTROLLER_TIMEOUT));
      return new Health(true, "up");
    } catch (FdRepairException _) {
      return new Health(false, "controller unavailable");
    }
  }
}
