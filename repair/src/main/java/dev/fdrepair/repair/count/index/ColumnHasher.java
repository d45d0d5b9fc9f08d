package dev.fdrepair.repair.count.index;

import com.google.common.math.IntMath;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * Hashes one column of the current block on first use, so that all groupings share the work. It
 * hashes the batch's whole dictionary, unless that has more entries than the range has rows. It
 * belongs to one thread.
 */
final class ColumnHasher {
  private final CountContext context;
  private final int column;
  private final boolean isKeyColumn;
  private final RowBlock block;

  /** For each row of the block, the index of its hashes. */
  private final int[] indexes;

  private long[] valueHashes = LongArrays.EMPTY_ARRAY;
  private long[] keyHashes = LongArrays.EMPTY_ARRAY;
  private int exceptedIndex;
  private int dictionaryBatchIndex = -1;
  private int loadedVersion = -1;

  ColumnHasher(CountContext context, int column, boolean isKeyColumn, RowBlock block) {
    this.context = context;
    this.column = column;
    this.isKeyColumn = isKeyColumn;
    this.block = block;
    indexes = new int[block.getCapacity()];
  }

  /** Adds the value hashes of {@code count} cells from {@code start} to {@code sums}. */
  void addValueHashes(int start, int count, long[] sums) {
    addHashes(valueHashes, indexes, start, count, sums);
  }

  void addKeyHashes(int start, int count, long[] sums) {
    addHashes(keyHashes, indexes, start, count, sums);
  }

  /** Marks, in {@code rowKeyHashes}, the rows whose cell is excepted or fails {@code predicate}. */
  void excludeRows(ColumnPredicate predicate, int start, int count, long[] rowKeyHashes) {
    if (!context.exceptions().getRows(column).isEmpty()) {
      excludeIndex(indexes, start, count, exceptedIndex, rowKeyHashes);
    }
    if (!predicate.matchesCell(null)) {
      excludeIndex(indexes, start, count, ColumnVector.NULL_CODE, rowKeyHashes);
    }
    boolean excludesListedHashes = predicate.operator() == ColumnPredicate.Operator.NOT_IN;
    if (!excludesListedHashes || !predicate.values().isEmpty()) {
      LongSet listedHashes = hashListedValues(predicate);
      for (int i = 0; i < count; i++) {
        if (listedHashes.contains(valueHashes[indexes[start + i]]) == excludesListedHashes) {
          rowKeyHashes[i] = RowHasher.EXCLUDED;
        }
      }
    }
  }

  private LongSet hashListedValues(ColumnPredicate predicate) {
    var hashes = new LongOpenHashSet();
    if (predicate.matchesCell(null)) {
      hashes.add(CellHasher.NULL_HASH);
    }
    for (Value value : predicate.values()) {
      hashes.add(
          context.hasher().getValueHasher(column).hashCell(value.getBytes(), 0, value.getLength()));
    }
    return hashes;
  }

  /** Reads the current block, unless it has been read. */
  void loadBlock() {
    if (loadedVersion == block.getVersion()) {
      return;
    }
    loadedVersion = block.getVersion();
    ColumnVector vector = block.getBatch().getColumn(column);
    if (dictionaryBatchIndex != block.getBatchIndex()
        && vector.getDictionarySize() <= block.getRangeSize() + 1) {
      hashDictionary(vector);
    }
    block.readCodes(vector, indexes);
    if (dictionaryBatchIndex != block.getBatchIndex()) {
      hashCells(vector);
    }
    BitSet exceptedRows = context.exceptions().getRows(column);
    for (int i = 0; !exceptedRows.isEmpty() && i < block.getSize(); i++) {
      if (exceptedRows.get(block.getRow(i))) {
        indexes[i] = exceptedIndex;
      }
    }
  }

  private void hashDictionary(ColumnVector vector) {
    int entryCount = vector.getDictionarySize();
    reserveHashes(entryCount);
    ValueDecoder decoder = vector.createDecoder();
    for (int firstCode = 0; firstCode < entryCount; firstCode += indexes.length) {
      int codeCount = Math.min(indexes.length, entryCount - firstCode);
      fillSequence(indexes, codeCount, firstCode);
      hashEntries(decoder, codeCount, firstCode);
    }
    valueHashes[ColumnVector.NULL_CODE] = CellHasher.NULL_HASH;
    keyHashes[ColumnVector.NULL_CODE] = CellHasher.NULL_HASH;
    dictionaryBatchIndex = block.getBatchIndex();
  }

  /** Hashes the code of each row, and then replaces it by the index of its hashes. */
  private void hashCells(ColumnVector vector) {
    reserveHashes(indexes.length + 1);
    hashEntries(vector.createDecoder(), block.getSize(), 1);
    numberCells(indexes, block.getSize());
    dictionaryBatchIndex = -1;
  }

  private void reserveHashes(int count) {
    exceptedIndex = count;
    // With a length that is a power of two, a mask replaces the bounds check.
    int length = IntMath.ceilingPowerOfTwo(count + 1);
    valueHashes = LongArrays.ensureCapacity(valueHashes, length, 0);
    keyHashes = LongArrays.ensureCapacity(keyHashes, isKeyColumn ? length : 1, 0);
    valueHashes[exceptedIndex] = context.hasher().hashExceptedCell(column);
    if (isKeyColumn) {
      keyHashes[exceptedIndex] = CellHasher.NULL_HASH;
    }
  }

  /**
   * Stores the hashes of the first {@code codeCount} codes in {@code indexes} at {@code target}.
   */
  private void hashEntries(ValueDecoder decoder, int codeCount, int target) {
    CellHasher valueHasher = context.hasher().getValueHasher(column);
    CellHasher keyHasher = context.hasher().getKeyHasher(column);
    for (int start = 0; start < codeCount; ) {
      int count = decoder.decodeChunk(indexes, start, codeCount);
      valueHasher.hashCells(
          decoder.getBytes(), decoder.getOffsets(), count, valueHashes, target + start);
      if (isKeyColumn) {
        keyHasher.hashCells(
            decoder.getBytes(), decoder.getOffsets(), count, keyHashes, target + start);
      }
      start += count;
    }
  }

  private static void addHashes(long[] hashes, int[] indexes, int start, int count, long[] sums) {
    int mask = hashes.length - 1;
    for (int i = 0; i < count; i++) {
      sums[i] += hashes[indexes[start + i] & mask];
    }
  }

  private static void excludeIndex(
      int[] indexes, int start, int count, int excludedIndex, long[] keyHashes) {
    for (int i = 0; i < count; i++) {
      if (indexes[start + i] == excludedIndex) {
        keyHashes[i] = RowHasher.EXCLUDED;
      }
    }
  }

  private static void fillSequence(int[] codes, int count, int firstCode) {
    for (int i = 0; i < count; i++) {
      codes[i] = firstCode + i;
    }
  }

  private static void numberCells(int[] codes, int count) {
    for (int i = 0; i < count; i++) {
      codes[i] = Integer.signum(codes[i]) * (i + 1);
    }
  }
}
