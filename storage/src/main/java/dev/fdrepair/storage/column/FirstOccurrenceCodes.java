package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The codes of a nearly unique column. A row that holds a value's first occurrence has the next
 * unused code, which is a rank in a bitmap; only the codes of the other rows, the repeats, are
 * stored. Immutable.
 */
final class FirstOccurrenceCodes implements RowCodes {
  private static final int WORD_SHIFT = 6;

  private final SectionSlice repeatBitmap;
  private final PackedInts repeatsBeforeWord;
  private final PackedInts repeatedCodes;

  FirstOccurrenceCodes(SectionReader input, int rowCount) {
    repeatBitmap = input.readSlice((long) Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES);
    repeatsBeforeWord = new PackedInts(input);
    repeatedCodes = new PackedInts(input);
  }

  /** Appends {@code codes}, which number the values from 1 in order of first occurrence. */
  static void writeCodes(int[] codes, int rowCount, SectionBuffer output) {
    var repeatsBeforeWord = new IntArrayList();
    var repeatedCodes = new IntArrayList();
    int nextCode = 1;
    for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
      repeatsBeforeWord.add(repeatedCodes.size());
      long word = 0;
      for (int row = firstRow; row < Math.min(rowCount, firstRow + Long.SIZE); row++) {
        if (codes[row] == nextCode) {
          nextCode++;
        } else {
          word |= 1L << row;
          repeatedCodes.add(codes[row]);
        }
      }
      output.appendLong(word);
    }
    PackedInts.writeValues(repeatsBeforeWord.elements(), repeatsBeforeWord.size(), output);
    PackedInts.writeValues(repeatedCodes.elements(), repeatedCodes.size(), output);
  }

  @Override
  public int get(int row, ReadBlocks reads) {
    long word = loadWord(row, reads);
    int repeatCount = countRepeatsBefore(row, word, reads);
    boolean isRepeat = (word & (1L << row)) != 0;
    return isRepeat ? repeatedCodes.get(repeatCount, reads) : row + 1 - repeatCount;
  }

  @Override
  public void prefetch(int row) {
    repeatBitmap.prefetchBlock(getWordOffset(row));
    repeatsBeforeWord.prefetch(row >>> WORD_SHIFT);
  }

  @Override
  public void readRange(int first, int count, int[] output) {
    ReadBlocks reads = repeatBitmap.getReads();
    reads.expectAccesses(count);
    int index = 0;
    while (index < count) {
      int row = first + index;
      int end = Math.min(count, index + Long.SIZE - row % Long.SIZE);
      long word = loadWord(row, reads);
      int repeatCount = countRepeatsBefore(row, word, reads);
      long repeats = word >>> row;
      int nextCode = row + 1 - repeatCount;
      long firstOccurrences = ~repeats;
      for (int i = index; i < end; i++) {
        output[i] = nextCode;
        nextCode += (int) firstOccurrences & 1;
        firstOccurrences >>>= 1;
      }
      for (; index + Long.numberOfTrailingZeros(repeats) < end; repeats &= repeats - 1) {
        output[index + Long.numberOfTrailingZeros(repeats)] =
            repeatedCodes.get(repeatCount++, reads);
      }
      index = end;
    }
  }

  /** Reads the repeats in a loop of their own, so that the first loop has no branch. */
  @Override
  public void gatherValues(int[] rows, int count, int[] output) {
    ReadBlocks reads = repeatBitmap.getReads();
    reads.expectAccesses(count);
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long word = repeatBitmap.readUnrecordedLong(getWordOffset(row));
      int repeatCount =
          repeatsBeforeWord.getUnrecorded(row >>> WORD_SHIFT)
              + Long.bitCount(word & ((1L << row) - 1));
      int repeatMask = -((int) (word >>> row) & 1);
      output[i] = (row + 1 - repeatCount) ^ repeatMask;
    }
    for (int i = 0; i < count && !reads.isFull(); i++) {
      repeatBitmap.recordWord(getWordOffset(rows[i]), reads);
      repeatsBeforeWord.recordRead(rows[i] >>> WORD_SHIFT, reads);
    }
    for (int i = 0; i < count; i++) {
      if (output[i] < 0) {
        output[i] = repeatedCodes.get(rows[i] + 1 - ~output[i], reads);
      }
    }
  }

  private int countRepeatsBefore(int row, long word, ReadBlocks reads) {
    return repeatsBeforeWord.get(row >>> WORD_SHIFT, reads)
        + Long.bitCount(word & ((1L << row) - 1));
  }

  private long loadWord(int row, ReadBlocks reads) {
    return repeatBitmap.readLong(getWordOffset(row), reads);
  }

  private static long getWordOffset(int row) {
    return (long) (row >>> WORD_SHIFT) * Long.BYTES;
  }
}
