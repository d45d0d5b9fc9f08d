package dev.fdrepair.server.membership;

import com.google.common.collect.SetMultimap;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.NodeRecord;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.NodesChange;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.RaftService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The task of the controller's leader that moves replicas, completes removals and ends maintenance.
 * The shard map is its only durable state: a successor announces every changed placement again, and
 * so completes any move in progress.
 */
final class ReplicaRebuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRebuilder.class);
  private static final Duration PLANNING_INTERVAL = Duration.ofSeconds(1);

  private final Dependencies dependencies;
  private final Controller controller;
  private final Leadership leadership;
  private final Map<Integer, Announcement> announcementsByGroup = new ConcurrentHashMap<>();

  /** {@code rebuildDelay} is the time after which a silent or slow node loses its replicas. */
  record Dependencies(
      Scheduler scheduler,
      RaftService raft,
      Controller controller,
      ShardMapWriter writer,
      Duration rebuildDelay) {}

  private record Announcement(Placement placement, CompletableFuture<Boolean> isReached) {
    /** Whether this announcement of {@code current} has succeeded or still may. */
    boolean covers(Placement current) {
      return placement.equals(current) && isReached.getNow(true);
    }
  }

  ReplicaRebuilder(Dependencies dependencies, Leadership leadership) {
    this.dependencies = dependencies;
    this.controller = dependencies.controller();
    this.leadership = leadership;
  }

  /** Runs until the leadership ends. */
  void run() {
    while (true) {
      leadership.getCancellation().sleep(PLANNING_INTERVAL);
      List<NodeStatus> statuses = leadership.getLiveness().getStatuses();
      planMoves(statuses);
      updateNodes(statuses);
      for (GroupPlacement changed : controller.getShardMap().getChanges().getPlacementsList()) {
        announcePlacement(changed.getGroup());
      }
    }
  }

  /** Returns what remains until the replicas and leaders are where they belong. Thread-safe. */
  RebalanceProgress getProgress() {
    ShardMap shardMap = controller.getShardMap();
    List<NodeStatus> statuses = leadership.getLiveness().getStatuses();
    return RebalanceProgresses.computeProgress(
        shardMap,
        statuses,
        this::getHealth,
        group -> isReached(shardMap, group),
        /* keepsLeaders= */ !controller.getLocalCatalog().listOpenOperations().isEmpty());
  }

  /** Returns the nodes that can take new replicas. Thread-safe. */
  Set<Integer> listRunningNodes() {
    return leadership.getLiveness().getStatuses().stream()
        .filter(status -> getHealth(status).acceptsReplicas())
        .map(NodeStatus::getId)
        .collect(Collectors.toSet());
  }

  /**
   * A rebuild waits for nothing. Any other move waits for the group's last one, for the throttle,
   * and for an open split, which holds its table's lock and would repeat its work.
   */
  private void planMoves(List<NodeStatus> statuses) {
    SetMultimap<Integer, Integer> activeNodesByGroup =
        RebalanceProgresses.collectNodes(statuses, ReplicaStatus::getActive);
    Map<Integer, NodeHealth> health =
        statuses.stream().collect(Collectors.toMap(NodeStatus::getId, this::getHealth));
    var throttle = new MoveThrottle();
    List<Integer> idleGroups = new ArrayList<>();
    for (int group : controller.getShardMap().streamGroups().toArray()) {
      var planner = new PlacementPlanner(controller.getShardMap(), health);
      Set<Integer> activeNodes = activeNodesByGroup.get(group);
      Optional<Placement> rebuild =
          planner
              .planRebuild(group, activeNodes)
              .or(() ->
                  isReached(planner.shardMap(), group)
                      ? Optional.empty()
                      : planner.planOtherSubstitute(group, activeNodes));
      if (rebuild.isPresent()) {
        recordPlacement(group, rebuild.get());
      } else if (!isMoving(planner, group, activeNodes)) {
        idleGroups.add(group);
        continue;
      }
      List<Integer> nodes = controller.getShardMap().getReplicas(group);
      throttle.recordMove(nodes.stream().filter(activeNodes::contains).toList(), nodes);
    }
    if (SplitScheduler.hasUndecidedSplit(controller.getLocalCatalog())) {
      return;
    }
    for (int group : idleGroups) {
      ShardMap shardMap = controller.getShardMap();
      var planner = new PlacementPlanner(shardMap, health);
      planner
          .planMove(group)
          .filter(placement -> planner.keepsVoters(group, placement, activeNodesByGroup.get(group)))
          .filter(
              placement -> throttle.tryStartMove(shardMap.getReplicas(group), placement.getNodes()))
          .ifPresent(placement -> recordPlacement(group, placement));
    }
  }

  /**
   * Whether the group's last move is incomplete, and worth completing. It is not if a node is down,
   * or if it still copies to a substitute although a node of the target can take its place.
   */
  private boolean isMoving(PlacementPlanner planner, int group, Set<Integer> activeNodes) {
    ShardMap shardMap = planner.shardMap();
    List<Integer> nodes = shardMap.getReplicas(group);
    if (isReached(shardMap, group) || !nodes.stream().allMatch(planner::isRunning)) {
      return false;
    }
    return planner.planMove(group).map(Placement::getNodes).stream()
        .flatMap(nextNodes -> nodes.stream().filter(node -> !nextNodes.contains(node)))
        .allMatch(activeNodes::contains);
  }

  /** Whether the group's members are those of its placement. */
  private boolean isReached(ShardMap shardMap, int group) {
    Placement placement = Placements.getPlacement(shardMap, group);
    Announcement announcement = announcementsByGroup.get(group);
    return placement.generation() == 0
        || (announcement != null
            && announcement.placement().equals(placement)
            && announcement.isReached().getNow(false));
  }

  /**
   * Removes each leaving node that no group has as a member, and ends the maintenance that is due.
   */
  private void updateNodes(List<NodeStatus> statuses) {
    ShardMap shardMap = controller.getShardMap();
    NodesChange.Builder change = NodesChange.newBuilder();
    for (NodeRecord record : shardMap.getChanges().getNodesList()) {
      if (record.getState() == NodeRecord.State.LEAVING
          && isEmpty(shardMap, record.getNodeId(), statuses)) {
        LOGGER.info("Removing node {}, which has no replicas", record.getNodeId());
        change
            .addNodes(record.toBuilder().setState(NodeRecord.State.REMOVED))
            .putMaintenanceEndMillis(record.getNodeId(), 0);
      }
    }
    shardMap
        .getChanges()
        .getMaintenanceEndMillisMap()
        .forEach((nodeId, endMillis) -> {
          if (endMillis <= dependencies.scheduler().getCurrentTimeMillis()) {
            change.putMaintenanceEndMillis(nodeId, 0);
          }
        });
    if (change.getMaintenanceEndMillisCount() > 0) {
      executeCommand(
          ShardMapCommand.newBuilder()
              .setChangeNodes(change.setExpectedVersion(shardMap.getChanges().getNodesVersion())));
    }
  }

  /** A group that is moving may still need the vote of a node that its placement has left. */
  private boolean isEmpty(ShardMap shardMap, int nodeId, List<NodeStatus> statuses) {
    return statuses.stream()
            .noneMatch(status ->
                status.getId() == nodeId
                    && status.getReplicasCount() > 0
                    && status.getDiskFailureMillis() == 0)
        && shardMap
            .streamGroups()
            .allMatch(group ->
                !shardMap.getReplicas(group).contains(nodeId) && isReached(shardMap, group));
  }

  private void recordPlacement(int group, Placement placement) {
    LOGGER.info("Moving {} to nodes {}", new GroupId(group), placement.getNodes());
    executeCommand(
        ShardMapCommand.newBuilder().setSetPlacement(Placements.toMessage(group, placement)));
  }

  private void executeCommand(ShardMapCommand.Builder command) {
    leadership.getCancellation().await(dependencies.writer().executeCommand(command));
  }

  private void announcePlacement(int group) {
    Placement placement = Placements.getPlacement(controller.getShardMap(), group);
    Announcement previous = announcementsByGroup.get(group);
    if (previous == null || !previous.covers(placement)) {
      CompletableFuture<Boolean> isReached =
          dependencies.raft().announcePlacement(new GroupId(group), placement);
      announcementsByGroup.put(group, new Announcement(placement, isReached));
    }
  }

  private NodeHealth getHealth(NodeStatus status) {
    Duration rebuildDelay = dependencies.rebuildDelay();
    boolean isInMaintenance = controller.getShardMap().isInMaintenance(status.getId());
    boolean isDown = status.getState() == NodeStatus.State.DOWN;
    if (isDown || status.getDiskFailureMillis() > 0) {
      Duration failureDuration =
          isDown
              ? leadership.getLiveness().getHeartbeatAge(status.getId())
              : Duration.ofMillis(status.getDiskFailureMillis());
      return !isInMaintenance && failureDuration.compareTo(rebuildDelay) > 0
          ? NodeHealth.LOST
          : NodeHealth.DOWN;
    }
    if (!isInMaintenance && status.getSlowDiskMillis() > rebuildDelay.toMillis()) {
      return NodeHealth.SLOW;
    }
    if (isInMaintenance || status.getIsDraining()) {
      return NodeHealth.DRAINING;
    }
    return status.getHasNearlyFullDisk() ? NodeHealth.FULL : NodeHealth.RUNNING;
  }
}
