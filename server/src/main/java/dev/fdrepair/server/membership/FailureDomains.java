package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Measures how much the replicas of a group depend on common zones and hosts. */
final class FailureDomains {
  /** Exceeds the replica count of any group, so that one shared zone outweighs all shared hosts. */
  private static final int ZONE_WEIGHT = 16;

  /** These are indexed by node id. A plan for 1,000 nodes compares millions of pairs. */
  private final int[] zoneIndexes;

  private final int[] hostIndexes;

  FailureDomains(ShardMap shardMap) {
    zoneIndexes = indexNames(shardMap, shardMap::getZone);
    hostIndexes = indexNames(shardMap, node -> shardMap.getAddress(node).host());
  }

  private static int[] indexNames(ShardMap shardMap, IntFunction<String> nameLookup) {
    Map<String, Integer> indexesByName = new HashMap<>();
    return IntStream.range(0, shardMap.getNextNodeId())
        .map(node -> indexesByName.computeIfAbsent(nameLookup.apply(node), _ -> node))
        .toArray();
  }

  /** Returns a cost for the zone and the host that {@code node} shares with {@code others}. */
  int computeSharing(int node, List<Integer> others) {
    int cost = 0;
    for (int index = 0; index < others.size(); index++) {
      int other = others.get(index);
      if (other != node) {
        cost += zoneIndexes[other] == zoneIndexes[node] ? ZONE_WEIGHT : 0;
        cost += hostIndexes[other] == hostIndexes[node] ? 1 : 0;
      }
    }
    return cost;
  }

  /**
   * Returns how {@link #computeSharing} changes if {@code newNode} replaces one of {@code nodes}.
   */
  int computeSharingChange(List<Integer> nodes, int oldNode, int newNode) {
    List<Integer> others = nodes.stream().filter(node -> node != oldNode).toList();
    return computeSharing(newNode, others) - computeSharing(oldNode, others);
  }
}
