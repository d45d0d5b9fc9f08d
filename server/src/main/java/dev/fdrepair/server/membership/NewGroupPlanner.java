package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.InitialPlacement;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupTarget;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.server.controller.proto.NewGroups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides how many shards a cluster needs, and places the new ones. */
record NewGroupPlanner(ShardMap shardMap) {
  /** A cluster that has grown to fewer shards per node than this gets at least two per node. */
  private static final double MIN_SHARDS_PER_NODE = 1.5;

  private static final int SHARDS_PER_NODE = 2;

  /** Returns at least the current count. */
  int computeShardCount() {
    int nodeCount = listMembers().size();
    int shardCount =
        Math.max(shardMap.getGroupCount(), shardMap.getChanges().getRequestedShardCount());
    return shardMap.hasGrown() && shardCount < MIN_SHARDS_PER_NODE * nodeCount
        ? shardCount * Math.ceilDiv(SHARDS_PER_NODE * nodeCount, shardCount)
        : shardCount;
  }

  /** Throws INVALID_INPUT unless an operator may split the shards into {@code shardCount}. */
  void checkSplit(int shardCount) {
    int currentCount = computeShardCount();
    if (shardCount < currentCount || shardCount % currentCount != 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a multiple of the cluster's %d shards, but got %d; shards are split evenly, and never merged"
              .formatted(currentCount, shardCount));
    }
    int maxCount = ShardMap.MAX_SHARDS_PER_NODE * listMembers().size();
    if (shardCount > Math.max(currentCount, maxCount)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected at most %d shards, which is %d per node, but got %d"
              .formatted(maxCount, ShardMap.MAX_SHARDS_PER_NODE, shardCount));
    }
  }

  /**
   * Places the groups below {@code groupCount} that the map lacks. A group starts only with all of
   * its initial replicas, so those are on {@code runningNodes}. Returns nothing if they are too
   * few.
   */
  Optional<NewGroups> planGroups(int groupCount, Set<Integer> runningNodes) {
    List<Integer> members = listMembers();
    List<Integer> candidates = members.stream().filter(runningNodes::contains).toList();
    if (candidates.size() < InitialPlacement.getReplicaCount(0, members.size())) {
      return Optional.empty();
    }
    ShardMapChanges.Builder withEmptyGroups =
        shardMap.getChanges().toBuilder().setShardCount(groupCount);
    IntStream.range(shardMap.getGroupCount(), groupCount)
        .forEach(group -> withEmptyGroups.addAddedGroupsBuilder().setGroup(group));
    NewGroups.Builder plan = NewGroups.newBuilder();
    plan.getTargetsBuilder().setExpectedVersion(shardMap.getChanges().getNodesVersion());
    for (GroupTarget target :
        TargetPlanner.planTargets(shardMap.withChanges(withEmptyGroups.build()))) {
      List<Integer> initialNodes =
          target.getGroup() < shardMap.getGroupCount()
              ? List.of()
              : replaceAbsentNodes(target, candidates);
      if (!initialNodes.isEmpty()) {
        plan.addGroupsBuilder().setGroup(target.getGroup()).addAllNodeIds(initialNodes);
      }
      if (!initialNodes.equals(target.getNodeIdsList())) {
        plan.getTargetsBuilder().addTargets(target);
      }
    }
    return Optional.of(plan.build());
  }

  private List<Integer> replaceAbsentNodes(GroupTarget target, List<Integer> candidates) {
    List<Integer> nodes = new ArrayList<>(target.getNodeIdsList());
    nodes.retainAll(candidates);
    var domains = new FailureDomains(shardMap);
    while (nodes.size() < target.getNodeIdsCount()) {
      List<Integer> others = new ArrayList<>(candidates);
      others.removeAll(nodes);
      Collections.rotate(others, target.getGroup());
      nodes.add(
          Collections.min(
              others, Comparator.comparingInt(node -> domains.computeSharing(node, nodes))));
    }
    return nodes;
  }

  private List<Integer> listMembers() {
    return shardMap.listNodes().stream()
        .filter(node -> shardMap.getState(node) == NodeState.MEMBER)
        .toList();
  }
}
