package dev.fdrepair.client.admin;

import com.google.common.collect.Sets;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Derives a cluster's status from what each node reports about itself. */
public final class ClusterStatuses {
  private static final int NO_LEADER = -1;

  private ClusterStatuses() {}

  public static NodeStatus createDownStatus(int nodeId) {
    return NodeStatus.newBuilder().setId(nodeId).setState(NodeStatus.State.DOWN).build();
  }

  /** Combines {@code nodes}, which has one status per current node in order of id. */
  public static ClusterStatus assembleStatus(ShardMap shardMap, List<NodeStatus> nodes) {
    ClusterStatus.Builder cluster = ClusterStatus.newBuilder();
    Map<Integer, Integer> leaderByGroup = new HashMap<>();
    for (NodeStatus node : addMissingReplicas(shardMap, nodes)) {
      cluster.addNodes(
          node.toBuilder()
              .setAddress(shardMap.getAddress(node.getId()).toString())
              .setZone(shardMap.getZone(node.getId()))
              .setIsLeaving(shardMap.getState(node.getId()) == NodeState.LEAVING)
              .setMaintenanceEndMillis(
                  shardMap.getChanges().getMaintenanceEndMillisOrDefault(node.getId(), 0)));
      node.getReplicasList().stream()
          .filter(ReplicaStatus::getLeader)
          .forEach(replica -> leaderByGroup.put(replica.getGroup(), node.getId()));
    }
    IntStream.range(0, shardMap.getShardCount())
        .filter(shard -> !leaderByGroup.containsKey(shard))
        .forEach(cluster::addLeaderlessShards);
    // Without the controller's leader, shardMap can lack the groups that a split has added.
    for (NodeStatus.Builder node : cluster.getNodesBuilderList()) {
      node.getReplicasBuilderList().stream()
          .filter(replica -> replica.getGroup() < shardMap.getGroupCount())
          .filter(replica -> !replica.getActive() && !leaderByGroup.containsKey(replica.getGroup()))
          .forEach(replica -> appendDownNodes(replica, shardMap, nodes));
    }
    return cluster
        .setShardCount(shardMap.getShardCount())
        .setMisplacedReplicaCount(countMisplacedReplicas(shardMap))
        .setControllerLeader(leaderByGroup.getOrDefault(ShardMap.CONTROLLER_GROUP, NO_LEADER))
        .setReady(
            leaderByGroup.containsKey(ShardMap.CONTROLLER_GROUP)
                && cluster.getLeaderlessShardsCount() == 0
                && cluster.getNodesList().stream()
                    .allMatch(node -> node.getState() == NodeStatus.State.UP))
        .build();
  }

  /**
   * Returns each cause that needs an operator, with the groups whose replicas it keeps inactive.
   */
  public static List<String> listBlockers(ClusterStatus status) {
    Map<String, SortedSet<Integer>> groupsByCause = new LinkedHashMap<>();
    status.getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .filter(ReplicaStatus::getNeedsOperator)
        .forEach(replica ->
            groupsByCause
                .computeIfAbsent(replica.getDetail(), _ -> new TreeSet<>())
                .add(replica.getGroup()));
    return groupsByCause.entrySet().stream()
        .map(entry -> describeGroups(entry.getValue()) + ": " + entry.getKey())
        .toList();
  }

  private static int countMisplacedReplicas(ShardMap shardMap) {
    return shardMap
        .streamGroups()
        .map(group ->
            Sets.difference(
                    Set.copyOf(shardMap.getTarget(group)), Set.copyOf(shardMap.getReplicas(group)))
                .size())
        .sum();
  }

  private static String describeGroups(SortedSet<Integer> groups) {
    SortedSet<Integer> shards = groups.tailSet(0);
    if (!groups.contains(ShardMap.CONTROLLER_GROUP)) {
      return "shards " + shards;
    }
    return shards.isEmpty() ? "the controller" : "the controller and shards " + shards;
  }

  /**
   * Names the nodes that are down and have a replica of the leaderless group of {@code replica}.
   */
  private static void appendDownNodes(
      ReplicaStatus.Builder replica, ShardMap shardMap, List<NodeStatus> nodes) {
    List<Integer> downNodes =
        nodes.stream()
            .filter(node -> node.getState() == NodeStatus.State.DOWN)
            .map(NodeStatus::getId)
            .filter(shardMap.getReplicas(replica.getGroup())::contains)
            .toList();
    if (!downNodes.isEmpty()) {
      replica.setDetail(
          "%s; the group has no leader, and its nodes %s are down"
              .formatted(replica.getDetail(), downNodes));
    }
  }

  /** A node with a new disk does not know at first which replicas have been moved to it. */
  private static List<NodeStatus> addMissingReplicas(ShardMap shardMap, List<NodeStatus> nodes) {
    Map<Integer, NodeStatus.Builder> builders = new TreeMap<>();
    nodes.forEach(node -> builders.put(node.getId(), node.toBuilder()));
    for (GroupPlacement placement : shardMap.getChanges().getPlacementsList()) {
      int group = placement.getGroup();
      for (int nodeId : shardMap.getReplicas(group)) {
        NodeStatus.Builder node = builders.get(nodeId);
        if (node != null
            && node.getState() != NodeStatus.State.DOWN
            && node.getReplicasList().stream().noneMatch(replica -> replica.getGroup() == group)) {
          node.setState(NodeStatus.State.RECOVERING)
              .addReplicas(ReplicaStatus.newBuilder().setGroup(group).setDetail("not created yet"));
        }
      }
    }
    return builders.values().stream().map(NodeStatus.Builder::build).toList();
  }
}
