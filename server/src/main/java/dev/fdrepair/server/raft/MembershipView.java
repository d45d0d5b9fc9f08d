package dev.fdrepair.server.raft;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a starting replica needs to know from the cluster's shard map. The defaults are for groups
 * without one. Thread-safe.
 */
public interface MembershipView {
  /**
   * Returns the number of known moves of {@code node}. Later calls go to its address after them.
   */
  int getReplacementCount(int node);

  /**
   * Completes once the controller's leader, or else most nodes, have supplied their shard maps. If
   * {@code isMostlyEmpty}, it takes that leader or all nodes.
   */
  default CompletableFuture<?> confirmShardMap(GroupId group, boolean isMostlyEmpty) {
    return CompletableFuture.allOf();
  }

  default Optional<Placement> findPlacement(GroupId group) {
    return Optional.empty();
  }
}
