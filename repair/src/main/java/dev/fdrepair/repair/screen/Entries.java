package dev.fdrepair.repair.screen;

import java.util.function.IntConsumer;

/**
 * One worker's distinct tuples under one projection. The arrays may be longer than {@code size}.
 *
 * @param sortKeys each entry's key hash, followed by fingerprint bits that make equal tuples
 *     adjacent
 * @param firstSources the head of each entry's linked list of sources
 * @param nextSources each source's successor in its list, or {@link #END_OF_LIST}
 */
record Entries(
    int size,
    long[] sortKeys,
    long[] fingerprints,
    TallyArray tallies,
    int[] firstSources,
    int[] nextSources) {
  static final int END_OF_LIST = -1;

  private static final int TIE_BREAK_BITS = Long.SIZE - 1 - KeySpace.KEY_HASH_BITS;

  /** Returns a non-negative number, or a negative one for {@link RowHasher#EXCLUDED}. */
  static long createSortKey(long keyHash, long fingerprint) {
    return (keyHash << TIE_BREAK_BITS) | (fingerprint & ((1L << TIE_BREAK_BITS) - 1));
  }

  /** Visits the list that starts at {@code firstSource}. */
  static void visitSources(int firstSource, int[] nextSources, IntConsumer visitor) {
    for (int source = firstSource; source != END_OF_LIST; source = nextSources[source]) {
      visitor.accept(source);
    }
  }

  long getKeyHash(int entry) {
    return sortKeys[entry] >>> TIE_BREAK_BITS;
  }

  /** Returns the entries at the first {@code selectedCount} of {@code indexes}, in that order. */
  Entries selectEntries(int[] indexes, int selectedCount) {
    return new Entries(
        selectedCount,
        Gather.selectLongs(sortKeys, indexes, selectedCount),
        Gather.selectLongs(fingerprints, indexes, selectedCount),
        tallies.selectTallies(indexes, selectedCount),
        Gather.selectInts(firstSources, indexes, selectedCount),
        nextSources);
  }
}
