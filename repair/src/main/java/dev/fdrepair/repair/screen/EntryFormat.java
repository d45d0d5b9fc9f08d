package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.wire.BitWriter;

/** The field widths of one projection's entries on the wire, equal on all workers. */
record EntryFormat(int prefixBitCount, int shortFingerprintBits, TallyFormat tallyFormat) {
  private static final int MAX_PREFIX_BITS = Integer.SIZE - 1;

  /**
   * The prefix bits beyond those that number an owner's keys. A collision ships two exact tuples,
   * and one more bit would cost more than the collisions that it avoids.
   */
  private static final int GROUP_SLACK_BITS = 8;

  /** Duplicates collide only if their short fingerprints are equal too, so fewer bits suffice. */
  private static final int DUPLICATE_SLACK_BITS = 1;

  static EntryFormat chooseFormat(
      Projection projection, long keysPerOwner, ScreenOptions options, TallyFormat tallyFormat) {
    int keyCountBits = Long.SIZE - Long.numberOfLeadingZeros(keysPerOwner);
    int slackBits = projection.findsDuplicates() ? DUPLICATE_SLACK_BITS : GROUP_SLACK_BITS;
    return new EntryFormat(
        Math.min(MAX_PREFIX_BITS, keyCountBits + slackBits),
        options.shortFingerprintBits(),
        tallyFormat);
  }

  int chooseRiceBitCount(int entryCount) {
    return BitWriter.chooseRiceBitCount(1L << prefixBitCount, entryCount);
  }

  /** Returns the checksum bucket of {@code prefix}. */
  int getBucket(int prefix, int bucketBitCount) {
    return prefix >>> (prefixBitCount - bucketBitCount);
  }
}
