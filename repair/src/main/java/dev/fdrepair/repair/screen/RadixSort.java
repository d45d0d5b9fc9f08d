package dev.fdrepair.repair.screen;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sorts arrays of <em>sort keys</em> that fit in the CPU cache. A sort key is a non-negative number
 * with a hash in its high bits and an index in its low bits. It belongs to one thread.
 *
 * <p>Two stable distribution passes order the keys by a few more leading bits than their number
 * requires. Hashes are nearly uniform, so few runs are left for a comparison sort.
 */
final class RadixSort {
  static final int KEY_BITS = Long.SIZE - 1;

  private static final int MIN_SIZE = 32;
  private static final int SURPLUS_BITS = 7;
  private static final int MAX_DIGIT_BITS = 11;

  private long[] buffer = LongArrays.EMPTY_ARRAY;
  private int[] lowCursors = IntArrays.EMPTY_ARRAY;
  private int[] highCursors = IntArrays.EMPTY_ARRAY;

  /** Returns the mask of the index in each of {@code size} sort keys. */
  static long getIndexMask(int size) {
    return Bits.getLowMask(Bits.countBits(size));
  }

  void sortKeys(long[] keys, int size) {
    if (size < MIN_SIZE) {
      LongArrays.quickSort(keys, 0, size);
      return;
    }
    int digitBits = Math.min(MAX_DIGIT_BITS, (Bits.countBits(size) + SURPLUS_BITS) / 2);
    int lowShift = KEY_BITS - 2 * digitBits;
    int digitMask = (1 << digitBits) - 1;
    buffer = LongArrays.grow(buffer, size, 0);
    lowCursors = IntArrays.ensureCapacity(lowCursors, digitMask + 1, 0);
    highCursors = IntArrays.ensureCapacity(highCursors, digitMask + 1, 0);
    computeCursors(keys, size, digitBits);
    distributeKeys(keys, buffer, size, lowCursors, (long) digitMask << lowShift);
    distributeKeys(buffer, keys, size, highCursors, (long) digitMask << (lowShift + digitBits));
    sortRuns(keys, size, lowShift);
  }

  /**
   * Orders the sorted keys that have equal hash bits by the unsigned {@code fingerprints[index]}.
   */
  static void sortTies(long[] keys, int size, long[] fingerprints) {
    long indexMask = getIndexMask(size);
    int position = findUnequalTie(keys, 1, size, fingerprints);
    while (position < size) {
      int end = findRunEnd(keys, position, size, ~indexMask);
      LongArrays.quickSort(
          keys,
          findRunStart(keys, position, ~indexMask),
          end,
          (left, right) ->
              Long.compareUnsigned(
                  fingerprints[(int) (left & indexMask)], fingerprints[(int) (right & indexMask)]));
      position = findUnequalTie(keys, end, size, fingerprints);
    }
  }

  private static int findUnequalTie(long[] keys, int start, int size, long[] fingerprints) {
    long indexMask = getIndexMask(size);
    for (int i = start; i < size; i++) {
      long difference =
          fingerprints[(int) (keys[i] & indexMask)] ^ fingerprints[(int) (keys[i - 1] & indexMask)];
      if (Bits.countIfNonZero(difference)
          > Bits.countIfNonZero((keys[i] ^ keys[i - 1]) & ~indexMask)) {
        return i;
      }
    }
    return size;
  }

  private void computeCursors(long[] keys, int size, int digitBits) {
    int[] low = lowCursors;
    int[] high = highCursors;
    int digitCount = 1 << digitBits;
    Arrays.fill(low, 0, digitCount, 0);
    Arrays.fill(high, 0, digitCount, 0);
    for (int i = 0; i < size; i++) {
      int digits = (int) (keys[i] >>> (KEY_BITS - 2 * digitBits));
      low[digits & (digitCount - 1)]++;
      high[digits >>> digitBits]++;
    }
    convertSizesToStarts(low, digitCount);
    convertSizesToStarts(high, digitCount);
  }

  private static void convertSizesToStarts(int[] sizes, int count) {
    int start = 0;
    for (int i = 0; i < count; i++) {
      int size = sizes[i];
      sizes[i] = start;
      start += size;
    }
  }

  private static void distributeKeys(
      long[] keys, long[] output, int size, int[] cursors, long digitMask) {
    int shift = Long.numberOfTrailingZeros(digitMask);
    for (int i = 0; i < size; i++) {
      long key = keys[i];
      output[cursors[(int) ((key & digitMask) >>> shift)]++] = key;
    }
  }

  /** Sorts the runs of keys that are equal above bit {@code shift} and are out of order. */
  private static void sortRuns(long[] keys, int size, int shift) {
    int position = findInversion(keys, 1, size);
    while (position < size) {
      int end = findRunEnd(keys, position, size, -1L << shift);
      LongArrays.quickSort(keys, findRunStart(keys, position, -1L << shift), end);
      position = findInversion(keys, end, size);
    }
  }

  private static int findInversion(long[] keys, int start, int size) {
    for (int i = start; i < size; i++) {
      if (keys[i] < keys[i - 1]) {
        return i;
      }
    }
    return size;
  }

  private static int findRunStart(long[] keys, int position, long mask) {
    int start = position;
    while (start > 0 && ((keys[start - 1] ^ keys[position]) & mask) == 0) {
      start--;
    }
    return start;
  }

  private static int findRunEnd(long[] keys, int position, int size, long mask) {
    int end = position;
    while (end < size && ((keys[end] ^ keys[position]) & mask) == 0) {
      end++;
    }
    return end;
  }
}
