package dev.fdrepair.storage.base;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Pairs of a source segment's row and a target segment's row, ordered by target row and then by
 * source row. Immutable.
 */
public final class RowPairs {
  static final RowPairs EMPTY = new RowPairs(new long[0]);

  private final int[] sourceRows;
  private final int[] targetRows;

  /** Takes the results of {@link #packPair}, in ascending order. */
  RowPairs(long[] packedPairs) {
    sourceRows = new int[packedPairs.length];
    targetRows = new int[packedPairs.length];
    for (int pair = 0; pair < packedPairs.length; pair++) {
      sourceRows[pair] = (int) packedPairs[pair];
      targetRows[pair] = (int) (packedPairs[pair] >>> Integer.SIZE);
    }
  }

  /** Takes ownership of the arrays, which have the same length. */
  public RowPairs(int[] sourceRows, int[] targetRows) {
    this.sourceRows = sourceRows;
    this.targetRows = targetRows;
  }

  static long packPair(int sourceRow, int targetRow) {
    return ((long) targetRow << Integer.SIZE) | sourceRow;
  }

  public int getCount() {
    return sourceRows.length;
  }

  public int getSourceRow(int pair) {
    return sourceRows[pair];
  }

  public int getTargetRow(int pair) {
    return targetRows[pair];
  }

  BitSet listSourceRows() {
    var rows = new BitSet();
    for (int row : sourceRows) {
      rows.set(row);
    }
    return rows;
  }

  RowPairs withoutPairs(BitSet pairs) {
    return pairs.isEmpty()
        ? this
        : new RowPairs(
            IntStream.range(0, getCount())
                .filter(pair -> !pairs.get(pair))
                .mapToLong(pair -> packPair(sourceRows[pair], targetRows[pair]))
                .toArray());
  }

  /** Returns the pairs whose two cells differ. It decodes a repeated pair of codes only once. */
  public BitSet findDifferingPairs(ColumnVector source, ColumnVector target) {
    int count = getCount();
    int[] sourceCodes = new int[count];
    int[] targetCodes = new int[count];
    source.gatherCodes(sourceRows, count, sourceCodes);
    target.gatherCodes(targetRows, count, targetCodes);
    if (source.getDictionarySize() > count) {
      return compareEntries(source, sourceCodes, target, targetCodes, count);
    }
    // Moves the code pairs to compare to the front of their arrays.
    int[] comparisonsByPair = new int[count];
    int[] lastComparisonsBySourceCode = new int[source.getDictionarySize()];
    Arrays.fill(lastComparisonsBySourceCode, -1);
    int comparisonCount = 0;
    for (int pair = 0; pair < count; pair++) {
      int comparison = lastComparisonsBySourceCode[sourceCodes[pair]];
      if (comparison < 0 || targetCodes[comparison] != targetCodes[pair]) {
        comparison = comparisonCount++;
        lastComparisonsBySourceCode[sourceCodes[pair]] = comparison;
        sourceCodes[comparison] = sourceCodes[pair];
        targetCodes[comparison] = targetCodes[pair];
      }
      comparisonsByPair[pair] = comparison;
    }
    BitSet differingComparisons =
        compareEntries(source, sourceCodes, target, targetCodes, comparisonCount);
    var differingPairs = new BitSet();
    for (int pair = 0; pair < count && !differingComparisons.isEmpty(); pair++) {
      if (differingComparisons.get(comparisonsByPair[pair])) {
        differingPairs.set(pair);
      }
    }
    return differingPairs;
  }

  private static BitSet compareEntries(
      ColumnVector source, int[] sourceCodes, ColumnVector target, int[] targetCodes, int count) {
    var differing = new BitSet();
    ValueDecoder sourceDecoder = source.createDecoder();
    ValueDecoder targetDecoder = target.createDecoder();
    int index = 0;
    while (index < count) {
      int sourceStart = index;
      int sourceEnd = index + sourceDecoder.decodeChunk(sourceCodes, index, count);
      byte[] sourceBytes = sourceDecoder.getBytes();
      int[] sourceOffsets = sourceDecoder.getOffsets();
      while (index < sourceEnd) {
        int targetCount = targetDecoder.decodeChunk(targetCodes, index, sourceEnd);
        byte[] targetBytes = targetDecoder.getBytes();
        int[] targetOffsets = targetDecoder.getOffsets();
        for (int i = 0; i < targetCount; i++, index++) {
          int entry = index - sourceStart;
          if ((sourceCodes[index] == ColumnVector.NULL_CODE)
                  != (targetCodes[index] == ColumnVector.NULL_CODE)
              || !Arrays.equals(
                  sourceBytes,
                  sourceOffsets[entry],
                  sourceOffsets[entry + 1],
                  targetBytes,
                  targetOffsets[i],
                  targetOffsets[i + 1])) {
            differing.set(index);
          }
        }
      }
    }
    return differing;
  }
}
