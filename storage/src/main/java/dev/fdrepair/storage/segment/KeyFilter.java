package dev.fdrepair.storage.segment;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import java.util.BitSet;

/**
 * A Bloom filter of a segment's key hashes, with all bits of a key in one word. A key is in one of
 * a shard's many segments, and the filters of the others reject it 98 times in 100, with one load
 * and no branch. Immutable.
 */
public final class KeyFilter {
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final int BIT_INDEX_WIDTH = 6;

  /** The lower bits of a hash are its tag in a {@link KeyIndex}. */
  private static final int FIRST_HASH_BIT = 12;

  private final int wordCount;
  private final SectionSlice words;

  KeyFilter(SectionReader input) {
    wordCount = input.readCount(getWordCount(KeyIndex.MAX_ROW_COUNT));
    input.checkFormat(wordCount > 0, "a key filter is empty");
    words = input.readSlice((long) wordCount * Long.BYTES);
  }

  static void writeFilter(long[] keyHashes, BitSet excludedRows, SectionBuffer output) {
    long[] words = new long[getWordCount(keyHashes.length)];
    for (int row = 0; row < keyHashes.length; row++) {
      if (!excludedRows.get(row)) {
        words[Hashes.getBucket(keyHashes[row], words.length)] |= computeMask(keyHashes[row]);
      }
    }
    output.appendInt(words.length);
    for (long word : words) {
      output.appendLong(word);
    }
  }

  /** Returns the bits that a key sets in its word. */
  public static long computeMask(long keyHash) {
    long bits = keyHash >>> FIRST_HASH_BIT;
    return 1L << bits
        | 1L << (bits >>> BIT_INDEX_WIDTH)
        | 1L << (bits >>> (2 * BIT_INDEX_WIDTH))
        | 1L << (bits >>> (3 * BIT_INDEX_WIDTH));
  }

  boolean mayContain(long keyHash, ReadBlocks reads) {
    return (computeMask(keyHash) & ~words.readLong(getOffset(keyHash), reads)) == 0;
  }

  /** Stores the indexes in {@code [start, end)} whose hash passes, and returns their number. */
  int selectHashes(long[] keyHashes, int start, int end, int[] indexes) {
    int count = 0;
    for (int index = start; index < end; index++) {
      long keyHash = keyHashes[index];
      long missingBits = computeMask(keyHash) & ~words.readUnrecordedLong(getOffset(keyHash));
      indexes[count] = index;
      count += 1 - (int) ((missingBits | -missingBits) >>> (Long.SIZE - 1));
    }
    return count;
  }

  /** Records what {@link #selectHashes} has read for the first {@code count} hashes. */
  void recordReads(long[] keyHashes, int count, ReadBlocks reads) {
    if (count > words.getByteCount() / SectionSlice.BLOCK_BYTES) {
      words.recordRange(0, words.getByteCount(), reads);
      return;
    }
    for (int index = 0; index < count; index++) {
      words.recordWord(getOffset(keyHashes[index]), reads);
    }
  }

  private long getOffset(long keyHash) {
    return (long) Hashes.getBucket(keyHash, wordCount) * Long.BYTES;
  }

  private static int getWordCount(int rowCount) {
    return rowCount * FILTER_BITS_PER_KEY / Long.SIZE + 1;
  }
}
