package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;

/** An immutable array of non-negative integers, each stored in the same number of bits. */
public final class PackedInts implements RowCodes {
  /** An 8-byte load at a byte boundary yields at least this many bits from any bit offset. */
  private static final int BITS_PER_LOAD = Long.SIZE - (Byte.SIZE - 1);

  /** The greatest value in an array on which {@link #getPair} works. */
  static final int MAX_PAIR_VALUE = (1 << (BITS_PER_LOAD / 2)) - 1;

  private final int bitWidth;
  private final int mask;
  private final SectionSlice words;

  public PackedInts(SectionReader input) {
    int count = input.readCount(Integer.MAX_VALUE);
    bitWidth = input.readCount(Integer.SIZE - 1);
    mask = (int) ((1L << bitWidth) - 1);
    words = input.readSlice(((long) count * bitWidth / Long.SIZE + 2) * Long.BYTES);
  }

  /** Appends the first {@code count} of {@code values}, in the width that the largest needs. */
  public static void writeValues(int[] values, int count, SectionBuffer output) {
    int usedBits = 0;
    for (int i = 0; i < count; i++) {
      usedBits |= values[i];
    }
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(usedBits);
    output.appendInt(count);
    output.appendInt(bitWidth);
    long word = 0;
    int wordBitCount = 0;
    for (int i = 0; i < count; i++) {
      word |= (long) values[i] << wordBitCount;
      wordBitCount += bitWidth;
      if (wordBitCount >= Long.SIZE) {
        output.appendLong(word);
        wordBitCount -= Long.SIZE;
        word = (long) values[i] >>> (bitWidth - wordBitCount);
      }
    }
    output.appendLong(word);
    output.appendLong(0);
  }

  /** See {@link SectionSlice#getReads}. */
  public ReadBlocks getReads() {
    return words.getReads();
  }

  @Override
  public int get(int index, ReadBlocks reads) {
    int value = getUnrecorded(index);
    recordRead(index, reads);
    return value;
  }

  @Override
  public void prefetch(int index) {
    words.prefetchBlock(((long) index * bitWidth) >>> 3);
  }

  /** Returns the greatest value that an element can have. */
  int getMaxValue() {
    return mask;
  }

  /** Returns the element {@code index} in the low half and its successor in the high half. */
  public long getPair(int index, ReadBlocks reads) {
    long pair = getUnrecordedPair(index);
    recordRead(index, reads);
    return pair;
  }

  /** See {@link SectionSlice#readUnrecordedLong}. */
  public int getUnrecorded(int index) {
    return (int) loadUnrecordedBits(index) & mask;
  }

  /** Records the read of the element or the pair at {@code index}. */
  public void recordRead(int index, ReadBlocks reads) {
    words.recordWord(((long) index * bitWidth) >>> 3, reads);
  }

  void recordAllReads(ReadBlocks reads) {
    words.recordRange(0, words.getByteCount(), reads);
  }

  long getUnrecordedPair(int index) {
    long bits = loadUnrecordedBits(index);
    return (bits & mask) | (((bits >>> bitWidth) & mask) << Integer.SIZE);
  }

  @Override
  public void readRange(int first, int count, int[] output) {
    ReadBlocks reads = getReads();
    reads.expectAccesses(count);
    int readCount = 0;
    if (4 * bitWidth <= BITS_PER_LOAD) {
      readCount = readQuadruples(first, count, output);
    } else if (2 * bitWidth <= BITS_PER_LOAD) {
      readCount = readPairs(first, count, output);
    }
    for (int i = readCount; i < count; i++) {
      output[i] = getUnrecorded(first + i);
    }
    long firstByte = (long) first * bitWidth / Byte.SIZE;
    long endByte = Math.ceilDiv((long) (first + count) * bitWidth, Byte.SIZE);
    words.recordRange(firstByte, endByte - firstByte, reads);
  }

  @Override
  public void gatherValues(int[] indexes, int count, int[] output) {
    ReadBlocks reads = getReads();
    reads.expectAccesses(count);
    for (int i = 0; i < count; i++) {
      output[i] = getUnrecorded(indexes[i]);
    }
    for (int i = 0; i < count && !reads.isFull(); i++) {
      recordRead(indexes[i], reads);
    }
  }

  private int readQuadruples(int first, int count, int[] output) {
    int end = count & -4;
    for (int i = 0; i < end; i += 4) {
      long bits = loadUnrecordedBits(first + i);
      output[i] = (int) bits & mask;
      output[i + 1] = (int) (bits >>> bitWidth) & mask;
      output[i + 2] = (int) (bits >>> (2 * bitWidth)) & mask;
      output[i + 3] = (int) (bits >>> (3 * bitWidth)) & mask;
    }
    return end;
  }

  private int readPairs(int first, int count, int[] output) {
    int end = count & -2;
    for (int i = 0; i < end; i += 2) {
      long bits = loadUnrecordedBits(first + i);
      output[i] = (int) bits & mask;
      output[i + 1] = (int) (bits >>> bitWidth) & mask;
    }
    return end;
  }

  private long loadUnrecordedBits(int index) {
    long bitOffset = (long) index * bitWidth;
    return words.readUnrecordedLong(bitOffset >>> 3) >>> (bitOffset & 7);
  }
}
