package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.server.raft.WitnessSelector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the witnesses of a fence by their zones and hosts. */
public record WitnessPlanner(Supplier<ShardMap> shardMap, int localNode)
    implements WitnessSelector {
  /**
   * The first witness must survive the loss of the other holders' zone or host, so that the fence
   * can be lifted. The rest should survive that of the fenced node's and the local node's host. The
   * last one completes a majority of some shard, so that the holders cannot all be lost for good in
   * a cluster that otherwise recovers. If no node does, there is no witness, and one member alone
   * holds no fence.
   */
  @Override
  public List<Integer> selectWitnesses(
      int fencedNode, List<Integer> memberHolders, Set<Integer> excludedNodes) {
    ShardMap map = shardMap.get();
    if (!map.isKnown(fencedNode) || !memberHolders.stream().allMatch(map::isKnown)) {
      return List.of();
    }
    IntFunction<String> getHost = node -> map.getAddress(node).host();
    List<Integer> holders = new ArrayList<>(memberHolders);
    Comparator<Integer> hostPreference =
        preferOutside(List.of(fencedNode), getHost)
            .thenComparing(preferOutside(List.of(localNode), getHost));
    Comparator<Integer> restartPreference =
        hostPreference
            .thenComparing(preferOutside(List.of(fencedNode), map::getZone))
            .thenComparing(preferOutside(holders, getHost))
            .thenComparingInt(node -> Math.abs(node - memberHolders.getFirst()));
    Comparator<Integer> liftPreference =
        preferOutside(memberHolders, map::getZone)
            .thenComparing(preferOutside(memberHolders, getHost))
            .thenComparing(restartPreference);
    Consumer<Comparator<Integer>> addWitness =
        preference ->
            map.listNodes().stream()
                .filter(node -> !excludedNodes.contains(node) && !holders.contains(node))
                .min(preference)
                .ifPresent(holders::add);
    addWitness.accept(liftPreference);
    addWitness.accept(restartPreference);
    Set<Integer> completingNodes = findNodesThatCompleteAMajority(map, holders);
    addWitness.accept(
        hostPreference
            .thenComparing(node -> !completingNodes.contains(node))
            .thenComparing(restartPreference));
    return memberHolders.size() > 1 || includesAMajority(map, holders)
        ? List.copyOf(holders.subList(memberHolders.size(), holders.size()))
        : List.of();
  }

  private static boolean includesAMajority(ShardMap map, List<Integer> holders) {
    return IntStream.range(0, map.getShardCount())
        .mapToObj(map::getReplicas)
        .anyMatch(nodes -> nodes.stream().filter(holders::contains).count() > nodes.size() / 2);
  }

  private static Set<Integer> findNodesThatCompleteAMajority(ShardMap map, List<Integer> holders) {
    return IntStream.range(0, map.getShardCount())
        .mapToObj(map::getReplicas)
        .filter(nodes -> nodes.stream().filter(holders::contains).count() >= nodes.size() / 2)
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private static Comparator<Integer> preferOutside(
      List<Integer> nodes, IntFunction<String> failureDomain) {
    return Comparator.comparing(node ->
        nodes.stream()
            .anyMatch(other -> failureDomain.apply(other).equals(failureDomain.apply(node))));
  }
}
