package dev.fdrepair.client.table;

/** What a cut retains, which depends on how its reader uses each shard. */
enum CutKind {
  /**
   * For one request per shard, all sent at once. Nothing has to release it, and later cuts can
   * evict it.
   */
  IMMEDIATE,

  /** For one read per shard, which may see later writes of only that shard. */
  SINGLE_READ,

  /**
   * For any number of reads through one view. A new leader serves it like {@link #SINGLE_READ}, and
   * the view's {@link ReadValidator} then refuses reads that would divide a write.
   */
  RETAINED,

  /** For any number of reads from any process. A leader that lacks the exact rows refuses them. */
  REPEATABLE;

  boolean allowsSeveralReads() {
    return this == RETAINED || this == REPEATABLE;
  }
}
