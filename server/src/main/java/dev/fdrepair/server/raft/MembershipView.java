package dev.fdrepair.server.raft;

import com.google.protobuf.ByteString;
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

  /**
   * Returns the number that every replica of {@code node} had at the node's last recorded start.
   */
  default int getRecordedStartNumber(int node) {
    return 0;
  }

  /** Whether {@code group} has never held data, so that its replicas cannot have lost any. */
  default boolean isNewGroup(GroupId group) {
    return false;
  }

  /** Returns the start number that a local replica stores once it has caught up. */
  default int getLocalStartNumber() {
    return 0;
  }

  /** Returns the history of the local data directory, for {@link #hasDivergedFrom} on a peer. */
  default ByteString encodeHistory() {
    return ByteString.EMPTY;
  }

  /** Whether the local history and a peer's are different continuations of one backup. */
  default boolean hasDivergedFrom(ByteString encodedHistory) {
    return false;
  }

  /** Whether the controller's history lacks that of the local data directory. This is final. */
  default boolean isHistoryAbandoned() {
    return false;
  }

  /** Returns the cause and the remedy for a node on which {@link #isHistoryAbandoned} is true. */
  static String describeAbandonedHistory(int node) {
    return ("the data directory of node %d is from a history that a restore has abandoned;"
            + " restart the node with an empty directory, or with its part of the restored backup")
        .formatted(node);
  }

  /** Like {@link #findPlacement}, but empty until the controller's leader has confirmed the map. */
  default Optional<Placement> findConfirmedPlacement(GroupId group) {
    return Optional.empty();
  }
}
