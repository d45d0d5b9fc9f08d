package dev.fdrepair.repair.count.index;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Groups the records of one partition after another, in reused arrays. Holders use it to find their
 * entries, and owners to find the variants. A record is two longs: an unsigned 32-bit key above a
 * payload, and a fingerprint. A <em>run</em> is the records with equal keys and fingerprints. It
 * belongs to one thread at a time.
 */
final class RecordSorter {
  static final int RECORD_LENGTH = 2;
  static final long KEY_MASK = -1L << Integer.SIZE;

  private static final int MIN_DIGIT_BITS = 4;
  private static final int MAX_DIGIT_BITS = 13;

  private long[] records = LongArrays.EMPTY_ARRAY;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private long[] fingerprints = LongArrays.EMPTY_ARRAY;
  private int[] payloads = IntArrays.EMPTY_ARRAY;
  private int[] runStarts = IntArrays.EMPTY_ARRAY;
  private int[] digitStarts = IntArrays.EMPTY_ARRAY;
  private int recordCount;
  private int runCount;

  /** Returns the array into which the caller writes {@code count} new records. */
  long[] resetRecords(int count) {
    recordCount = count;
    if (count >= runStarts.length) {
      int capacity = count + count / 8 + 1;
      records = new long[RECORD_LENGTH * capacity];
      words = new long[capacity];
      fingerprints = new long[capacity];
      payloads = new int[capacity];
      runStarts = new int[capacity];
    }
    return records;
  }

  /**
   * Sorts the records by key and finds the runs.
   *
   * @param ignoredBitCount the low bits that are removed from every key
   * @param bitCount the number of bits above those in which keys differ
   */
  void groupRecords(int ignoredBitCount, int bitCount) {
    extractKeys(ignoredBitCount);
    int maxDigitBits =
        Math.clamp(
            Integer.SIZE - 2 - Integer.numberOfLeadingZeros(recordCount),
            MIN_DIGIT_BITS,
            MAX_DIGIT_BITS);
    int passCount = Math.ceilDiv(bitCount, maxDigitBits);
    for (int pass = 0; pass < passCount; pass++) {
      int digitBits = Math.ceilDiv(bitCount, passCount);
      sortByDigit(Integer.SIZE + pass * digitBits, (1 << digitBits) - 1);
    }
    gatherRecords();
    for (int index = findMixedKey(1); index < recordCount; ) {
      index = findMixedKey(sortByFingerprint(index));
    }
    findRuns();
  }

  int getRecordCount() {
    return recordCount;
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns the payloads in sorted order. */
  int[] getPayloads() {
    return payloads;
  }

  /** Returns the index of each run's first payload, and then the record count. */
  int[] getRunStarts() {
    return runStarts;
  }

  /** Returns the key of each run, without the ignored bits. */
  long[] getRunKeys() {
    return words;
  }

  long[] getRunFingerprints() {
    return fingerprints;
  }

  /** Makes each word a key above the index of its record. */
  private void extractKeys(int ignoredBitCount) {
    for (int i = 0; i < recordCount; i++) {
      words[i] =
          (records[RECORD_LENGTH * i] >>> (Integer.SIZE + ignoredBitCount) << Integer.SIZE) | i;
    }
  }

  /** One pass of a radix sort, for which the fingerprint array is the second buffer. */
  private void sortByDigit(int shift, int mask) {
    digitStarts = IntArrays.ensureCapacity(digitStarts, mask + 1, 0);
    countDigits(words, recordCount, shift, mask, digitStarts);
    long[] sortedWords = fingerprints;
    scatterWords(words, recordCount, shift, mask, digitStarts, sortedWords);
    fingerprints = words;
    words = sortedWords;
  }

  private static void countDigits(long[] words, int count, int shift, int mask, int[] starts) {
    Arrays.fill(starts, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) (words[i] >>> shift) & mask]++;
    }
    int start = 0;
    for (int digit = 0; digit <= mask; digit++) {
      int digitCount = starts[digit];
      starts[digit] = start;
      start += digitCount;
    }
  }

  private static void scatterWords(
      long[] words, int count, int shift, int mask, int[] starts, long[] target) {
    for (int i = 0; i < count; i++) {
      long word = words[i];
      target[starts[(int) (word >>> shift) & mask]++] = word;
    }
  }

  /** Makes each word a plain key, and puts the other fields in the same order. */
  private void gatherRecords() {
    for (int i = 0; i < recordCount; i++) {
      int index = RECORD_LENGTH * (int) words[i];
      words[i] >>>= Integer.SIZE;
      payloads[i] = (int) records[index];
      fingerprints[i] = records[index + 1];
    }
  }

  /** Returns the next record that has its predecessor's key but not its fingerprint. */
  private int findMixedKey(int start) {
    for (int i = start; i < recordCount; i++) {
      long equalKeyMask = ((words[i] ^ words[i - 1]) - 1) >> (Long.SIZE - 1);
      if ((equalKeyMask & (fingerprints[i] ^ fingerprints[i - 1])) != 0) {
        return i;
      }
    }
    return recordCount;
  }

  /** Sorts the records that have the key of record {@code index}, and returns their end. */
  private int sortByFingerprint(int index) {
    int start = index;
    while (start > 0 && words[start - 1] == words[index]) {
      start--;
    }
    int end = index;
    while (end < recordCount && words[end] == words[index]) {
      end++;
    }
    for (int i = start; i < end; i++) {
      records[i] = payloads[i];
    }
    LongArrays.quickSort(fingerprints, records, start, end);
    for (int i = start; i < end; i++) {
      payloads[i] = (int) records[i];
    }
    return end;
  }

  /** Has no branch, because the run lengths are unpredictable. */
  private void findRuns() {
    int count = 0;
    long previousKey = -1;
    long previousFingerprint = 0;
    for (int i = 0; i < recordCount; i++) {
      long key = words[i];
      long fingerprint = fingerprints[i];
      long difference = (key ^ previousKey) | (fingerprint ^ previousFingerprint);
      words[count] = key;
      fingerprints[count] = fingerprint;
      runStarts[count] = i;
      count += (int) ((difference | -difference) >>> (Long.SIZE - 1));
      previousKey = key;
      previousFingerprint = fingerprint;
    }
    runStarts[count] = recordCount;
    runCount = count;
  }
}
