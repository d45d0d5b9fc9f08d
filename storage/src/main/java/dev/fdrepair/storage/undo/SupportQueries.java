package dev.fdrepair.storage.undo;

/** Sums counts over all shards, for each hash. Its methods block. */
public interface SupportQueries {
  /** Sums the counts of {@link SupportCounter}. */
  long[] countSupport(long[] hashes);

  /**
   * Sums the counts of {@link IndependentRowCounter}. The hashes must be among this shard's {@link
   * SpreadFinder#listDoubtfulHashes}.
   */
  long[] countIndependentRows(long[] hashes);

  /** Returns the limit of this shard's doubtful hashes, which every shard has to hold. */
  int getMaxDoubtfulHashCount();
}
