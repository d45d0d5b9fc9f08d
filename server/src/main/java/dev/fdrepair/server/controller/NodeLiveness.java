package dev.fdrepair.server.controller;

import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The last heartbeat that the controller's leader has received from each node. Thread-safe. */
public final class NodeLiveness {
  /** A node is down after this much silence, in addition to two retry intervals of heartbeats. */
  private static final Duration MAX_HEARTBEAT_DELAY = Duration.ofMillis(2_500);

  /** Shorter than the timeout of the callers that request the cluster's status. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(1_500);

  private final Duration heartbeatTimeout;
  private final LongSupplier nanoClock;
  private final NodeStatus[] statuses;
  private final long[] heartbeatNanos;
  private final long[] processStartNanos;
  private final int[] timeoutCounts;
  private final BitSet unreportedNodes = new BitSet();

  NodeLiveness(LongSupplier nanoClock, int nodeCount) {
    this.nanoClock = nanoClock;
    this.heartbeatTimeout =
        HeartbeatSender.getRetryInterval(nodeCount).multipliedBy(2).plus(MAX_HEARTBEAT_DELAY);
    this.statuses = new NodeStatus[nodeCount];
    this.heartbeatNanos = new long[nodeCount];
    this.processStartNanos = new long[nodeCount];
    this.timeoutCounts = new int[nodeCount];
    unreportedNodes.set(0, nodeCount);
    Arrays.setAll(statuses, ClusterStatuses::createDownStatus);
    Arrays.fill(heartbeatNanos, nanoClock.getAsLong());
  }

  /**
   * Records {@code status} if it comes from the process of the previous heartbeat, and otherwise
   * that of the process at the node's address. A machine that has lost the address can still send.
   */
  void receiveHeartbeat(Transport transport, NodeStatus status) {
    if (isKnownProcess(status)) {
      recordHeartbeat(status);
    } else {
      // A failure needs no handling, because the next heartbeat repeats the call.
      var _ =
          transport
              .call(
                  status.getId(),
                  AdminMethods.GET_NODE_STATUS,
                  Empty.getDefaultInstance(),
                  heartbeatTimeout)
              .thenAccept(this::recordHeartbeat);
    }
  }

  private synchronized boolean isKnownProcess(NodeStatus status) {
    return !unreportedNodes.get(status.getId())
        && processStartNanos[status.getId()] == status.getStartNanos();
  }

  synchronized void recordHeartbeat(NodeStatus status) {
    processStartNanos[status.getId()] = status.getStartNanos();
    statuses[status.getId()] = status;
    unreportedNodes.clear(status.getId());
    heartbeatNanos[status.getId()] = nanoClock.getAsLong();
  }

  /** Treats a node that has failed to answer a request as down until its next heartbeat. */
  public synchronized void markDown(int nodeId) {
    statuses[nodeId] = ClusterStatuses.createDownStatus(nodeId);
  }

  /** Returns the time since the node's last heartbeat, or else since this leadership began. */
  public synchronized Duration getHeartbeatAge(int nodeId) {
    return Duration.ofNanos(nanoClock.getAsLong() - heartbeatNanos[nodeId]);
  }

  /** Returns how many jobs have timed out on the node since one last completed on it. */
  public synchronized int getTimeoutCount(int nodeId) {
    return timeoutCounts[nodeId];
  }

  public synchronized void setTimeoutCount(int nodeId, int count) {
    timeoutCounts[nodeId] = count;
  }

  /** Whether every node has either sent this leader a heartbeat or had the time to do so. */
  synchronized boolean isComplete() {
    return unreportedNodes.stream().allMatch(this::isHeartbeatExpired);
  }

  /** Returns every node's status, in order of id. */
  public synchronized List<NodeStatus> getStatuses() {
    return IntStream.range(0, statuses.length).mapToObj(this::getStatus).toList();
  }

  /**
   * Yields the status that the node reports after this call, because its last heartbeat may be that
   * of an ended process. A node without a recent heartbeat is not asked.
   */
  public CompletableFuture<NodeStatus> confirmStatus(Transport transport, int nodeId) {
    NodeStatus lastStatus = getStatus(nodeId);
    return lastStatus.getState() == NodeStatus.State.DOWN
        ? CompletableFuture.completedFuture(lastStatus)
        : transport
            .call(
                nodeId,
                AdminMethods.GET_NODE_STATUS,
                Empty.getDefaultInstance(),
                CONFIRMATION_TIMEOUT)
            .exceptionally(_ -> ClusterStatuses.createDownStatus(nodeId));
  }

  private synchronized NodeStatus getStatus(int nodeId) {
    return isHeartbeatExpired(nodeId) ? ClusterStatuses.createDownStatus(nodeId) : statuses[nodeId];
  }

  private boolean isHeartbeatExpired(int nodeId) {
    return getHeartbeatAge(nodeId).compareTo(heartbeatTimeout) > 0;
  }
}
