package dev.fdrepair.server.controller;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The last heartbeat that the controller's leader has received from each node. Thread-safe. */
public final class NodeLiveness {
  /** A node is down after this much silence, in addition to two retry intervals of heartbeats. */
  private static final Duration MAX_HEARTBEAT_DELAY = Duration.ofMillis(2_500);

  /**
   * The leader sends heartbeats to itself too. If none arrives from any node for longer than this,
   * the leader is late, and the excess counts as no node's silence.
   */
  private static final Duration MAX_RECEIVE_GAP = Duration.ofMillis(1_250);

  /** Shorter than the timeout of the callers that request the cluster's status. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(1_500);

  /** A disk is slow from this latency, if it is also several times that of the median node. */
  private static final long MIN_SLOW_FSYNC_MILLIS = 500;

  private static final int SLOW_FSYNC_FACTOR = 4;

  private final LongSupplier nanoClock;
  private final Supplier<List<Integer>> nodesSupplier;
  private final List<Integer> initialNodes;
  private final Map<Integer, NodeEntry> entriesByNode = new HashMap<>();
  private OptionalLong lastReceiveNanos = OptionalLong.empty();

  /** The sum of the excesses over {@link #MAX_RECEIVE_GAP}, up to the last heartbeat. */
  private long stalledNanos;

  private static final class NodeEntry {
    NodeStatus status;
    long heartbeatNanos;
    OptionalLong processStartNanos = OptionalLong.empty();
    int timeoutCount;

    NodeEntry(int nodeId, long nowNanos) {
      status = ClusterStatuses.createDownStatus(nodeId);
      heartbeatNanos = nowNanos;
    }
  }

  /** {@code nodesSupplier} returns the ids of the current nodes, in ascending order. */
  NodeLiveness(LongSupplier nanoClock, Supplier<List<Integer>> nodesSupplier) {
    this.nanoClock = nanoClock;
    this.nodesSupplier = nodesSupplier;
    this.initialNodes = nodesSupplier.get();
    initialNodes.forEach(this::getEntry);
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
                  getHeartbeatTimeout())
              .thenAccept(this::recordHeartbeat);
    }
  }

  private synchronized boolean isKnownProcess(NodeStatus status) {
    return getEntry(status.getId())
        .processStartNanos
        .equals(OptionalLong.of(status.getStartNanos()));
  }

  synchronized void recordHeartbeat(NodeStatus status) {
    NodeEntry entry = getEntry(status.getId());
    entry.processStartNanos = OptionalLong.of(status.getStartNanos());
    entry.status = status;
    long nowNanos = nanoClock.getAsLong();
    entry.heartbeatNanos = subtractStalls(nowNanos);
    stalledNanos = nowNanos - entry.heartbeatNanos;
    lastReceiveNanos = OptionalLong.of(nowNanos);
  }

  /** Treats a node that has failed to answer a request as down until its next heartbeat. */
  public synchronized void markDown(int nodeId) {
    getEntry(nodeId).status = ClusterStatuses.createDownStatus(nodeId);
  }

  /** Returns the time since the node's last heartbeat, or else since this leader has known it. */
  public synchronized Duration getHeartbeatAge(int nodeId) {
    long heartbeatNanos = getEntry(nodeId).heartbeatNanos;
    return Duration.ofNanos(subtractStalls(nanoClock.getAsLong()) - heartbeatNanos);
  }

  /** Returns how many jobs have timed out on the node since one last completed on it. */
  public synchronized int getTimeoutCount(int nodeId) {
    return getEntry(nodeId).timeoutCount;
  }

  public synchronized void setTimeoutCount(int nodeId, int count) {
    getEntry(nodeId).timeoutCount = count;
  }

  /** Whether every node that precedes this leader has sent it a heartbeat, or had the time to. */
  public synchronized boolean isComplete() {
    return initialNodes.stream()
        .allMatch(
            nodeId -> getEntry(nodeId).processStartNanos.isPresent() || isHeartbeatExpired(nodeId));
  }

  /** Returns the status of every current node, in order of id. */
  public synchronized List<NodeStatus> getStatuses() {
    return nodesSupplier.get().stream().map(this::getStatus).toList();
  }

  /**
   * Whether the disk of {@code status} is an outlier. Fewer than half of the running nodes can be.
   */
  boolean hasSlowDisk(NodeStatus status) {
    if (status.getFsyncMillis() < MIN_SLOW_FSYNC_MILLIS) {
      return false;
    }
    List<NodeStatus> runningNodes =
        getStatuses().stream().filter(node -> node.getState() != NodeStatus.State.DOWN).toList();
    long fasterCount =
        runningNodes.stream()
            .filter(node -> SLOW_FSYNC_FACTOR * node.getFsyncMillis() <= status.getFsyncMillis())
            .count();
    return 2 * fasterCount > runningNodes.size();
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
    return isHeartbeatExpired(nodeId)
        ? ClusterStatuses.createDownStatus(nodeId)
        : getEntry(nodeId).status;
  }

  private boolean isHeartbeatExpired(int nodeId) {
    return getHeartbeatAge(nodeId).compareTo(getHeartbeatTimeout()) > 0;
  }

  private long subtractStalls(long nowNanos) {
    long gapNanos = nowNanos - lastReceiveNanos.orElse(nowNanos);
    return nowNanos - stalledNanos - Math.max(0, gapNanos - MAX_RECEIVE_GAP.toNanos());
  }

  private Duration getHeartbeatTimeout() {
    return HeartbeatSender.getRetryInterval(nodesSupplier.get().size())
        .multipliedBy(2)
        .plus(MAX_HEARTBEAT_DELAY);
  }

  @CanIgnoreReturnValue
  private NodeEntry getEntry(int nodeId) {
    return entriesByNode.computeIfAbsent(
        nodeId, _ -> new NodeEntry(nodeId, subtractStalls(nanoClock.getAsLong())));
  }
}
