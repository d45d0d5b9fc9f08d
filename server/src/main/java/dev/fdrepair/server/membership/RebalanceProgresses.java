package dev.fdrepair.server.membership;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Compares the replicas and leaders that the nodes report with the shard map's targets. */
final class RebalanceProgresses {
  private RebalanceProgresses() {}

  /**
   * The result waits for a node that is joining or may be restarting, but not for one that is lost,
   * slow or in maintenance.
   *
   * @param isReached whether a group's members are those of its placement
   * @param keepsLeaders whether leaders stay where they are, because an operation is open
   */
  static RebalanceProgress computeProgress(
      ShardMap shardMap,
      List<NodeStatus> statuses,
      Function<NodeStatus, NodeHealth> healthFunction,
      IntPredicate isReached,
      boolean keepsLeaders) {
    RebalanceProgress.Builder progress = RebalanceProgress.newBuilder();
    Set<Integer> availableNodes = new HashSet<>();
    Set<Integer> yieldingNodes = new HashSet<>();
    for (NodeStatus status : statuses) {
      int nodeId = status.getId();
      NodeHealth health = healthFunction.apply(status);
      if (status.getYieldsLeaders()) {
        yieldingNodes.add(nodeId);
      }
      if (shardMap.getState(nodeId) == NodeState.LEAVING) {
        progress.addLeavingNodeIds(nodeId);
      } else if (shardMap.isJoining(nodeId)) {
        progress.addJoiningNodeIds(nodeId);
        availableNodes.add(nodeId);
      } else {
        if (!health.isRunning()) {
          progress.addDownNodeIds(nodeId);
        }
        if (health == NodeHealth.RUNNING
            || (health == NodeHealth.DOWN && !shardMap.isInMaintenance(nodeId))) {
          availableNodes.add(nodeId);
        }
      }
    }

    SetMultimap<Integer, Integer> activeNodesByGroup =
        collectNodes(statuses, ReplicaStatus::getActive);
    SetMultimap<Integer, Integer> leadersByGroup = collectNodes(statuses, ReplicaStatus::getLeader);
    SetMultimap<Integer, Integer> hostsByGroup = collectNodes(statuses, _ -> true);
    for (int group : shardMap.streamGroups().toArray()) {
      List<Integer> nodes = shardMap.getReplicas(group);
      List<Integer> target = shardMap.getTarget(group);
      int remainingCount =
          (int)
              target.stream()
                  .filter(availableNodes::contains)
                  .filter(node ->
                      !nodes.contains(node) || !activeNodesByGroup.containsEntry(group, node))
                  .count();
      boolean hasFinalLeader =
          keepsLeaders
              || !availableNodes.contains(nodes.getFirst())
              || yieldingNodes.contains(nodes.getFirst())
              || leadersByGroup.containsEntry(group, nodes.getFirst());
      boolean isSettled =
          remainingCount == 0
              && isReached.test(group)
              && hasFinalLeader
              && nodes.containsAll(Sets.intersection(hostsByGroup.get(group), availableNodes))
              && (nodes.equals(target) || !nodes.containsAll(target));
      progress.setRemainingReplicaCount(progress.getRemainingReplicaCount() + remainingCount);
      progress.setUnsettledGroupCount(progress.getUnsettledGroupCount() + (isSettled ? 0 : 1));
    }
    return progress
        .setIsComplete(
            progress.getUnsettledGroupCount() == 0
                && progress.getLeavingNodeIdsCount() == 0
                && progress.getJoiningNodeIdsCount() == 0)
        .build();
  }

  /** Returns by group the nodes whose replica satisfies {@code condition}. */
  static SetMultimap<Integer, Integer> collectNodes(
      List<NodeStatus> statuses, Predicate<ReplicaStatus> condition) {
    SetMultimap<Integer, Integer> nodesByGroup = HashMultimap.create();
    for (NodeStatus status : statuses) {
      status.getReplicasList().stream()
          .filter(condition)
          .forEach(replica -> nodesByGroup.put(replica.getGroup(), status.getId()));
    }
    return nodesByGroup;
  }
}
