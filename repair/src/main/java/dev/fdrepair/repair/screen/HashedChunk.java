package dev.fdrepair.repair.screen;

/** The hashes of {@code size} consecutive sources under one projection, in reused arrays. */
record HashedChunk(int firstSource, int size, long[] keyHashes, long[] fingerprints) {
  /** Replaces the key hash of a source that is deleted or in no group. */
  static final long EXCLUDED = -1;

  /** The arrays of a chunk fit in the L1 cache. */
  private static final int MAX_SIZE = 1_024;

  static int getMaxSize(RowSet rows) {
    return Math.min(MAX_SIZE, rows.getSourceCount());
  }
}
