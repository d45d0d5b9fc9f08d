package dev.fdrepair.repair.count;

/** How a pass finds the groups that may violate a rule. The result never depends on it. */
public enum CountPlan {
  /** Screens all rows. */
  FULL,

  /** Updates the counts of a retained index with the rows that have changed since it was built. */
  INDEXED,

  /** Broadcasts the keys of the cells that were touched since the last pass. */
  BROADCAST
}
