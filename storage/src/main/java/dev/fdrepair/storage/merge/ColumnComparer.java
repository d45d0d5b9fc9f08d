package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compares some cells of one stored column after another with the cells of several loads. It
 * decodes the stored cells once and in row order, so that the processor prefetches them. Confined
 * to one thread.
 */
final class ColumnComparer {
  private static final int EQUAL = 0;
  private static final int DIFFERENT = 1;

  private final int[] storedRows;
  private final long maxDecodedBytes;
  private final int[] storedCodes;
  private final int[] loadedCodes;

  /** The decoded entries: those of the whole dictionary, or else one for each stored row. */
  private final int[] storedOffsets;

  private byte[] storedBytes = ByteArrays.EMPTY_ARRAY;
  private boolean hasWholeDictionary;

  // The comparisons for one load, of which a pair of codes that repeats needs only one.
  private final int[] comparedCodes;
  private final int[] comparedIndexes;
  private final int[] results;
  private final int[] comparisonsByPair;
  private int[] comparisonsByLoadedCode = IntArrays.EMPTY_ARRAY;

  /** Receives the index of a stored row whose cell differs. */
  @FunctionalInterface
  interface DifferenceVisitor {
    void visitDifference(int index, int loadedCode);
  }

  /** {@code storedRows} ascend, and no load is compared with more than {@code maxPairCount}. */
  ColumnComparer(int[] storedRows, int maxPairCount, long maxDecodedBytes) {
    this.storedRows = storedRows;
    this.maxDecodedBytes = maxDecodedBytes;
    storedCodes = new int[storedRows.length];
    storedOffsets = new int[storedRows.length + 1];
    loadedCodes = new int[maxPairCount];
    comparedCodes = new int[maxPairCount];
    comparedIndexes = new int[maxPairCount];
    results = new int[maxPairCount];
    comparisonsByPair = new int[maxPairCount];
  }

  /** Selects the stored column. Returns false if its cells are too long to keep them. */
  boolean tryDecodeColumn(ColumnVector stored) {
    stored.gatherCodes(storedRows, storedRows.length, storedCodes);
    hasWholeDictionary = stored.getDictionarySize() <= storedRows.length;
    int[] codes = storedCodes;
    if (hasWholeDictionary) {
      codes = new int[stored.getDictionarySize()];
      Arrays.setAll(codes, code -> code);
    }
    ValueDecoder decoder = stored.createDecoder();
    for (int start = 0; start < codes.length; ) {
      int count = decoder.decodeChunk(codes, start, codes.length);
      int[] offsets = decoder.getOffsets();
      int end = storedOffsets[start];
      int length = offsets[count] - offsets[0];
      if ((long) end + length > maxDecodedBytes) {
        return false;
      }
      storedBytes = ByteArrays.grow(storedBytes, end + length, end);
      System.arraycopy(decoder.getBytes(), offsets[0], storedBytes, end, length);
      for (int i = 1; i <= count; i++) {
        storedOffsets[start + i] = end + offsets[i] - offsets[0];
      }
      start += count;
    }
    return true;
  }

  @Nullable Value getStoredValue(int index) {
    int entry = getEntry(index);
    return storedCodes[index] == ColumnVector.NULL_CODE
        ? null
        : Value.wrap(
            Arrays.copyOfRange(storedBytes, storedOffsets[entry], storedOffsets[entry + 1]));
  }

  /** Compares each of {@code loadedRows} with the stored row at the same of {@code indexes}. */
  void compareCells(
      ColumnVector loaded, int[] loadedRows, int[] indexes, DifferenceVisitor visitor) {
    loaded.gatherCodes(loadedRows, loadedRows.length, loadedCodes);
    if (loaded.getDictionarySize() > indexes.length) {
      if (compareEntries(loaded, loadedCodes, indexes, indexes.length) > 0) {
        for (int pair = 0; pair < indexes.length; pair++) {
          if (results[pair] == DIFFERENT) {
            visitor.visitDifference(indexes[pair], loadedCodes[pair]);
          }
        }
      }
      return;
    }
    int comparisonCount = selectComparisons(loaded.getDictionarySize(), indexes);
    if (compareEntries(loaded, comparedCodes, comparedIndexes, comparisonCount) > 0) {
      for (int pair = 0; pair < indexes.length; pair++) {
        if (results[comparisonsByPair[pair]] == DIFFERENT) {
          visitor.visitDifference(indexes[pair], loadedCodes[pair]);
        }
      }
    }
  }

  private int selectComparisons(int dictionarySize, int[] indexes) {
    comparisonsByLoadedCode = IntArrays.grow(comparisonsByLoadedCode, dictionarySize, 0);
    Arrays.fill(comparisonsByLoadedCode, 0, dictionarySize, -1);
    int count = 0;
    for (int pair = 0; pair < indexes.length; pair++) {
      int code = loadedCodes[pair];
      int comparison = comparisonsByLoadedCode[code];
      if (comparison < 0
          || storedCodes[comparedIndexes[comparison]] != storedCodes[indexes[pair]]) {
        comparison = count++;
        comparisonsByLoadedCode[code] = comparison;
        comparedCodes[comparison] = code;
        comparedIndexes[comparison] = indexes[pair];
      }
      comparisonsByPair[pair] = comparison;
    }
    return count;
  }

  /** Sets the first {@code count} of {@link #results}, and returns the number of differences. */
  private int compareEntries(ColumnVector loaded, int[] codes, int[] indexes, int count) {
    ValueDecoder decoder = loaded.createDecoder();
    int differenceCount = 0;
    for (int start = 0; start < count; ) {
      int chunkCount = decoder.decodeChunk(codes, start, count);
      byte[] bytes = decoder.getBytes();
      int[] offsets = decoder.getOffsets();
      for (int i = 0; i < chunkCount; i++, start++) {
        int index = indexes[start];
        int entry = getEntry(index);
        boolean isEqual =
            (codes[start] == ColumnVector.NULL_CODE)
                    == (storedCodes[index] == ColumnVector.NULL_CODE)
                && Arrays.equals(
                    bytes,
                    offsets[i],
                    offsets[i + 1],
                    storedBytes,
                    storedOffsets[entry],
                    storedOffsets[entry + 1]);
        results[start] = isEqual ? EQUAL : DIFFERENT;
        differenceCount += results[start];
      }
    }
    return differenceCount;
  }

  private int getEntry(int index) {
    return hasWholeDictionary ? storedCodes[index] : index;
  }
}
