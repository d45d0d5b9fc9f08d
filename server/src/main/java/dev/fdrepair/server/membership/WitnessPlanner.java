package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.server.raft.WitnessSelector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Chooses the witnesses of a fence by their zones and hosts. */
public record WitnessPlanner(Supplier<ShardMap> shardMap, int localNode)
    implements WitnessSelector {
  private static final int WITNESS_COUNT = 3;

  /**
   * The first witness must survive the loss of the other holders' zone or host, so that the fence
   * can be lifted. The rest should survive that of the fenced node's and the local node's host.
   */
  @Override
  public List<Integer> selectWitnesses(
      int fencedNode, List<Integer> memberHolders, Set<Integer> excludedNodes) {
    ShardMap map = shardMap.get();
    IntFunction<String> getHost = node -> map.getAddress(node).host();
    List<Integer> holders = new ArrayList<>(memberHolders);
    Comparator<Integer> restartPreference =
        preferOutside(List.of(fencedNode), getHost)
            .thenComparing(preferOutside(List.of(localNode), getHost))
            .thenComparing(preferOutside(List.of(fencedNode), map::getZone))
            .thenComparing(preferOutside(holders, getHost))
            .thenComparingInt(node -> Math.abs(node - memberHolders.getFirst()));
    Comparator<Integer> liftPreference =
        preferOutside(memberHolders, map::getZone)
            .thenComparing(preferOutside(memberHolders, getHost))
            .thenComparing(restartPreference);
    for (int i = 0; i < WITNESS_COUNT; i++) {
      IntStream.range(0, map.getNodeCount())
          .boxed()
          .filter(node -> !excludedNodes.contains(node) && !holders.contains(node))
          .min(i == 0 ? liftPreference : restartPreference)
          .ifPresent(holders::add);
    }
    return List.copyOf(holders.subList(memberHolders.size(), holders.size()));
  }

  private static Comparator<Integer> preferOutside(
      List<Integer> nodes, IntFunction<String> failureDomain) {
    return Comparator.comparing(node ->
        nodes.stream()
            .anyMatch(other -> failureDomain.apply(other).equals(failureDomain.apply(node))));
  }
}
