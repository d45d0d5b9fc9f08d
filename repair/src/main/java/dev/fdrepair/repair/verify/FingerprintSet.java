package dev.fdrepair.repair.verify;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * A set of uniformly distributed integers, for tests that mostly fail. A bit for each hash bucket
 * answers those without a cache miss or an unpredictable probe. Immutable.
 */
final class FingerprintSet {
  /** Rounded to a power of two, this leaves about one bit in 20 set. */
  private static final int ELEMENTS_PER_WORD = 2;

  private final IntSet elements;
  private final long[] words;

  FingerprintSet(int[] fingerprints) {
    elements = new IntOpenHashSet(fingerprints);
    words = new long[Integer.highestOneBit(Math.max(1, elements.size() / ELEMENTS_PER_WORD))];
    for (int fingerprint : fingerprints) {
      words[getWordIndex(fingerprint)] |= 1L << fingerprint;
    }
  }

  boolean contains(int fingerprint) {
    return (words[getWordIndex(fingerprint)] & (1L << fingerprint)) != 0
        && elements.contains(fingerprint);
  }

  private int getWordIndex(int fingerprint) {
    return Integer.divideUnsigned(fingerprint, Long.SIZE) & (words.length - 1);
  }
}
