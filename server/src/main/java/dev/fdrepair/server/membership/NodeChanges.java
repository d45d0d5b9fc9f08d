package dev.fdrepair.server.membership;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import dev.fdrepair.client.controller.InitialPlacement;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.NodeRecord;
import dev.fdrepair.client.membership.proto.NewNode;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.controller.ShardMapTransitions;
import dev.fdrepair.server.controller.proto.NodesChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Turns an operator's request into a change of the nodes, or throws the reason for refusing it. A
 * repeated request gives a change without effect.
 *
 * @param downNodes the current nodes that do not run, or have no working disk
 */
record NodeChanges(ShardMap shardMap, Set<Integer> downNodes) {
  /** The replicas of a shard need this many nodes, and use up to this many zones. */
  private static final int REPLICA_COUNT = InitialPlacement.getReplicaCount(0, Integer.MAX_VALUE);

  /** The result has the record of each requested node, in the request's order. */
  NodesChange planAddition(List<NewNode> newNodes) {
    checkNotEmpty(newNodes);
    if (shardMap.getNodeCount() + newNodes.size() > ClusterConfig.MAX_NODE_COUNT
        || shardMap.getNextNodeId() + newNodes.size() > ClusterConfig.MAX_NODE_ID_COUNT) {
      throw createInputError(
          "cannot add %d nodes, because a cluster has at most %d nodes and %d node ids, of which this one uses %d and %d",
          newNodes.size(),
          ClusterConfig.MAX_NODE_COUNT,
          ClusterConfig.MAX_NODE_ID_COUNT,
          shardMap.getNodeCount(),
          shardMap.getNextNodeId());
    }
    List<NodeRecord> records = new ArrayList<>();
    int nextNodeId = shardMap.getNextNodeId();
    for (NewNode node : newNodes) {
      NodeAddress address = NodeAddress.parse(node.getAddress());
      checkZone(node.getZone());
      if (records.stream()
          .anyMatch(earlier -> NodeAddress.parse(earlier.getAddress()).overlaps(address))) {
        throw createInputError(
            "the %d ports from %s overlap those of another new node",
            NodeAddress.PORT_COUNT, address);
      }
      Optional<Integer> joiningNode =
          listMembers().stream()
              .filter(shardMap::isJoining)
              .filter(nodeId ->
                  shardMap.getAddress(nodeId).equals(address)
                      && shardMap.getZone(nodeId).equals(node.getZone()))
              .findAny();
      int nodeId = joiningNode.isPresent() ? joiningNode.get() : nextNodeId++;
      checkAddress(nodeId, address);
      checkNetwork(address);
      records.add(
          NodeRecord.newBuilder()
              .setNodeId(nodeId)
              .setAddress(address.toString())
              .setZone(node.getZone())
              .build());
    }
    return createChange(records);
  }

  NodesChange planRemoval(List<Integer> nodeIds) {
    checkNotEmpty(nodeIds);
    nodeIds.stream().filter(nodeId -> !isRemoved(nodeId)).forEach(this::checkNodeId);
    List<Integer> remainingNodes =
        listMembers().stream().filter(node -> !nodeIds.contains(node)).toList();
    // A node that has never run has no replica, so its removal only cancels its addition.
    List<Integer> startedNodes =
        listMembers().stream().filter(node -> !shardMap.isJoining(node)).toList();
    if (!Collections.disjoint(startedNodes, nodeIds)) {
      checkRemainingNodes(nodeIds, startedNodes, remainingNodes);
    }
    return createChange(
        nodeIds.stream()
            .distinct()
            .filter(nodeId -> !isRemoved(nodeId))
            .map(nodeId -> getRecord(nodeId).setState(NodeRecord.State.LEAVING).build())
            .toList());
  }

  /**
   * {@code endMillis} is 0 to end the maintenance. {@code isActive} says whether a group's replica
   * on a node votes and can serve.
   */
  NodesChange planMaintenance(
      List<Integer> nodeIds, long endMillis, BiPredicate<Integer, Integer> isActive) {
    checkNotEmpty(nodeIds);
    nodeIds.forEach(this::checkNodeId);
    if (endMillis > 0) {
      shardMap
          .streamGroups()
          .forEach(group -> checkMajority(group, nodeIds, node -> isActive.test(group, node)));
    }
    NodesChange.Builder change =
        NodesChange.newBuilder().setExpectedVersion(shardMap.getChanges().getNodesVersion());
    nodeIds.forEach(nodeId -> change.putMaintenanceEndMillis(nodeId, endMillis));
    return change.build();
  }

  /** Throws INVALID_INPUT unless {@code nodeId} is a current node. */
  void checkNodeId(int nodeId) {
    if (isRemoved(nodeId)) {
      throw createInputError("node %d has been removed from the cluster", nodeId);
    }
    if (!shardMap.listNodes().contains(nodeId)) {
      throw createInputError(
          "expected a node id from 0 to %d, but got %d", shardMap.getNextNodeId() - 1, nodeId);
    }
  }

  /** Throws INVALID_INPUT if a node other than {@code nodeId} uses a port of {@code address}. */
  void checkAddress(int nodeId, NodeAddress address) {
    for (int otherNode : shardMap.listNodes()) {
      if (otherNode != nodeId && shardMap.getAddress(otherNode).overlaps(address)) {
        throw createInputError(
            "the %d ports from %s overlap those of node %d at %s",
            NodeAddress.PORT_COUNT, address, otherNode, shardMap.getAddress(otherNode));
      }
    }
  }

  /** A node at a loopback address listens only there. */
  private void checkNetwork(NodeAddress address) {
    NodeAddress existing = shardMap.getAddress(shardMap.listNodes().getFirst());
    if (shardMap.listNodes().stream()
        .noneMatch(node -> shardMap.getAddress(node).requiresTls() == address.requiresTls())) {
      throw createInputError(
          "a node at %s and the node at %s cannot reach each other, because only one has a loopback address",
          address, existing);
    }
  }

  private void checkZone(String zone) {
    Set<String> zones = collectZones(listMembers());
    if (zone.isEmpty() && !zones.contains("")) {
      throw createInputError(
          "the cluster's nodes have zones, so a new node needs --zone, such as one of %s", zones);
    }
    if (zone.matches("(?s).*[\\s#\\p{Cntrl}].*")) {
      throw createInputError("expected a zone without whitespace or #, but got \"%s\"", zone);
    }
  }

  private void checkRemainingNodes(
      List<Integer> nodeIds, List<Integer> startedNodes, List<Integer> remainingNodes) {
    List<Integer> runningNodes =
        remainingNodes.stream().filter(node -> !downNodes.contains(node)).toList();
    if (runningNodes.size() < REPLICA_COUNT) {
      throw createRefusal(
          "cannot remove nodes %s: each shard needs %d running nodes, but only %s would remain; add or start nodes first",
          nodeIds, REPLICA_COUNT, runningNodes);
    }
    Set<String> zones = collectZones(startedNodes);
    Set<String> remainingZones = collectZones(runningNodes);
    if (remainingZones.size() < Math.min(REPLICA_COUNT, zones.size())) {
      throw createRefusal(
          "cannot remove nodes %s: the zones %s would have no running node, so the loss of another zone could stop shards; add a node there first",
          nodeIds, Sets.difference(zones, remainingZones));
    }
  }

  /** A node that is already down may always enter maintenance, which only postpones its rebuild. */
  private void checkMajority(int group, List<Integer> nodeIds, IntPredicate isActive) {
    List<Integer> nodes = shardMap.getReplicas(group);
    List<Integer> absentNodes =
        nodes.stream()
            .filter(node ->
                nodeIds.contains(node)
                    || downNodes.contains(node)
                    || !isActive.test(node)
                    || shardMap.isInMaintenance(node))
            .sorted()
            .toList();
    boolean losesRunningNode =
        nodes.stream()
            .anyMatch(node ->
                nodeIds.contains(node)
                    && !downNodes.contains(node)
                    && isActive.test(node)
                    && !shardMap.isInMaintenance(node));
    if (losesRunningNode && 2 * absentNodes.size() >= nodes.size()) {
      throw createRefusal(
          "cannot start the maintenance of nodes %s: %s is on nodes %s, and would have no majority while %s are down, recovering or in maintenance",
          nodeIds,
          group == ShardMap.CONTROLLER_GROUP ? "the controller" : "shard " + group,
          nodes,
          absentNodes);
    }
  }

  private NodesChange createChange(List<NodeRecord> records) {
    NodesChange.Builder change =
        NodesChange.newBuilder()
            .setExpectedVersion(shardMap.getChanges().getNodesVersion())
            .addAllNodes(records);
    ShardMap changedMap =
        shardMap.withChanges(
            ShardMapTransitions.changeNodes(shardMap.getChanges(), change.build()));
    return change.addAllTargets(TargetPlanner.planTargets(changedMap)).build();
  }

  private NodeRecord.Builder getRecord(int nodeId) {
    return shardMap.getChanges().getNodesList().stream()
        .filter(record -> record.getNodeId() == nodeId)
        .findAny()
        .map(NodeRecord::toBuilder)
        .orElse(NodeRecord.newBuilder().setNodeId(nodeId));
  }

  private boolean isRemoved(int nodeId) {
    return shardMap.isKnown(nodeId) && shardMap.getState(nodeId) == NodeState.REMOVED;
  }

  private List<Integer> listMembers() {
    return shardMap.listNodes().stream()
        .filter(node -> shardMap.getState(node) == NodeState.MEMBER)
        .toList();
  }

  private Set<String> collectZones(List<Integer> nodes) {
    return nodes.stream().map(shardMap::getZone).collect(Collectors.toCollection(TreeSet::new));
  }

  private static void checkNotEmpty(List<?> nodes) {
    if (nodes.isEmpty()) {
      throw createInputError("expected at least one node");
    }
  }

  @FormatMethod
  private static FdRepairException createInputError(String format, Object... arguments) {
    return new FdRepairException(ErrorCode.INVALID_INPUT, format.formatted(arguments));
  }

  @FormatMethod
  private static FdRepairException createRefusal(String format, Object... arguments) {
    return new FdRepairException(ErrorCode.FAILED_PRECONDITION, format.formatted(arguments));
  }
}
