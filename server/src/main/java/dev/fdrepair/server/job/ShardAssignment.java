package dev.fdrepair.server.job;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Assigns each shard of a job to its leader. The work is even because the preferred leaders are,
 * and the placement gives the shards of a lost node to different nodes.
 */
final class ShardAssignment {
  private ShardAssignment() {}

  /**
   * Returns the shards of each worker by node id, or throws UNAVAILABLE with what the job must wait
   * for.
   *
   * @param requireAllNodes whether every node must be up and take part
   */
  static SortedMap<Integer, List<Integer>> assignShards(
      int shardCount, List<NodeStatus> nodes, boolean requireAllNodes) {
    SortedMap<Integer, List<Integer>> shardsByNode = new TreeMap<>();
    if (requireAllNodes) {
      for (NodeStatus node : nodes) {
        if (node.getState() != NodeStatus.State.UP) {
          String state = node.getState().name().toLowerCase(Locale.ROOT);
          throw new FdRepairException(
              ErrorCode.UNAVAILABLE, "node " + node.getId() + " is " + state);
        }
        shardsByNode.put(node.getId(), new ArrayList<>());
      }
    }
    Map<Integer, Integer> leaders = findLeaders(nodes);
    for (int shard = 0; shard < shardCount; shard++) {
      Integer leader = leaders.get(shard);
      if (leader == null) {
        throw new FdRepairException(ErrorCode.UNAVAILABLE, "shard " + shard + " has no leader");
      }
      shardsByNode.computeIfAbsent(leader, _ -> new ArrayList<>()).add(shard);
    }
    return shardsByNode;
  }

  /** Returns for each group the node that claims to lead it in the highest term. */
  private static Map<Integer, Integer> findLeaders(List<NodeStatus> nodes) {
    Map<Integer, Integer> leaders = new HashMap<>();
    Map<Integer, Integer> terms = new HashMap<>();
    for (NodeStatus node : nodes) {
      for (ReplicaStatus replica : node.getReplicasList()) {
        if (replica.getLeader() && replica.getTerm() >= terms.getOrDefault(replica.getGroup(), 0)) {
          leaders.put(replica.getGroup(), node.getId());
          terms.put(replica.getGroup(), replica.getTerm());
        }
      }
    }
    return leaders;
  }
}
