package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;

/** Element-wise operations on equally long arrays of hashes, in loops that the JIT vectorizes. */
final class HashArrays {
  private HashArrays() {}

  static void addHashes(long[] sums, long[] hashes) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += hashes[i];
    }
  }

  static void subtractHashes(long[] sums, long[] hashes) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] -= hashes[i];
    }
  }

  static void mixHashes(long[] mixedHashes, long[] hashes, long seed) {
    for (int i = 0; i < mixedHashes.length; i++) {
      mixedHashes[i] = Hashes.mixBits(hashes[i] + seed);
    }
  }

  /** Sets all bits of each mask whose hash equals {@code hash}, or else differs from it. */
  static void excludeMatches(long[] masks, long[] hashes, long hash, boolean excludesEqual) {
    long inversion = excludesEqual ? -1 : 0;
    for (int i = 0; i < masks.length; i++) {
      long difference = hashes[i] ^ hash;
      masks[i] |= ((difference | -difference) >> (Long.SIZE - 1)) ^ inversion;
    }
  }

  /** Turns each sum into a key hash, or into {@link HashedChunk#EXCLUDED} if its mask is set. */
  static void finishKeyHashes(long[] sums, long[] masks) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] = KeySpace.finishKeyHash(sums[i]) | masks[i];
    }
  }
}
