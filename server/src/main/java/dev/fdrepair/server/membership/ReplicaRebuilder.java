package dev.fdrepair.server.membership;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.RaftService;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The task of the controller's leader that moves replicas. The shard map is its only durable state:
 * a successor announces every changed placement again, and so completes any move in progress.
 */
final class ReplicaRebuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRebuilder.class);

  private static final Duration PLANNING_INTERVAL = Duration.ofSeconds(1);

  private final RaftService raft;
  private final Controller controller;
  private final ShardMapWriter writer;
  private final Leadership leadership;
  private final Duration rebuildDelay;
  private final ShardMap initialMap;
  private final Map<Integer, Announcement> announcementsByGroup = new HashMap<>();

  private record Announcement(Placement placement, CompletableFuture<Boolean> isReached) {
    /** Whether this announcement of {@code current} has succeeded or still may. */
    boolean covers(Placement current) {
      return placement.equals(current) && isReached.getNow(true);
    }
  }

  ReplicaRebuilder(
      RaftService raft,
      Controller controller,
      ShardMapWriter writer,
      Leadership leadership,
      Duration rebuildDelay) {
    this.writer = writer;
    this.raft = raft;
    this.controller = controller;
    this.leadership = leadership;
    this.rebuildDelay = rebuildDelay;
    this.initialMap = Placements.getInitialMap(controller.getShardMap());
  }

  /** Runs until the leadership ends. */
  void run() {
    while (true) {
      leadership.getCancellation().sleep(PLANNING_INTERVAL);
      List<NodeStatus> statuses = leadership.getLiveness().getStatuses();
      SetMultimap<Integer, Integer> activeNodesByGroup = collectActiveNodes(statuses);
      List<NodeHealth> health = statuses.stream().map(this::getHealth).toList();
      Placements.streamGroups(initialMap)
          .forEach(group -> planGroup(group, health, activeNodesByGroup.get(group)));
      for (GroupPlacement changed : controller.getShardMap().getChanges().getPlacementsList()) {
        announcePlacement(changed.getGroup());
      }
    }
  }

  private void planGroup(int group, List<NodeHealth> health, Set<Integer> activeNodes) {
    new PlacementPlanner(initialMap, controller.getShardMap(), health)
        .planMove(group, activeNodes)
        .ifPresent(placement -> recordPlacement(group, placement));
  }

  private void recordPlacement(int group, Placement placement) {
    LOGGER.info("Moving {} to nodes {}", new GroupId(group), placement.getNodes());
    ShardMapCommand.Builder command =
        ShardMapCommand.newBuilder().setSetPlacement(Placements.toMessage(group, placement));
    leadership.getCancellation().await(writer.executeCommand(command));
  }

  private void announcePlacement(int group) {
    Placement placement = Placements.getPlacement(controller.getShardMap(), group);
    Announcement previous = announcementsByGroup.get(group);
    if (previous == null || !previous.covers(placement)) {
      announcementsByGroup.put(
          group,
          new Announcement(placement, raft.announcePlacement(new GroupId(group), placement)));
    }
  }

  private static SetMultimap<Integer, Integer> collectActiveNodes(List<NodeStatus> statuses) {
    SetMultimap<Integer, Integer> nodesByGroup = HashMultimap.create();
    for (NodeStatus status : statuses) {
      status.getReplicasList().stream()
          .filter(ReplicaStatus::getActive)
          .forEach(replica -> nodesByGroup.put(replica.getGroup(), status.getId()));
    }
    return nodesByGroup;
  }

  private NodeHealth getHealth(NodeStatus status) {
    boolean isDown = status.getState() == NodeStatus.State.DOWN;
    if (!isDown && status.getDiskFailureMillis() == 0) {
      return NodeHealth.RUNNING;
    }
    Duration failureDuration =
        isDown
            ? leadership.getLiveness().getHeartbeatAge(status.getId())
            : Duration.ofMillis(status.getDiskFailureMillis());
    return failureDuration.compareTo(rebuildDelay) > 0 ? NodeHealth.LOST : NodeHealth.DOWN;
  }
}
