package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.server.raft.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Chooses the next replica to move. It is a pure function of its components.
 *
 * @param health indexed by node id
 */
record PlacementPlanner(ShardMap initialMap, ShardMap currentMap, List<NodeHealth> health) {
  /**
   * Returns the group's next placement, which differs in one replica: one that returns to its
   * initial node, or else one that leaves a lost node. A group without a running majority stays
   * where it is, because it could not commit the change.
   */
  Optional<Placement> planMove(int group) {
    List<Integer> nodes = currentMap.getReplicas(group);
    if (nodes.stream().filter(this::isRunning).count() <= nodes.size() / 2) {
      return Optional.empty();
    }
    return planReturn(group, nodes).or(() -> planRebuild(group, nodes, Set.of()));
  }

  /**
   * Like {@link #planMove(int)}. If a move was interrupted, a running majority includes a replica
   * outside the placement, and the group can still leave a lost node.
   *
   * @param activeNodes the nodes that have an active replica of the group
   */
  Optional<Placement> planMove(int group, Set<Integer> activeNodes) {
    List<Integer> nodes = currentMap.getReplicas(group);
    return planMove(group)
        .or(() ->
            activeNodes.size() > nodes.size() / 2
                ? planRebuild(group, nodes, activeNodes)
                : Optional.empty());
  }

  private Optional<Placement> planReturn(int group, List<Integer> nodes) {
    List<Integer> initialNodes = initialMap.getReplicas(group);
    return initialNodes.stream()
        .filter(node -> isRunning(node) && !nodes.contains(node))
        .findFirst()
        .map(node -> moveReplica(group, initialNodes.indexOf(node), node));
  }

  private Optional<Placement> planRebuild(
      int group, List<Integer> nodes, Set<Integer> excludedNodes) {
    return nodes.stream()
        .filter(node -> health.get(node) == NodeHealth.LOST)
        .findFirst()
        .map(nodes::indexOf)
        .flatMap(index ->
            chooseSubstitute(nodes, index, excludedNodes)
                .map(node -> moveReplica(group, index, node)));
  }

  /**
   * Prefers another zone, then another host, then fewer leaders, then a node outside the
   * controller, then fewer replicas.
   */
  private Optional<Integer> chooseSubstitute(
      List<Integer> nodes, int lostIndex, Set<Integer> excludedNodes) {
    List<Integer> survivors =
        nodes.stream().filter(node -> !node.equals(nodes.get(lostIndex))).toList();
    int[] leaderCounts = new int[health.size()];
    int[] replicaCounts = new int[health.size()];
    for (int shard = 0; shard < currentMap.getShardCount(); shard++) {
      leaderCounts[currentMap.getReplicas(shard).getFirst()]++;
      currentMap.getReplicas(shard).forEach(node -> replicaCounts[node]++);
    }
    Comparator<Integer> preference =
        Comparator.<Integer>comparingLong(
                node -> countSharing(node, survivors, currentMap::getZone))
            .thenComparingLong(node -> countSharing(node, survivors, this::getHost))
            .thenComparingInt(node -> leaderCounts[node])
            .thenComparing(currentMap.getReplicas(ShardMap.CONTROLLER_GROUP)::contains)
            .thenComparingInt(node -> replicaCounts[node]);
    return IntStream.range(0, health.size())
        .boxed()
        .filter(node -> isRunning(node) && !nodes.contains(node) && !excludedNodes.contains(node))
        .min(preference);
  }

  private static long countSharing(
      int node, List<Integer> others, IntFunction<String> failureDomain) {
    return others.stream()
        .filter(other -> failureDomain.apply(other).equals(failureDomain.apply(node)))
        .count();
  }

  private Placement moveReplica(int group, int index, int node) {
    return Placements.getPlacement(currentMap, group).replaceReplica(index, node);
  }

  private String getHost(int node) {
    return currentMap.getAddress(node).host();
  }

  private boolean isRunning(int node) {
    return health.get(node) == NodeHealth.RUNNING;
  }
}
