package dev.fdrepair.core;

/**
 * The releases that changed a stored format or a message, in order. Code asks a named predicate
 * instead of comparing numbers. {@link FormatVersion#findClusterVersion} gives the version of
 * stored data, and {@link Release#getActiveVersion} that of a running cluster.
 */
public enum ClusterVersion {
  /** 0.2.0 and bac4071. */
  V1(1),
  /** 87a2dff. */
  V2(2),
  /** c930cca9. */
  V3(3),
  /** 06095eaa. */
  V4(4),
  /** 45a04ebf. */
  V5(5),
  /** f46f5f96. */
  V6(6),
  /** 703d3f02. */
  V7(7),
  /** 0.3.0. */
  V8(8),
  /** 0.3.1. */
  V9(9);

  /** The newest version that this build can run. */
  public static final ClusterVersion LATEST = V9;

  /**
   * The oldest version that this build can run. It opens the data of earlier ones after a full
   * stop, which raises the cluster to this version.
   */
  public static final ClusterVersion MINIMUM = V8;

  private final int number;

  ClusterVersion(int number) {
    this.number = number;
  }

  /**
   * Returns the version with {@code number}, or {@link #MINIMUM} if that is later. Throws
   * UNSUPPORTED beyond {@link #LATEST}.
   */
  public static ClusterVersion toRunnable(int number) {
    if (number > LATEST.number) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "the cluster has been upgraded to version %d, but this release runs at most version %d"
              .formatted(number, LATEST.number));
    }
    return values()[Math.max(number, MINIMUM.number) - 1];
  }

  public int getNumber() {
    return number;
  }

  /** Returns the number in the RPC handshake. The builds before 703d3f02 used it differently. */
  public int getProtocolVersion() {
    return number + 1;
  }

  /** Whether the catalog records the start times of operations, and the positions of requests. */
  public boolean hasOperationStartTimes() {
    return isAtLeast(V5);
  }

  /** Whether a write counts as one of several rows only if it changed several. */
  public boolean countsChangedRows() {
    return isAtLeast(V5);
  }

  /** Whether a shard discards old responses to writes, which changes the result of a retry. */
  public boolean limitsWriteResponses() {
    return isAtLeast(V5);
  }

  /**
   * Whether a history has the positions of single changes, and only a change ends an exception.
   * Otherwise each client's write does, and a mark records no changed columns.
   */
  public boolean hasValuePositions() {
    return isAtLeast(V5);
  }

  /** Whether histories have rewrite digests, and marks account for the writes during a reject. */
  public boolean hasRewriteDigests() {
    return isAtLeast(V6);
  }

  /** Whether a write during an undo is compared with the value that the undo restores. */
  public boolean ordersUndoBeforeWrites() {
    return isAtLeast(V7);
  }

  /** Whether shards know which columns are committed, and a recovery adopts those. */
  public boolean tracksCommittedColumns() {
    return isAtLeast(V9);
  }

  /** Whether a split commits only after every replica has a provisional copy of its new rows. */
  public boolean hasProvisionalSplits() {
    return isAtLeast(V9);
  }

  /** Whether every shard keeps the latest purged keys, which a promoted controller may lack. */
  public boolean keepsPurgedKeysOnShards() {
    return isAtLeast(V9);
  }

  /** Whether the catalog can refuse the name of an index that any table has. */
  public boolean checksIndexNames() {
    return isAtLeast(V9);
  }

  /** Whether the shard map keeps the id of the first timeline after it has dropped that. */
  public boolean keepsFirstTimelineId() {
    return isAtLeast(V9);
  }

  /** Whether a restore shifts the logical time of its tables instead of the cluster's. */
  public boolean hasTableTimeOffsets() {
    return isAtLeast(V9);
  }

  /**
   * Whether one command decides all tables of a backup or a restore, whose records can be large.
   */
  public boolean hasJointBackupDecisions() {
    return isAtLeast(V9);
  }

  /** Whether no writer of backups uses a key of another attempt, an expiry or a cluster's copy. */
  public boolean hasUniqueBackupKeys() {
    return isAtLeast(V9);
  }

  /** Whether the decision of a purge redacts the passes, so that an aborted one changes nothing. */
  public boolean redactsPassesAtCommit() {
    return isAtLeast(V9);
  }

  /** Whether every node knows the CSV option that limits escapes to quoted fields. */
  public boolean hasEscapeScope() {
    return isAtLeast(V9);
  }

  /** Whether every shard can list the parts of a global index for which it has no value. */
  public boolean listsEmptyIndexParts() {
    return isAtLeast(V9);
  }

  /** Whether a delete leaves a tombstone. */
  public boolean hasTombstones() {
    return isAtLeast(V8);
  }

  /** Whether the controller tells the groups of a split to start without their lost nodes. */
  public boolean startsNewGroupsWithoutLostNodes() {
    return isAtLeast(V9);
  }

  /** Whether a dry run can still be applied after a load or a repair that changed nothing. */
  public boolean keepsDryRunsAfterEmptyCommits() {
    return isAtLeast(V8);
  }

  /** Whether every node's SQL engine has the functions that parse cells and compute variances. */
  public boolean hasEngineParsers() {
    return isAtLeast(V9);
  }

  /** Whether the token of a parallel read's split has the position of its shard's latest write. */
  public boolean hasWritePositionsInSplits() {
    return isAtLeast(V9);
  }

  /**
   * Whether a load keeps the events of one key until its commit. Otherwise it combines them when it
   * is staged.
   */
  public boolean appliesEventsAtCommit() {
    return isAtLeast(V9);
  }

  /**
   * Whether a load records the writes and the tombstones that it replaces, and its undo has entries
   * that change no cell.
   */
  public boolean recordsReplacedWrites() {
    return isAtLeast(V9);
  }

  /** Whether the prepare step of a pass without any decision also stages its empty patches. */
  public boolean stagesEmptyPatchesInPrepare() {
    return isAtLeast(V9);
  }

  /** Whether a coordinator may start, poll and release a job's workers through delegates. */
  public boolean delegatesJobCalls() {
    return isAtLeast(V9);
  }

  /** Whether a table's history of loads may use the space that those of the others leave. */
  public boolean sharesLoadHistoryByUse() {
    return isAtLeast(V9);
  }

  /**
   * Whether the workers of a pass under {@code prefer latest} exchange the forms of their times,
   * which takes another round.
   */
  public boolean sharesTimeForms() {
    return isAtLeast(V9);
  }

  /** Whether the only segment of a load holds the load's list, which then has no file. */
  public boolean embedsLoadLists() {
    return isAtLeast(V9);
  }

  /** Whether the resolvers of a pass start its search for majorities that consist of copies. */
  public boolean probesWitnessesAtResolvers() {
    return isAtLeast(V9);
  }

  /** Whether a node keeps a load's uploaded shards in later attempts, and reads several parts. */
  public boolean resumesUploads() {
    return isAtLeast(V9);
  }

  /** Whether the shards learn which columns each file of a load lacks, and the files' order. */
  public boolean describesLoadFiles() {
    return isAtLeast(V9);
  }

  /** Whether the shards count the rows that account for a doubtful rewrite in a load's undo. */
  public boolean countsIndependentRows() {
    return isAtLeast(V9);
  }

  /** Whether the catalog records the order of the loads that wait for a table's lock. */
  public boolean queuesLoads() {
    return isAtLeast(V9);
  }

  private boolean isAtLeast(ClusterVersion other) {
    return number >= other.number;
  }
}
