package dev.fdrepair.rpc.exchange;

import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multisets;
import dev.fdrepair.core.Hashes;
import java.util.List;

/**
 * The changes to a running job's nodes. Both components only grow, so the coordinator and the nodes
 * reach the same value by merging what they learn, in any order.
 *
 * @param changedNodes each node once for each time that it was lost or has rejoined
 * @param rebalanceCount how often the nodes have been asked to move the workers that are late
 */
public record Membership(ImmutableSortedMultiset<Integer> changedNodes, int rebalanceCount) {
  public static final Membership INITIAL = of(List.of(), 0);

  public static Membership of(Iterable<Integer> changedNodes, int rebalanceCount) {
    return new Membership(ImmutableSortedMultiset.copyOf(changedNodes), rebalanceCount);
  }

  /** Returns a number that every change increases. */
  public int getEpoch() {
    return changedNodes.size() + rebalanceCount;
  }

  public boolean isLost(int node) {
    return changedNodes.count(node) % 2 == 1;
  }

  public List<Integer> listLostNodes() {
    return changedNodes.elementSet().stream().filter(this::isLost).toList();
  }

  /** Returns this membership after the loss of {@code node}, or after its return if it is lost. */
  public Membership withChange(int node) {
    return of(Iterables.concat(changedNodes, List.of(node)), rebalanceCount);
  }

  public Membership withRebalance() {
    return new Membership(changedNodes, rebalanceCount + 1);
  }

  public Membership merge(Membership other) {
    return of(
        Multisets.union(changedNodes, other.changedNodes),
        Math.max(rebalanceCount, other.rebalanceCount));
  }

  long computeHash() {
    long hash = rebalanceCount;
    for (int node : changedNodes) {
      hash = Hashes.combineHashes(hash, node + 1L);
    }
    return hash;
  }
}
