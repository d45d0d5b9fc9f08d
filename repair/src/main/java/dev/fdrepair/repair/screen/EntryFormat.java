package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.wire.BitWriter;

/**
 * The encoding of one screen's entries and roles, equal on all workers.
 *
 * @param bucketBitCount the leading bits of a prefix that select its bucket
 * @param electsRepresentatives whether a role is a variant's tally, and not its number of entries
 */
record EntryFormat(
    int prefixBitCount,
    int bucketBitCount,
    int shortFingerprintBits,
    boolean electsRepresentatives,
    TallyFormat tallyFormat) {
  private static final int MAX_PREFIX_BITS = Integer.SIZE - 1;
  private static final int MAX_SHORT_FINGERPRINT_BITS = BitWriter.MAX_BIT_COUNT - MAX_PREFIX_BITS;

  /**
   * The prefix bits beyond those that number an owner's keys. A collision ships two exact tuples,
   * and one more bit would cost more than the collisions that it avoids.
   */
  private static final int GROUP_SLACK_BITS = 8;

  /** Duplicates collide only if their short fingerprints are equal too, so fewer bits suffice. */
  private static final int DUPLICATE_SLACK_BITS = 3;

  /** Balances the checksums' bytes against the entries that a failed bucket repeats. */
  private static final int MIN_ENTRIES_PER_SECTION = 80;

  /**
   * Where most keys have one row, few prefixes have several tuples for the fingerprints to
   * separate.
   */
  private static final int UNIQUE_KEY_SAVED_BITS = 3;

  static EntryFormat chooseFormat(
      ScreenInput input, KeyStatistics statistics, int workerCount, ScreenOptions options) {
    boolean findsDuplicates = input.projection().findsDuplicates();
    int keyCountBits = Bits.countBits(statistics.estimateKeyCount() / workerCount);
    int prefixBitCount =
        Math.min(
            MAX_PREFIX_BITS,
            keyCountBits + (findsDuplicates ? DUPLICATE_SLACK_BITS : GROUP_SLACK_BITS));
    long bucketCount =
        statistics.entryCount() / workerCount / workerCount / MIN_ENTRIES_PER_SECTION;
    // A bucket has a section from every worker, and any collision in it fails its checksum.
    int shortBitCount = options.shortFingerprintBits() + Bits.countBits(workerCount - 1);
    if (!findsDuplicates && hasNearlyUniqueKeys(input, statistics)) {
      shortBitCount = Math.max(1, shortBitCount - UNIQUE_KEY_SAVED_BITS);
    }
    return new EntryFormat(
        prefixBitCount,
        Math.clamp(Bits.countBits(bucketCount) - 1L, 0, prefixBitCount),
        Math.min(MAX_SHORT_FINGERPRINT_BITS, shortBitCount),
        findsDuplicates,
        input.sources().tallies().getFormat());
  }

  private static boolean hasNearlyUniqueKeys(ScreenInput input, KeyStatistics statistics) {
    return input.sources().representatives() == null
        && 2 * statistics.estimateKeyCount() > statistics.entryCount();
  }

  int getBucketCount() {
    return 1 << bucketBitCount;
  }

  /** Returns the number of prefix bits that follow those of the bucket. */
  int getOffsetBitCount() {
    return prefixBitCount - bucketBitCount;
  }

  /** Returns the Rice parameter of a section, for a prefix gap above a short fingerprint. */
  int chooseRiceBitCount(int entryCount) {
    return BitWriter.chooseRiceBitCount(1L << getOffsetBitCount(), entryCount)
        + shortFingerprintBits;
  }
}
