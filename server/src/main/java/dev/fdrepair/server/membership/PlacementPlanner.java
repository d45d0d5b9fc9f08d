package dev.fdrepair.server.membership;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.server.raft.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses a group's next placement. It is a pure function of its components. */
record PlacementPlanner(ShardMap shardMap, Map<Integer, NodeHealth> healthByNode) {
  /**
   * Returns a placement in which a substitute replaces a lost node. A group without a running
   * majority stays where it is, because it could not commit the change. If a move was interrupted,
   * that majority includes a replica outside the placement.
   *
   * @param activeNodes the nodes that have an active replica of the group
   */
  Optional<Placement> planRebuild(int group, Set<Integer> activeNodes) {
    List<Integer> nodes = shardMap.getReplicas(group);
    boolean hasRunningMajority = hasRunningMajority(group);
    if (!hasRunningMajority && activeNodes.size() <= nodes.size() / 2) {
      return Optional.empty();
    }
    return nodes.stream()
        .filter(node -> getHealth(node) == NodeHealth.LOST)
        .findFirst()
        .flatMap(lostNode ->
            chooseSubstitute(group, lostNode, hasRunningMajority ? Set.of() : activeNodes)
                .map(node -> replaceNode(group, lostNode, node)));
  }

  /**
   * Returns a placement in which a node with space replaces a substitute whose disk is too full for
   * its copy. The group's last move must be incomplete.
   *
   * @param activeNodes the nodes that have an active replica of the group
   */
  Optional<Placement> planOtherSubstitute(int group, Set<Integer> activeNodes) {
    List<Integer> inactiveNodes =
        shardMap.getReplicas(group).stream().filter(node -> !activeNodes.contains(node)).toList();
    if (inactiveNodes.size() != 1) {
      return Optional.empty();
    }
    int oldNode = inactiveNodes.getFirst();
    return getHealth(oldNode) == NodeHealth.FULL && !shardMap.getTarget(group).contains(oldNode)
        ? chooseSubstitute(group, oldNode, activeNodes)
            .filter(this::canReceive)
            .map(node -> replaceNode(group, oldNode, node))
        : Optional.empty();
  }

  /**
   * Returns a placement that is one step nearer to the group's target, or that leaves a slow or a
   * leaving node. The old replica votes until the new one has caught up.
   */
  Optional<Placement> planMove(int group) {
    if (!hasRunningMajority(group)) {
      return Optional.empty();
    }
    return planStepToTarget(group).or(() -> planGrowth(group)).or(() -> planEviction(group));
  }

  /**
   * Whether {@code next} drops no voter, or keeps only voters. A new replica cannot join while a
   * voter is down, so further moves would leave the placement without any replica that can lead.
   *
   * @param activeNodes the nodes that have an active replica of the group
   */
  boolean keepsVoters(int group, Placement next, Set<Integer> activeNodes) {
    Predicate<Integer> isVoter = node -> isRunning(node) && activeNodes.contains(node);
    Map<Boolean, List<Integer>> nodesByIsKept =
        shardMap.getReplicas(group).stream()
            .collect(Collectors.partitioningBy(next.getNodes()::contains));
    return requireNonNull(nodesByIsKept.get(false)).stream().noneMatch(isVoter)
        || requireNonNull(nodesByIsKept.get(true)).stream().allMatch(isVoter);
  }

  boolean isRunning(int node) {
    return getHealth(node).isRunning();
  }

  private Optional<Placement> planStepToTarget(int group) {
    List<Integer> nodes = shardMap.getReplicas(group);
    List<Integer> target = shardMap.getTarget(group);
    List<Integer> surplusNodes = nodes.stream().filter(node -> !target.contains(node)).toList();
    Optional<Integer> newNode =
        target.stream().filter(node -> !nodes.contains(node) && canReceive(node)).findFirst();
    if (newNode.isPresent() && nodes.size() < target.size()) {
      return Optional.of(
          moveToNodes(group, Stream.concat(nodes.stream(), newNode.stream()).toList()));
    }
    if (newNode.isPresent()) {
      var domains = new FailureDomains(shardMap);
      int oldNode =
          Collections.min(
              surplusNodes,
              Comparator.comparing(this::isRunning)
                  .thenComparingInt(
                      node -> domains.computeSharingChange(nodes, node, newNode.get()))
                  .thenComparing(node -> nodes.indexOf(node) != target.indexOf(newNode.get())));
      return Optional.of(replaceNode(group, oldNode, newNode.get()));
    }
    if (nodes.size() > target.size()) {
      Integer oldNode = Collections.min(surplusNodes, Comparator.comparing(this::isRunning));
      return Optional.of(
              moveToNodes(group, nodes.stream().filter(node -> !node.equals(oldNode)).toList()))
          .filter(placement -> placement.getNodes().stream().allMatch(this::isRunning));
    }
    return nodes.containsAll(target) && !nodes.equals(target)
        ? Optional.of(moveToNodes(group, target))
        : Optional.empty();
  }

  /** A promoted survivor does not wait for the nodes of its target, which may never return. */
  private Optional<Placement> planGrowth(int group) {
    List<Integer> nodes = shardMap.getReplicas(group);
    List<Integer> target = shardMap.getTarget(group);
    if (nodes.size() >= target.size()
        || Placements.getPlacement(shardMap, group).getPromotionCount() == 0) {
      return Optional.empty();
    }
    return target.stream()
        .filter(node -> !nodes.contains(node))
        .findFirst()
        .flatMap(absentNode -> chooseSubstitute(group, absentNode, Set.of()))
        .map(node -> moveToNodes(group, Stream.concat(nodes.stream(), Stream.of(node)).toList()));
  }

  /** A slow node still gives the group a zone, so it stays unless a substitute is as separate. */
  private Optional<Placement> planEviction(int group) {
    List<Integer> nodes = shardMap.getReplicas(group);
    boolean awaitsTarget =
        shardMap.getTarget(group).stream()
            .anyMatch(node ->
                !nodes.contains(node)
                    && getHealth(node) == NodeHealth.DOWN
                    && !shardMap.isInMaintenance(node));
    List<Integer> evictedNodes =
        nodes.stream()
            .filter(node -> getHealth(node) == NodeHealth.SLOW || isLeaving(node))
            .toList();
    if (evictedNodes.isEmpty() || awaitsTarget || !nodes.stream().allMatch(this::isRunning)) {
      return Optional.empty();
    }
    var domains = new FailureDomains(shardMap);
    return evictedNodes.stream()
        .flatMap(oldNode ->
            chooseSubstitute(group, oldNode, Set.of())
                .filter(node ->
                    isLeaving(oldNode) || domains.computeSharingChange(nodes, oldNode, node) <= 0)
                .map(node -> replaceNode(group, oldNode, node))
                .stream())
        .findFirst();
  }

  /**
   * Prefers a node with space, then one of the target, then another zone, then another host, then
   * fewer leaders, then a node outside the controller, then fewer replicas.
   */
  private Optional<Integer> chooseSubstitute(int group, int oldNode, Set<Integer> excludedNodes) {
    List<Integer> nodes = shardMap.getReplicas(group);
    int[] leaderCounts = new int[shardMap.getNextNodeId()];
    int[] replicaCounts = new int[shardMap.getNextNodeId()];
    for (int shard = 0; shard < shardMap.getShardCount(); shard++) {
      leaderCounts[shardMap.getReplicas(shard).getFirst()]++;
      shardMap.getReplicas(shard).forEach(node -> replicaCounts[node]++);
    }
    var domains = new FailureDomains(shardMap);
    Comparator<Integer> preference =
        Comparator.<Integer, Boolean>comparing(node -> getHealth(node) == NodeHealth.FULL)
            .thenComparing(node -> !shardMap.getTarget(group).contains(node))
            .thenComparingInt(node -> domains.computeSharingChange(nodes, oldNode, node))
            .thenComparingInt(node -> leaderCounts[node])
            .thenComparing(shardMap.getReplicas(ShardMap.CONTROLLER_GROUP)::contains)
            .thenComparingInt(node -> replicaCounts[node]);
    return shardMap.listNodes().stream()
        .filter(node -> getHealth(node).acceptsReplicas() && !isLeaving(node))
        .filter(node -> !nodes.contains(node) && !excludedNodes.contains(node))
        .min(preference);
  }

  private Placement replaceNode(int group, int oldNode, int newNode) {
    return moveToNodes(
        group,
        shardMap.getReplicas(group).stream()
            .map(node -> node == oldNode ? newNode : node)
            .toList());
  }

  /** The last step to the target also establishes its order. */
  private Placement moveToNodes(int group, List<Integer> nodes) {
    List<Integer> target = shardMap.getTarget(group);
    return Placements.getPlacement(shardMap, group)
        .moveToNodes(Set.copyOf(nodes).equals(Set.copyOf(target)) ? target : nodes);
  }

  private boolean hasRunningMajority(int group) {
    List<Integer> nodes = shardMap.getReplicas(group);
    return nodes.stream().filter(this::isRunning).count() > nodes.size() / 2;
  }

  private boolean canReceive(int node) {
    return getHealth(node) == NodeHealth.RUNNING && !isLeaving(node);
  }

  private boolean isLeaving(int node) {
    return shardMap.getState(node) != NodeState.MEMBER;
  }

  private NodeHealth getHealth(int node) {
    return healthByNode.getOrDefault(node, NodeHealth.DOWN);
  }
}
