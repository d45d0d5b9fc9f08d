package dev.fdrepair.server.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;

/**
 * Limits the copies that a node receives or sends at a time, so that a resize leaves it capacity.
 */
final class MoveThrottle {
  private static final int MAX_COPIES_PER_NODE = 4;

  private final Multiset<Integer> receivers = HashMultiset.create();
  private final Multiset<Integer> senders = HashMultiset.create();

  /** Counts a move that is in progress. The group's preferred leader stands for the sender. */
  void recordMove(List<Integer> activeNodes, List<Integer> placedNodes) {
    placedNodes.stream().filter(node -> !activeNodes.contains(node)).forEach(receivers::add);
    if (!activeNodes.isEmpty() && !activeNodes.containsAll(placedNodes)) {
      senders.add(activeNodes.getFirst());
    }
  }

  /**
   * Counts the move from {@code oldNodes} to {@code newNodes} if it may start, and returns whether.
   */
  boolean tryStartMove(List<Integer> oldNodes, List<Integer> newNodes) {
    boolean mayStart =
        newNodes.stream()
            .filter(node -> !oldNodes.contains(node))
            .allMatch(node ->
                receivers.count(node) < MAX_COPIES_PER_NODE
                    && senders.count(oldNodes.getFirst()) < MAX_COPIES_PER_NODE);
    if (mayStart) {
      recordMove(oldNodes, newNodes);
    }
    return mayStart;
  }
}
