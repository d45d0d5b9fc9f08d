package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import java.util.List;

/** Measures how much the replicas of a group depend on common zones and hosts. */
record FailureDomains(ShardMap shardMap) {
  /** Exceeds the replica count of any group, so that one shared zone outweighs all shared hosts. */
  private static final int ZONE_WEIGHT = 16;

  /** Returns a cost for the zone and the host that {@code node} shares with {@code others}. */
  int computeSharing(int node, List<Integer> others) {
    int cost = 0;
    for (int other : others) {
      if (other != node) {
        cost += shardMap.getZone(other).equals(shardMap.getZone(node)) ? ZONE_WEIGHT : 0;
        cost += shardMap.getAddress(other).host().equals(shardMap.getAddress(node).host()) ? 1 : 0;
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
