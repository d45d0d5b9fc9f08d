package dev.fdrepair.server.controller;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.proto.Heartbeat;
import dev.fdrepair.server.controller.proto.HeartbeatResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reports this node's status to the controller's leader, and keeps the node's copy of the shard map
 * current. It also serves both to callers that cannot reach the controller.
 *
 * <p>After a failure, the next heartbeat goes to all replicas of the controller. No replica then
 * receives more heartbeats than a healthy leader does, whereas the leader probes of a thousand
 * nodes would overload a leader that is merely slow.
 */
public final class HeartbeatSender {
  static final Method<Heartbeat, HeartbeatResponse> HEARTBEAT =
      Method.of("controller.heartbeat", Role.NODE, Heartbeat.parser(), HeartbeatResponse.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** The minimum time between the successful heartbeats of a node whose replicas do not change. */
  private static final Duration MIN_IDLE_INTERVAL = Duration.ofMillis(750);

  /** A large cluster without changes sends 200 heartbeats per second in total. */
  private static final Duration INTERVAL_PER_NODE = Duration.ofMillis(5);

  private final Scheduler scheduler;
  private final Transport transport;
  private final ControllerClient controller;
  private final PassClock passClock;
  private final Supplier<NodeStatus> statusSupplier;
  private final Runnable slowDiskListener;

  // One check or heartbeat is in progress at a time, and it owns these fields.
  private NodeStatus reportedStatus = NodeStatus.getDefaultInstance();
  private Optional<Integer> leader = Optional.empty();
  private long nextHeartbeatNanos;

  /** {@code slowDiskListener} runs whenever the leader judges the local disk slow. */
  public HeartbeatSender(
      Scheduler scheduler,
      Transport transport,
      ControllerClient controller,
      PassClock passClock,
      Supplier<NodeStatus> statusSupplier,
      Runnable slowDiskListener) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.controller = controller;
    this.passClock = passClock;
    this.statusSupplier = statusSupplier;
    this.slowDiskListener = slowDiskListener;

    this.nextHeartbeatNanos = scheduler.getNanoTime();
  }

  /** Registers the handlers and sends heartbeats until the scheduler is closed. */
  public void start(Dispatcher dispatcher) {
    dispatcher.register(
        AdminMethods.GET_NODE_STATUS, _ -> CompletableFuture.completedFuture(statusSupplier.get()));
    dispatcher.register(
        ControllerMethods.GET_SHARD_MAP,
        _ -> CompletableFuture.completedFuture(controller.getShardMap().getChanges()));
    checkStatus();
  }

  /** Returns the time from a failed heartbeat to the next one. */
  static Duration getRetryInterval(int nodeCount) {
    return Comparators.max(CHECK_INTERVAL, INTERVAL_PER_NODE.multipliedBy(nodeCount));
  }

  private Duration getRetryInterval() {
    return getRetryInterval(controller.getShardMap().getNodeCount());
  }

  private Duration getIdleInterval() {
    return Comparators.max(MIN_IDLE_INTERVAL, getRetryInterval());
  }

  private void checkStatus() {
    NodeStatus status = statusSupplier.get();
    boolean hasChanged =
        leader.isPresent()
            && (status.getState() != reportedStatus.getState()
                || status.getIsDraining() != reportedStatus.getIsDraining()
                || !status.getReplicasList().equals(reportedStatus.getReplicasList()));
    boolean isDue = hasChanged || scheduler.getNanoTime() - nextHeartbeatNanos >= 0;
    Futures.onCompletion(
        isDue ? sendHeartbeat(status) : CompletableFuture.allOf(),
        (_, _) -> scheduler.schedule(CHECK_INTERVAL, this::checkStatus));
  }

  private CompletableFuture<Void> sendHeartbeat(NodeStatus status) {
    ShardMap shardMap = controller.getShardMap();
    Heartbeat heartbeat =
        Heartbeat.newBuilder().setStatus(status).setShardMapEpoch(shardMap.getEpoch()).build();
    List<Integer> targets =
        leader.isPresent() ? List.of(leader.get()) : listLeaderCandidates(shardMap, status);
    return callReplicas(targets, heartbeat)
        .thenAccept(newLeader -> recordResult(status, newLeader));
  }

  /**
   * If every node restarted before it had saved a move of the controller, no map may name the
   * leader. That node then learns the map from its own replica, and the others from that node.
   */
  private static List<Integer> listLeaderCandidates(ShardMap shardMap, NodeStatus status) {
    Stream<Integer> localLeader =
        status.getReplicasList().stream()
            .filter(
                replica -> replica.getGroup() == ShardMap.CONTROLLER_GROUP && replica.getLeader())
            .map(_ -> status.getId());
    return Stream.concat(shardMap.getReplicas(ShardMap.CONTROLLER_GROUP).stream(), localLeader)
        .distinct()
        .toList();
  }

  /** Yields the first of {@code nodes} that accepts {@code heartbeat}, if any does. */
  private CompletableFuture<Optional<Integer>> callReplicas(
      List<Integer> nodes, Heartbeat heartbeat) {
    return Futures.findFirstResult(
        nodes.stream()
            .map(node ->
                transport
                    .call(node, HEARTBEAT, heartbeat, getIdleInterval())
                    .thenAccept(this::recordResponse)
                    .thenApply(_ -> node))
            .toList());
  }

  private void recordResponse(HeartbeatResponse response) {
    controller.updateShardMap(response.getShardMap());
    passClock.recordAges(response.getPassAges());
    if (response.getHasSlowDisk()) {
      slowDiskListener.run();
    }
  }

  private void recordResult(NodeStatus status, Optional<Integer> newLeader) {
    if (leader.isEmpty() && newLeader.isEmpty()) {
      // The controller's replicas may have moved.
      Futures.logFailure("Refreshing the shard map", controller.refreshShardMap());
    }
    leader = newLeader;
    reportedStatus = status;
    Duration interval = newLeader.isPresent() ? getIdleInterval() : getRetryInterval();
    nextHeartbeatNanos = scheduler.getNanoTime() + interval.toNanos();
  }
}
