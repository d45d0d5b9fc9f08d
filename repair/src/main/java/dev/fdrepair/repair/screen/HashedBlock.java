package dev.fdrepair.repair.screen;

/** The hashes of {@code size} consecutive sources under one projection, in reused arrays. */
record HashedBlock(int firstSource, int size, long[] keyHashes, long[] fingerprints) {
  /** Replaces the key hash of a source that takes no part in the aggregation. */
  static final long EXCLUDED = -1;
}
