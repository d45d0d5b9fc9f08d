package dev.fdrepair.storage.column;

import dev.fdrepair.core.table.CellHasher;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growing list of byte strings in one array. The array always extends 8 bytes beyond the last
 * string, so that a whole word can be loaded at any offset. Confined to one thread.
 */
final class ByteStrings {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int[] offsets;
  private int count;

  ByteStrings(int expectedCount, int expectedByteCount) {
    bytes = new byte[expectedByteCount + Long.BYTES];
    offsets = new int[expectedCount + 1];
  }

  static long loadWord(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  static void storeWord(byte[] bytes, int offset, long word) {
    WORDS.set(bytes, offset, word);
  }

  /** Returns the mask of a word's first {@code byteCount} bytes, from 0 to 8. */
  static long getPrefixMask(int byteCount) {
    int halfShift = byteCount * (Byte.SIZE / 2); // A single shift by 64 bits would do nothing.
    return ~(-1L << halfShift << halfShift);
  }

  /** Sets the first elements of {@code hashes} to the hash of each string. */
  void computeValueHashes(CellHasher hasher, long[] hashes) {
    hasher.hashCells(getBytes(), offsets, count, hashes, 0);
  }

  int getCount() {
    return count;
  }

  int getByteCount() {
    return offsets[count];
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns where string {@code index} starts, which is where its predecessor ends. */
  int getOffset(int index) {
    return offsets[index];
  }

  boolean matchesString(int index, byte[] other, int offset, int length) {
    return Arrays.equals(bytes, offsets[index], offsets[index + 1], other, offset, offset + length);
  }

  void addString(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), getByteCount(), length);
    endString(getByteCount() + length);
  }

  /** Returns the array, with capacity for a next string of up to {@code maxLength} bytes. */
  byte[] reserveBytes(int maxLength) {
    int capacity = getByteCount() + maxLength + Long.BYTES;
    if (capacity > bytes.length) {
      bytes = ByteArrays.grow(bytes, capacity);
    }
    return bytes;
  }

  /** Adds the string that the caller has written into the array, up to {@code endOffset}. */
  void endString(int endOffset) {
    if (count + 1 == offsets.length) {
      offsets = IntArrays.grow(offsets, count + 2);
    }
    offsets[++count] = endOffset;
  }

  void clear() {
    count = 0;
  }
}
