package dev.fdrepair.server.raft;

import java.util.concurrent.CompletableFuture;

/** What a starting replica needs to know from the cluster's shard map. Thread-safe. */
public interface MembershipView {
  /**
   * Returns the number of known moves of {@code node}. Later calls go to its address after them.
   */
  int getReplacementCount(int node);

  /** Completes once the controller's leader, or else every node, has supplied its shard map. */
  CompletableFuture<?> confirmShardMap(GroupId group);

  Placement getPlacement(GroupId group);
}
