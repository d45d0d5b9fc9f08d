package dev.fdrepair.rpc;

import com.google.protobuf.MessageLite;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Sends requests to nodes. All methods are thread-safe and return at once. Messages can be lost or
 * reordered. Futures complete on a network thread, so their callbacks must not block.
 */
public interface Transport extends AutoCloseable {
  /** The largest serialized request or response. A larger one fails with LIMIT_EXCEEDED. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /**
   * Calls {@code method} on a node, which may be the caller's own. The future fails with the
   * handler's FdRepairException, or with UNAVAILABLE, OVERLOADED, CONNECTION_LOST or TIMEOUT.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, Duration timeout);

  /** Sends a request without a response. It is dropped if the node is unreachable or congested. */
  <Q extends MessageLite> void send(int nodeId, Method<Q, ?> method, Q request);

  /**
   * Runs a short {@code action} after {@code delay}, on an interactive network thread. Such a
   * thread sets and cancels the timer without waking another one.
   */
  Scheduler.Timer scheduleAction(Duration delay, Runnable action);

  /**
   * Opens a TCP connection to a node, never through a relay, and closes it. The node's kernel
   * answers, so this succeeds even while its process is paused or overloaded.
   */
  CompletableFuture<?> probeHost(int nodeId, Duration timeout);

  /**
   * Whether the connection of {@code trafficClass} to a node has received anything within {@code
   * period}.
   */
  boolean hasReceivedWithin(int nodeId, TrafficClass trafficClass, Duration period);

  /**
   * Whether this node has recently handled even interactive messages late. Its own silence, and one
   * that it observes, is then weak evidence of a failure.
   */
  boolean isOverloaded();

  /**
   * Sets the listener that receives a node's id when an established connection to that node closes.
   * It runs on a network thread, and must not block.
   */
  void setDisconnectionListener(IntConsumer listener);

  /** Directs later requests for {@code nodeId} to {@code address}. */
  void setAddress(int nodeId, NodeAddress address);

  /** Receives the ids of the cluster's current nodes, in ascending order. */
  default void setNodes(List<Integer> nodeIds) {}

  /** Returns the bytes of {@code trafficClass} that have crossed this transport's sockets. */
  TrafficCount getTrafficCount(TrafficClass trafficClass);

  /** Returns the number of open inbound and outbound connections. */
  int getConnectionCount();

  @Override
  void close();

  /** Cumulative socket bytes, including framing and TLS, and the writes that have sent them. */
  record TrafficCount(long sentBytes, long receivedBytes, long writeCount) {}
}
