package dev.fdrepair.server.job;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.admin.Builds;
import dev.fdrepair.client.admin.proto.Build;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Assigns each shard of a job to its leader. The work is even because the preferred leaders are,
 * and the placement gives the shards of a lost node to different nodes.
 */
final class ShardAssignment {
  private static final int MIN_ELECTION_REPLICA_COUNT = 2;

  /** The shards of each worker by node id, and the build that all of them run. */
  record Assignment(Build build, SortedMap<Integer, List<Integer>> shardsByNode) {}

  private ShardAssignment() {}

  /**
   * Like {@link #assignShards}. During a rolling upgrade it uses only the nodes of one build.
   *
   * @param canUseFollowers whether the job may read the shards of the other builds' leaders on
   *     followers
   */
  static Assignment assignToOneBuild(
      JobAttempt attempt,
      List<NodeStatus> nodes,
      boolean allowsFollowers,
      boolean canUseFollowers) {
    boolean requireAllNodes = attempt.availability().requireAllNodes();
    Set<Build> builds = Builds.groupNodes(nodes).keySet();
    if (builds.size() <= 1) {
      return new Assignment(
          Iterables.getFirst(builds, Builds.LOCAL),
          assignShards(attempt.shardCount(), nodes, requireAllNodes, allowsFollowers));
    }
    for (Build build : builds) {
      List<NodeStatus> selected = selectBuild(nodes, build);
      if (!requireAllNodes && canUseFollowers && coversShards(selected, nodes)) {
        return new Assignment(build, assignShards(attempt.shardCount(), selected, false, true));
      }
    }
    throw new FdRepairException(
        ErrorCode.UNAVAILABLE, "an upgrade is in progress: " + Builds.describeNodes(nodes));
  }

  /** Returns {@code nodes} without the replicas of those that run another build. */
  static List<NodeStatus> selectBuild(List<NodeStatus> nodes, Build build) {
    return nodes.stream()
        .map(
            node -> node.getBuild().equals(build) ? node : node.toBuilder().clearReplicas().build())
        .toList();
  }

  /**
   * Returns the shards of each worker by node id, or throws UNAVAILABLE with what the job must wait
   * for.
   *
   * @param requireAllNodes whether every node must be up and take part
   * @param allowsFollowers whether a shard that can elect a leader is read without waiting for that
   */
  static SortedMap<Integer, List<Integer>> assignShards(
      int shardCount, List<NodeStatus> nodes, boolean requireAllNodes, boolean allowsFollowers) {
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
    // The groups from shardCount on have no tables.
    leaders.keySet().removeIf(group -> group >= shardCount);
    leaders.forEach(
        (shard, leader) -> shardsByNode.computeIfAbsent(leader, _ -> new ArrayList<>()).add(shard));
    for (int shard = 0; shard < shardCount; shard++) {
      if (!leaders.containsKey(shard)) {
        List<Integer> followers = listActiveReplicas(nodes, shard);
        if (!allowsFollowers || followers.size() < MIN_ELECTION_REPLICA_COUNT) {
          throw new FdRepairException(ErrorCode.UNAVAILABLE, "shard " + shard + " has no leader");
        }
        int follower =
            Collections.min(
                followers,
                Comparator.comparingInt(node -> shardsByNode.getOrDefault(node, List.of()).size()));
        shardsByNode.computeIfAbsent(follower, _ -> new ArrayList<>()).add(shard);
      }
    }
    return shardsByNode;
  }

  /** Whether {@code node} can take part in a job without an assigned shard. */
  static boolean canReadShards(NodeStatus node) {
    return node.getState() == NodeStatus.State.UP
        && !node.getIsDraining()
        && hasShardReplica(node, ReplicaStatus::getActive);
  }

  static boolean claimsLeadership(NodeStatus node) {
    return hasShardReplica(node, ReplicaStatus::getLeader);
  }

  /**
   * Whether {@link #assignShards} can read in {@code subset} each shard that {@code nodes} lead.
   */
  static boolean coversShards(List<NodeStatus> subset, List<NodeStatus> nodes) {
    Map<Integer, Integer> leaders = findLeaders(subset);
    return findLeaders(nodes).keySet().stream()
        .allMatch(shard ->
            leaders.containsKey(shard)
                || listActiveReplicas(subset, shard).size() >= MIN_ELECTION_REPLICA_COUNT);
  }

  private static boolean hasShardReplica(NodeStatus node, Predicate<ReplicaStatus> condition) {
    return node.getReplicasList().stream()
        .filter(replica -> replica.getGroup() != ShardMap.CONTROLLER_GROUP)
        .anyMatch(condition);
  }

  private static List<Integer> listActiveReplicas(List<NodeStatus> nodes, int shard) {
    return nodes.stream()
        .filter(node ->
            node.getReplicasList().stream()
                .anyMatch(replica -> replica.getGroup() == shard && replica.getActive()))
        .map(NodeStatus::getId)
        .toList();
  }

  /** Returns for each shard the node that claims to lead it in the highest term. */
  private static Map<Integer, Integer> findLeaders(List<NodeStatus> nodes) {
    Map<Integer, Integer> leaders = new TreeMap<>();
    Map<Integer, Integer> terms = new HashMap<>();
    for (NodeStatus node : nodes) {
      for (ReplicaStatus replica : node.getReplicasList()) {
        if (replica.getLeader() && replica.getTerm() >= terms.getOrDefault(replica.getGroup(), 0)) {
          leaders.put(replica.getGroup(), node.getId());
          terms.put(replica.getGroup(), replica.getTerm());
        }
      }
    }
    leaders.remove(ShardMap.CONTROLLER_GROUP);
    return leaders;
  }
}
