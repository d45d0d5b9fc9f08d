package dev.fdrepair.client.controller;

import dev.fdrepair.rpc.ClusterConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Computes a new cluster's replica sets from its configuration alone.
 *
 * <p>The nodes form a ring on which each zone's nodes, and within a zone each host's nodes, are
 * evenly spaced. Shard s prefers node s mod N as its leader and takes the nearest nodes in other
 * zones, then on other hosts. A node's first shard searches clockwise and its second one
 * counterclockwise, so two different nodes take over the shards of a lost one.
 */
public final class InitialPlacement {
  private static final int SHARD_REPLICA_COUNT = 3;
  private static final int SMALL_CONTROLLER_SIZE = 3;
  private static final int LARGE_CONTROLLER_SIZE = 5;
  private static final int MIN_NODES_FOR_LARGE_CONTROLLER = 9;

  private final ClusterConfig config;
  private final List<Integer> ring;
  private final int[] ringIndexes;
  private final int zoneCount;
  private final int hostCount;

  InitialPlacement(ClusterConfig config) {
    this.config = config;
    List<Integer> nodes = IntStream.range(0, config.foundingNodeCount()).boxed().toList();
    List<List<Integer>> zones = groupNodes(nodes, this::getZone);
    zoneCount = zones.size();
    hostCount = groupNodes(nodes, this::getHost).size();
    ring =
        interleaveGroups(
            zones.stream().map(zone -> interleaveGroups(groupNodes(zone, this::getHost))).toList());
    ringIndexes = new int[ring.size()];
    for (int index = 0; index < ring.size(); index++) {
      ringIndexes[ring.get(index)] = index;
    }
  }

  List<Integer> placeShard(int shard) {
    int direction = (shard / ring.size()) % 2 == 0 ? 1 : -1;
    return chooseNodes(shard % ring.size(), direction, SHARD_REPLICA_COUNT);
  }

  List<Integer> placeController() {
    return chooseNodes(0, 1, getReplicaCount(ShardMap.CONTROLLER_GROUP, ring.size()));
  }

  /** Returns how many replicas {@code group} has in a cluster of {@code nodeCount} nodes. */
  public static int getReplicaCount(int group, int nodeCount) {
    if (group != ShardMap.CONTROLLER_GROUP) {
      return Math.min(nodeCount, SHARD_REPLICA_COUNT);
    }
    return nodeCount >= MIN_NODES_FOR_LARGE_CONTROLLER
        ? LARGE_CONTROLLER_SIZE
        : Math.min(nodeCount, SMALL_CONTROLLER_SIZE);
  }

  private List<Integer> chooseNodes(int leader, int direction, int replicaCount) {
    List<Integer> chosen = new ArrayList<>(List.of(leader));
    while (chosen.size() < Math.min(replicaCount, ring.size())) {
      chosen.add(findMostIndependentNode(chosen, direction));
    }
    return List.copyOf(chosen);
  }

  private int findMostIndependentNode(List<Integer> chosen, int direction) {
    Set<String> zones = chosen.stream().map(this::getZone).collect(Collectors.toSet());
    Set<String> hosts = chosen.stream().map(this::getHost).collect(Collectors.toSet());
    int maxScore = scoreIndependence(zones.size() < zoneCount, hosts.size() < hostCount);
    int bestNode = -1;
    int bestScore = -1;
    for (int step = 1; step < ring.size() && bestScore < maxScore; step++) {
      int index = ringIndexes[chosen.getFirst()] + direction * step;
      int node = ring.get(Math.floorMod(index, ring.size()));
      int score = scoreIndependence(!zones.contains(getZone(node)), !hosts.contains(getHost(node)));
      if (score > bestScore && !chosen.contains(node)) {
        bestNode = node;
        bestScore = score;
      }
    }
    return bestNode;
  }

  private static int scoreIndependence(boolean isNewZone, boolean isNewHost) {
    return (isNewZone ? 2 : 0) + (isNewHost ? 1 : 0);
  }

  private String getZone(int node) {
    return config.getNode(node).zone();
  }

  private String getHost(int node) {
    return config.getNode(node).initialHost();
  }

  private static List<List<Integer>> groupNodes(
      List<Integer> nodes, Function<Integer, String> classifier) {
    return List.copyOf(
        nodes.stream()
            .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  /** Merges {@code groups} into one list in which each group's members are evenly spaced. */
  private static List<Integer> interleaveGroups(List<List<Integer>> groups) {
    record Slot(double fraction, int node) {}
    List<Slot> slots = new ArrayList<>();
    for (List<Integer> group : groups) {
      for (int index = 0; index < group.size(); index++) {
        slots.add(new Slot((double) index / group.size(), group.get(index)));
      }
    }
    return slots.stream()
        .sorted(Comparator.comparingDouble(Slot::fraction))
        .map(Slot::node)
        .toList();
  }
}
