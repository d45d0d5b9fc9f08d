package dev.fdrepair.repair.spill;

import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import java.util.Objects;

/**
 * An immutable array of unsigned integers in a {@link SpillableStore} or an array file. Each takes
 * as many bits as the largest needs.
 */
public final class PackedArray {
  public static final PackedArray EMPTY = new PackedArray(StoredArray.EMPTY, 0, 0);

  /** The elements from the lowest bit on, and then a word that {@link #getLong} may read. */
  private final StoredArray words;

  private final int length;
  private final int bitWidth;
  private final long mask;

  private PackedArray(StoredArray words, int length, int bitWidth) {
    this.words = words;
    this.length = length;
    this.bitWidth = bitWidth;
    mask = -1L >>> (Long.SIZE - bitWidth);
  }

  /**
   * Stores the first {@code count} of {@code values}.
   *
   * @param buffer has at least {@code count + 1} elements, which are overwritten
   */
  public static PackedArray storeInts(
      int[] values, int count, long[] buffer, SpillableStore store) {
    for (int i = 0; i < count; i++) {
      buffer[i] = Integer.toUnsignedLong(values[i]);
    }
    return storeLongs(buffer, count, buffer, store);
  }

  /** Like {@link #storeInts}. {@code buffer} may be {@code values}. */
  public static PackedArray storeLongs(
      long[] values, int count, long[] buffer, SpillableStore store) {
    if (count == 0) {
      return EMPTY;
    }
    long usedBits = 1;
    for (int i = 0; i < count; i++) {
      usedBits |= values[i];
    }
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
    int wordCount = 0;
    long word = 0;
    int wordBitCount = 0;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      word |= value << wordBitCount;
      wordBitCount += bitWidth;
      if (wordBitCount >= Long.SIZE) {
        buffer[wordCount++] = word;
        wordBitCount -= Long.SIZE;
        word = value >>> 1 >>> (bitWidth - wordBitCount - 1);
      }
    }
    if (wordBitCount > 0) {
      buffer[wordCount++] = word;
    }
    buffer[wordCount++] = 0;
    return new PackedArray(store.storeLongs(buffer, wordCount), count, bitWidth);
  }

  public static PackedArray readFrom(ArrayReader reader) {
    return new PackedArray(reader.readStoredArray(Long.BYTES), reader.readInt(), reader.readInt());
  }

  public void writeTo(ArrayWriter writer) {
    writer.writeStoredArray(words, Long.BYTES);
    writer.writeNumber(length);
    writer.writeNumber(bitWidth);
  }

  public int getLength() {
    return length;
  }

  public int getInt(int index) {
    return (int) getLong(index);
  }

  public long getLong(int index) {
    long bitOffset = (long) Objects.checkIndex(index, length) * bitWidth;
    int wordIndex = (int) (bitOffset >>> 6);
    // A shift uses the low 6 bits of its distance.
    return ((words.getLong(wordIndex) >>> bitOffset)
            | (words.getLong(wordIndex + 1) << 1 << ~bitOffset))
        & mask;
  }
}
