package dev.fdrepair.testkit.scenario;

/** The faults that a scenario injects. A node that stops restarts when its fault ends. */
enum SimulatedFault {
  KILL,
  /**
   * Happens in the middle of a sequence of disk writes, and loses a random part of the unsynced
   * ones.
   */
  POWER_LOSS,
  CLUSTER_POWER_LOSS,
  PAUSE,
  /** One node loses contact with the other nodes, while clients still reach it. */
  ISOLATION,
  /** Randomly chosen links lose all messages in one direction. */
  ONE_WAY_PARTITIONS,
  /**
   * A node is down until its replicas are rebuilt. A {@link MovePartitioner} then interrupts the
   * return of one of them. Without a spare node and a short rebuild delay, this is {@link #KILL}.
   */
  PARTITIONS_DURING_MOVE,
  MESSAGE_LOSS,
  /** Long random delays, which reorder the messages. */
  MESSAGE_DELAY,
  /**
   * Markers, prepares and decisions reach the shards far apart, while rows are served at full
   * speed.
   */
  SLOW_COORDINATION,
  CLOCK_SKEW,
  FULL_DISK,
  /** One fsync fails on every node, and all nodes later lose power. */
  FAILED_FSYNC,
  EMPTY_DISK,
  /** The node restarts from a copy of its disk that was made when the fault began. */
  OLD_DISK,
  /** A node with an old disk and a lagging node are a majority while the third node is down. */
  STALE_MAJORITY,
  /** One node is down. Its neighbor then restarts, and one of the two has lost synced data. */
  RESTART_BESIDE_DEAD_NODE,
  /**
   * While one node is paused, its neighbor is destroyed. The neighbor returns with an empty disk.
   */
  DESTRUCTION_DURING_PAUSE,
  /**
   * Like {@link #STALE_MAJORITY}, and the lagging node holds a fence that was lifted without it.
   */
  STALE_FENCE,
  CORRUPT_SEGMENTS;

  boolean removesOneNode() {
    return this == KILL || this == PAUSE || this == ISOLATION;
  }

  /**
   * Whether the cluster must have recovered from the earlier faults. It tolerates the loss of
   * synced data on one node at a time, and moves a replica only with a majority.
   */
  boolean needsRecoveredCluster() {
    return this == PARTITIONS_DURING_MOVE || compareTo(EMPTY_DISK) >= 0;
  }
}
