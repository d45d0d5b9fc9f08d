package dev.fdrepair.repair.screen;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A stable most-significant-digit radix sort of non-negative long keys with int payloads. Hashes
 * are nearly uniform, so two distribution passes leave about one key per bucket, and an insertion
 * sort finishes. Each range takes its digit from its own minimum and maximum, so clusters of nearly
 * equal keys need few more passes.
 */
final class RadixSort {
  private static final int MAX_INSERTION_SORT_SIZE = 24;

  /** A range up to this size fits in the L2 cache, where a pass may have a bucket per key. */
  private static final int MAX_CACHED_SIZE_BITS = 14;

  /** Limits the number of write streams of a pass over a larger range. */
  private static final int MAX_STREAMING_DIGIT_BITS = 10;

  private static final int TARGET_BUCKET_SIZE_BITS = 12;

  private final long[] keys;
  private final int[] payloads;
  private final long[] keyBuffer;
  private final int[] payloadBuffer;
  private final List<int[]> bucketEndsByDepth = new ArrayList<>();

  private RadixSort(long[] keys, int[] payloads, int size) {
    this.keys = keys;
    this.payloads = payloads;
    keyBuffer = new long[size];
    payloadBuffer = new int[size];
  }

  /** Sorts the first {@code size} keys and moves each payload with its key. */
  static void sortPairs(long[] keys, int[] payloads, int size) {
    new RadixSort(keys, payloads, size).sortRange(0, size, 0);
  }

  private void sortRange(int start, int end, int depth) {
    long min = Long.MAX_VALUE;
    long max = 0;
    for (int i = start; i < end; i++) {
      min = Math.min(min, keys[i]);
      max = Math.max(max, keys[i]);
    }
    if (min >= max) {
      return;
    }
    int shift = Math.max(0, countBits(max - min) - chooseDigitBits(end - start));
    int bucketCount = (int) ((max - min) >>> shift) + 1;
    int[] bucketEnds = getBucketEnds(depth);
    Arrays.fill(bucketEnds, 0, bucketCount, 0);
    for (int i = start; i < end; i++) {
      bucketEnds[(int) ((keys[i] - min) >>> shift)]++;
    }
    int maxBucketSize = convertSizesToStarts(bucketEnds, bucketCount, start);
    for (int i = start; i < end; i++) {
      int position = bucketEnds[(int) ((keys[i] - min) >>> shift)]++;
      keyBuffer[position] = keys[i];
      payloadBuffer[position] = payloads[i];
    }
    if (maxBucketSize <= MAX_INSERTION_SORT_SIZE) {
      insertFromBuffer(start, end);
    } else {
      sortBuckets(start, bucketCount, depth);
    }
  }

  /** Moves the buffered buckets back, recursing into large ones and inserting the runs between. */
  private void sortBuckets(int start, int bucketCount, int depth) {
    int[] bucketEnds = getBucketEnds(depth);
    int unsortedStart = start;
    int bucketStart = start;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int size = bucketEnds[bucket] - bucketStart;
      if (size > MAX_INSERTION_SORT_SIZE) {
        insertFromBuffer(unsortedStart, bucketStart);
        System.arraycopy(keyBuffer, bucketStart, keys, bucketStart, size);
        System.arraycopy(payloadBuffer, bucketStart, payloads, bucketStart, size);
        sortRange(bucketStart, bucketStart + size, depth + 1);
        unsortedStart = bucketStart + size;
      }
      bucketStart += size;
    }
    insertFromBuffer(unsortedStart, bucketStart);
  }

  private void insertFromBuffer(int start, int end) {
    for (int i = start; i < end; i++) {
      long key = keyBuffer[i];
      int position = i;
      for (; position > start && keys[position - 1] > key; position--) {
        keys[position] = keys[position - 1];
        payloads[position] = payloads[position - 1];
      }
      keys[position] = key;
      payloads[position] = payloadBuffer[i];
    }
  }

  private int[] getBucketEnds(int depth) {
    if (depth == bucketEndsByDepth.size()) {
      int maxDigitBits = Math.min(MAX_CACHED_SIZE_BITS, countBits(keyBuffer.length)) + 1;
      bucketEndsByDepth.add(new int[1 << maxDigitBits]);
    }
    return bucketEndsByDepth.get(depth);
  }

  /** Returns the largest size. */
  private static int convertSizesToStarts(int[] buckets, int bucketCount, int start) {
    int maxSize = 0;
    int position = start;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int size = buckets[bucket];
      buckets[bucket] = position;
      position += size;
      maxSize = Math.max(maxSize, size);
    }
    return maxSize;
  }

  private static int chooseDigitBits(int size) {
    int sizeBits = countBits(size);
    return sizeBits <= MAX_CACHED_SIZE_BITS
        ? sizeBits + 1
        : Math.min(MAX_STREAMING_DIGIT_BITS, sizeBits - TARGET_BUCKET_SIZE_BITS);
  }

  private static int countBits(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }
}
