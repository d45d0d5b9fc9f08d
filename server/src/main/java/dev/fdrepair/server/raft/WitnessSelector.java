package dev.fdrepair.server.raft;

import java.util.List;
import java.util.Set;

/** Chooses the nodes outside a group that hold a fence. The choice never affects safety. */
@FunctionalInterface
public interface WitnessSelector {
  /**
   * Returns a few nodes that are not in {@code excludedNodes}. A restart beside {@code fencedNode}
   * needs all of them, and its return needs one of them or of {@code memberHolders}. Thread-safe.
   */
  List<Integer> selectWitnesses(
      int fencedNode, List<Integer> memberHolders, Set<Integer> excludedNodes);
}
