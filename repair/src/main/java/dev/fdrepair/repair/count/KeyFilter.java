package dev.fdrepair.repair.count;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** A set of truncated key hashes that quickly rejects the other keys of a scan. Immutable. */
final class KeyFilter {
  private static final int MAX_BITMAP_WORD_COUNT = 1 << 17;

  private final int truncatedBitCount;
  private final LongSet truncatedHashes;

  /** A Bloom filter with two bits of one word per key, which rejects most keys from the cache. */
  private final long[] bitmap;

  /** Takes key hashes without their lowest {@code truncatedBitCount} bits. */
  KeyFilter(long[] hashes, int truncatedBitCount) {
    this.truncatedBitCount = truncatedBitCount;
    truncatedHashes = new LongOpenHashSet(hashes, Hash.FAST_LOAD_FACTOR);
    bitmap = new long[Integer.highestOneBit(Math.clamp(hashes.length, 1, MAX_BITMAP_WORD_COUNT))];
    for (long hash : hashes) {
      bitmap[getWordIndex(hash)] |= getBitMask(hash);
    }
  }

  boolean isEmpty() {
    return truncatedHashes.isEmpty();
  }

  boolean containsKey(long keyHash) {
    long hash = keyHash >>> truncatedBitCount;
    return (~bitmap[getWordIndex(hash)] & getBitMask(hash)) == 0 && truncatedHashes.contains(hash);
  }

  private int getWordIndex(long hash) {
    return (int) (hash / (Long.SIZE * Long.SIZE)) & (bitmap.length - 1);
  }

  private static long getBitMask(long hash) {
    return (1L << hash) | (1L << (hash / Long.SIZE));
  }
}
