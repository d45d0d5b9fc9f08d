package dev.fdrepair.server.controller;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.controller.proto.Heartbeat;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reports this node's status to the controller's leader, and keeps the node's copy of the shard map
 * current. It also serves both to callers that cannot reach the controller.
 */
public final class HeartbeatSender {
  /** Responds with the shard map if it is newer than the sender's, and otherwise with epoch 0. */
  static final Method<Heartbeat, ShardMapChanges> HEARTBEAT =
      Method.of("controller.heartbeat", Role.NODE, Heartbeat.parser(), ShardMapChanges.parser());

  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);

  /** A large cluster without changes sends 400 heartbeats per second in total. */
  private static final Duration INTERVAL_PER_NODE = Duration.ofNanos(2_500_000);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final Supplier<NodeStatus> statusSupplier;
  private final Duration interval;

  // One check or heartbeat is in progress at a time, and it owns these fields.
  private List<ReplicaStatus> reportedReplicas = List.of();
  private long nextHeartbeatNanos;

  public HeartbeatSender(
      Scheduler scheduler, ControllerClient controller, Supplier<NodeStatus> statusSupplier) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.statusSupplier = statusSupplier;
    this.interval = getInterval(controller.getShardMap().getNodeCount());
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

  /** Returns the time between the heartbeats of a node whose replicas do not change. */
  static Duration getInterval(int nodeCount) {
    return Comparators.max(MIN_INTERVAL, INTERVAL_PER_NODE.multipliedBy(nodeCount));
  }

  private void checkStatus() {
    NodeStatus status = statusSupplier.get();
    boolean isDue =
        scheduler.getNanoTime() - nextHeartbeatNanos >= 0
            || !status.getReplicasList().equals(reportedReplicas);
    Futures.onCompletion(
        isDue ? sendHeartbeat(status) : CompletableFuture.allOf(),
        (_, _) -> scheduler.schedule(MIN_INTERVAL, this::checkStatus));
  }

  private CompletableFuture<Void> sendHeartbeat(NodeStatus status) {
    Heartbeat heartbeat =
        Heartbeat.newBuilder()
            .setStatus(status)
            .setShardMapEpoch(controller.getShardMap().getEpoch())
            .build();
    return controller
        .callLeader(HEARTBEAT, heartbeat, TIMEOUT)
        .thenAccept(changes -> {
          controller.updateShardMap(changes);
          reportedReplicas = status.getReplicasList();
          nextHeartbeatNanos = scheduler.getNanoTime() + interval.toNanos();
        });
  }
}
