package dev.fdrepair.server.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Reorders the nodes of shards, so that the nodes are the preferred leaders of equally many. */
final class LeaderBalancer {
  private final SetMultimap<Integer, Integer> shardsByLeader = TreeMultimap.create();
  private final Map<Integer, List<Integer>> nodesByShard;

  private LeaderBalancer(Map<Integer, List<Integer>> nodesByShard) {
    this.nodesByShard = nodesByShard;
    nodesByShard.forEach((shard, nodes) -> shardsByLeader.put(nodes.getFirst(), shard));
  }

  /** Changes the lists of {@code nodesByShard}, whose first nodes are the leaders. */
  static void balanceLeaders(Map<Integer, List<Integer>> nodesByShard) {
    var balancer = new LeaderBalancer(nodesByShard);
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = false;
      int minCount = balancer.findMinLeaderCount();
      for (int node : List.copyOf(balancer.shardsByLeader.keySet())) {
        // A search that cannot succeed would visit all shards.
        if (balancer.shardsByLeader.get(node).size() > minCount + 1) {
          hasChanged |= balancer.shiftLeaderFrom(node);
        }
      }
    }
  }

  private int findMinLeaderCount() {
    return nodesByShard.values().stream()
        .flatMap(List::stream)
        .mapToInt(node -> shardsByLeader.get(node).size())
        .min()
        .orElse(0);
  }

  /**
   * Searches breadth-first for a node that leads at least two shards fewer than {@code source}.
   * Each node on the path to it hands one shard to the next.
   */
  private boolean shiftLeaderFrom(int source) {
    Map<Integer, Integer> incomingShardByNode = new HashMap<>();
    Queue<Integer> queue = new ArrayDeque<>(List.of(source));
    while (!queue.isEmpty()) {
      for (int shard : shardsByLeader.get(queue.remove())) {
        for (int node : getNodes(shard)) {
          if (node == source || incomingShardByNode.putIfAbsent(node, shard) != null) {
            continue;
          }
          if (shardsByLeader.get(node).size() + 1 < shardsByLeader.get(source).size()) {
            shiftAlongPath(node, incomingShardByNode);
            return true;
          }
          queue.add(node);
        }
      }
    }
    return false;
  }

  private void shiftAlongPath(int lastNode, Map<Integer, Integer> incomingShardByNode) {
    int node = lastNode;
    while (incomingShardByNode.containsKey(node)) {
      int shard = incomingShardByNode.get(node);
      List<Integer> nodes = getNodes(shard);
      int formerLeader = nodes.getFirst();
      Collections.swap(nodes, 0, nodes.indexOf(node));
      shardsByLeader.remove(formerLeader, shard);
      shardsByLeader.put(node, shard);
      node = formerLeader;
    }
  }

  private List<Integer> getNodes(int shard) {
    return requireNonNull(nodesByShard.get(shard));
  }
}
