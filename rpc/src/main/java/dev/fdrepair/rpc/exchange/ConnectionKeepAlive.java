package dev.fdrepair.rpc.exchange;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Pings one node after another for as long as a job would send to all of them directly. The TLS
 * handshakes, and the search for routes around broken links, then precede even the first job, and
 * no firewall or tunnel discards the state of an idle connection.
 */
public final class ConnectionKeepAlive {
  /** Every node answers it on its network thread. */
  public static final Method<Empty, Empty> PING =
      Method.of("exchange.ping", Role.NODE, Empty.parser(), Empty.parser())
          .withTrafficClass(TrafficClass.PASS);

  /** The shortest idle timeout that networks commonly have. */
  static final Duration MAX_IDLE_TIME = Duration.ofSeconds(30);

  /** Below {@link #MAX_IDLE_TIME}. */
  private static final Duration CYCLE_DURATION = Duration.ofSeconds(24);

  /** A connection that is skipped in one cycle still stays below {@link #MAX_IDLE_TIME}. */
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(5);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Transport transport;
  private final int nodeId;
  private final Supplier<List<Integer>> nodesSupplier;
  private final LongSupplier roundBytesEstimator;

  /**
   * {@code roundBytesEstimator} returns what this node would send in the largest round of a job.
   */
  public ConnectionKeepAlive(
      Scheduler scheduler,
      Transport transport,
      int nodeId,
      Supplier<List<Integer>> nodesSupplier,
      LongSupplier roundBytesEstimator) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.nodeId = nodeId;
    this.nodesSupplier = nodesSupplier;
    this.roundBytesEstimator = roundBytesEstimator;
  }

  /** Registers the handler, and runs until the scheduler is closed. */
  public void start(Dispatcher dispatcher) {
    dispatcher.register(PING, CompletableFuture::completedFuture);
    scheduler.schedule(CYCLE_DURATION, this::startCycle);
  }

  private void startCycle() {
    scheduler.schedule(CYCLE_DURATION, this::startCycle);
    List<Integer> nodes = nodesSupplier.get();
    int nodeCount = nodes.size();
    int localIndex = nodes.indexOf(nodeId);
    if (NetworkExchange.needsDirectMessages(roundBytesEstimator.getAsLong(), nodeCount)) {
      for (int distance = 1; distance < nodeCount; distance++) {
        int peer = nodes.get((localIndex + distance) % nodeCount);
        scheduler.schedule(
            CYCLE_DURATION.multipliedBy(distance).dividedBy(nodeCount), () -> pingIfIdle(peer));
      }
    }
  }

  private void pingIfIdle(int peer) {
    if (!transport.hasReceivedWithin(peer, PING.trafficClass(), MIN_IDLE_TIME)) {
      var _ = transport.call(peer, PING, Empty.getDefaultInstance(), PING_TIMEOUT);
    }
  }
}
