package dev.fdrepair.server.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.fdrepair.client.controller.InitialPlacement;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupTarget;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes where the groups belong after nodes are added or removed, with few moves. Separate zones
 * come first, then separate hosts, then even replica counts, and last even leader counts.
 */
final class TargetPlanner {
  /**
   * A node in a new zone gets at most this multiple of the mean, although every shard could use it.
   */
  private static final int MAX_LOAD_FACTOR = 2;

  private final ShardMap shardMap;
  private final FailureDomains domains;

  /** The shards of each node that stays. */
  private final Map<Integer, Set<Integer>> shardsByNode = new TreeMap<>();

  private final int[] memberIds;

  private final Map<Integer, List<Integer>> nodesByGroup = new TreeMap<>();

  private TargetPlanner(ShardMap shardMap) {
    this.shardMap = shardMap;
    this.domains = new FailureDomains(shardMap);
    shardMap.listNodes().stream()
        .filter(node -> shardMap.getState(node) == NodeState.MEMBER)
        .forEach(node -> shardsByNode.put(node, new TreeSet<>()));
    memberIds = Ints.toArray(shardsByNode.keySet());
    shardMap
        .streamGroups()
        .forEach(group -> {
          nodesByGroup.put(group, new ArrayList<>());
          shardMap.getTarget(group).stream()
              .filter(shardsByNode::containsKey)
              .forEach(node -> addReplica(group, node));
        });
  }

  /** Returns the targets that change for the nodes of {@code shardMap}. */
  static List<GroupTarget> planTargets(ShardMap shardMap) {
    var planner = new TargetPlanner(shardMap);
    shardMap.streamGroups().forEach(planner::adjustReplicaCount);
    shardMap.streamGroups().forEach(planner::separateReplicas);
    planner.balanceReplicas();
    LeaderBalancer.balanceLeaders(
        Maps.filterKeys(planner.nodesByGroup, group -> group != ShardMap.CONTROLLER_GROUP));
    return planner.nodesByGroup.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(shardMap.getTarget(entry.getKey())))
        .map(entry ->
            GroupTarget.newBuilder()
                .setGroup(entry.getKey())
                .addAllNodeIds(entry.getValue())
                .build())
        .toList();
  }

  private void adjustReplicaCount(int group) {
    List<Integer> nodes = getNodes(group);
    int replicaCount = InitialPlacement.getReplicaCount(group, shardsByNode.size());
    while (nodes.size() > replicaCount) {
      removeReplica(
          group,
          Collections.max(
              nodes.reversed(),
              Comparator.comparingInt(node -> domains.computeSharing(node, nodes))));
    }
    while (nodes.size() < replicaCount) {
      addReplica(
          group, streamOtherNodes(group).min(preferSeparateNodes(group, nodes)).orElseThrow());
    }
  }

  /** Uses the zones and hosts that the cluster did not have when the group was placed. */
  private void separateReplicas(int group) {
    List<Integer> nodes = getNodes(group);
    int maxLoad =
        MAX_LOAD_FACTOR
            * Math.ceilDiv(nodes.size() * shardMap.getShardCount(), shardsByNode.size());
    for (int oldNode :
        nodes.stream().sorted(Comparator.comparingInt(this::getLoad).reversed()).toList()) {
      int sharing = domains.computeSharing(oldNode, nodes);
      if (sharing > 0) {
        List<Integer> others = nodes.stream().filter(node -> node != oldNode).toList();
        // Without three zones every replica gets here, so the cheapest filter comes first.
        IntStream.of(memberIds)
            .filter(node -> domains.computeSharing(node, others) < sharing)
            .filter(node -> !nodes.contains(node) && getLoad(node) < maxLoad)
            .boxed()
            .min(preferSeparateNodes(group, others))
            .ifPresent(node -> moveReplica(group, oldNode, node));
      }
    }
  }

  /** Takes one replica at a time from the fullest node that can give one. */
  private void balanceReplicas() {
    Set<Integer> sources = new TreeSet<>(shardsByNode.keySet());
    while (!sources.isEmpty()) {
      int source = Collections.max(sources, Comparator.comparingInt(this::getLoad));
      if (!moveReplicaFrom(source)) {
        sources.remove(source);
      }
    }
  }

  private boolean moveReplicaFrom(int source) {
    List<Integer> destinations =
        shardsByNode.keySet().stream()
            .filter(node -> getLoad(node) + 1 < getLoad(source))
            .sorted(Comparator.comparingInt(this::getLoad))
            .toList();
    for (int destination : destinations) {
      Optional<Integer> shard =
          getShards(source).stream()
              .filter(candidate -> !getNodes(candidate).contains(destination))
              .filter(candidate ->
                  domains.computeSharingChange(getNodes(candidate), source, destination) <= 0)
              .min(Comparator.comparingLong(candidate -> countNewPeers(candidate, destination)));
      if (shard.isPresent()) {
        moveReplica(shard.get(), source, destination);
        return true;
      }
    }
    return false;
  }

  private Comparator<Integer> preferSeparateNodes(int group, List<Integer> others) {
    return Comparator.<Integer>comparingInt(node -> domains.computeSharing(node, others))
        .thenComparingInt(this::getLoad)
        .thenComparingLong(node -> countNewPeers(group, node));
  }

  /**
   * Each pair of nodes that share a shard can stop it by failing together, so there should be few.
   */
  private long countNewPeers(int group, int node) {
    return getNodes(group).stream()
        .filter(peer -> Collections.disjoint(getShards(peer), getShards(node)))
        .count();
  }

  private Stream<Integer> streamOtherNodes(int group) {
    return shardsByNode.keySet().stream().filter(node -> !getNodes(group).contains(node));
  }

  private void moveReplica(int group, int oldNode, int newNode) {
    List<Integer> nodes = getNodes(group);
    nodes.set(nodes.indexOf(oldNode), newNode);
    if (getShards(oldNode).remove(group)) {
      getShards(newNode).add(group);
    }
  }

  private void addReplica(int group, int node) {
    getNodes(group).add(node);
    if (group != ShardMap.CONTROLLER_GROUP) {
      getShards(node).add(group);
    }
  }

  private void removeReplica(int group, int node) {
    getNodes(group).removeIf(other -> other == node);
    getShards(node).remove(group);
  }

  private int getLoad(int node) {
    return getShards(node).size();
  }

  private Set<Integer> getShards(int node) {
    return requireNonNull(shardsByNode.get(node));
  }

  private List<Integer> getNodes(int group) {
    return requireNonNull(nodesByGroup.get(group));
  }
}
