package dev.fdrepair.workload;

import static dev.fdrepair.core.Hashes.mixBits;

import java.util.Arrays;

/** Random draws that are pure functions of (seed, salt, key). Immutable. */
public final class KeyedRandom {
  private static final int SALT_COUNT = 64;
  private static final int FIRST_PERMUTATION_SALT = 50;
  private static final int PERMUTATION_ROUND_COUNT = 4;

  private final long[] seedBySalt = new long[SALT_COUNT];

  public KeyedRandom(long seed) {
    Arrays.setAll(seedBySalt, salt -> mixBits(mixBits(seed) + salt));
  }

  public int drawInt(int salt, long key, int bound) {
    return Math.floorMod(drawLong(salt, key), bound);
  }

  public double drawDouble(int salt, long key) {
    return (drawLong(salt, key) >>> 11) * 0x1.0p-53;
  }

  public long drawLong(int salt, long key) {
    return mixBits(seedBySalt[salt] + key * 0x9E3779B97F4A7C15L);
  }

  /** A bijection on [0, size): a Feistel network with cycle walking. */
  public long permuteIndex(long index, long size) {
    int halfBits = (Long.SIZE + 1 - Long.numberOfLeadingZeros(size)) / 2;
    long mask = (1L << halfBits) - 1;
    long result = index;
    do {
      for (int round = 0; round < PERMUTATION_ROUND_COUNT; round++) {
        long right = result & mask;
        long left = (result >>> halfBits) ^ drawLong(FIRST_PERMUTATION_SALT + round, right);
        result = (right << halfBits) | (left & mask);
      }
    } while (result >= size);
    return result;
  }
}
