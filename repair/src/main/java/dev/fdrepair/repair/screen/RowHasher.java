package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A cursor that computes the key hashes, and on request the fingerprints, of snapshot rows under
 * one projection, one block of rows and one column at a time. It belongs to one thread.
 */
final class RowHasher {
  /** Replaces the key hash of a row that is in no group. */
  static final long EXCLUDED = -1;

  private static final long NULL_HASH = 0;

  private final Worker worker;
  private final Projection projection;
  private final RowRange range;
  private final boolean computesFingerprints;
  private final RowBlock block;
  private final long[] keyHashes;
  private final long[] fingerprints;
  private final long[] cellHashes;
  private final IntArrayList excludedIndexes = new IntArrayList();
  private final List<long[]> excludedCellHashes;
  private final List<ColumnHasher> keyHashers;
  private final List<ColumnHasher> conditionHashers;
  private final List<ColumnHasher> secondKeyHashers;
  private final List<ColumnHasher> valueHashers;
  private int blockStart;
  private int blockEnd;

  private RowHasher(
      Worker worker, Projection projection, RowRange range, boolean computesFingerprints) {
    this.worker = worker;
    this.projection = projection;
    this.range = range;
    this.computesFingerprints = computesFingerprints;
    int capacity = Math.min(range.getRowCount(), RowBlock.MAX_ROW_COUNT);
    block = new RowBlock(capacity);
    keyHashes = new long[capacity];
    fingerprints = new long[capacity];
    cellHashes = new long[capacity];
    blockEnd = range.start();
    List<Integer> keyColumns = projection.keyColumns();
    excludedCellHashes = keyColumns.stream().map(this::hashExcludedCells).toList();
    keyHashers = openHashers(keyColumns);
    conditionHashers =
        openHashers(projection.conditions().stream().map(Condition::column).toList());
    secondKeyHashers =
        computesFingerprints ? keyColumns.stream().map(this::openSecondHasher).toList() : List.of();
    valueHashers = computesFingerprints ? openHashers(projection.valueColumns()) : List.of();
  }

  static RowHasher forKeys(Worker worker, Projection projection, RowRange range) {
    return new RowHasher(worker, projection, range, false);
  }

  static RowHasher forTuples(Worker worker, Projection projection, RowRange range) {
    return new RowHasher(worker, projection, range, true);
  }

  /** Hashes the next block, or returns false if no row is left. */
  boolean hashNextBlock() {
    blockStart = blockEnd;
    if (blockStart == range.end()) {
      return false;
    }
    int batchFirstRow = worker.table().getSnapshot().getFirstRow(range.batchIndex());
    block.selectRows(range.rows(), blockStart, range.end(), batchFirstRow);
    blockEnd = blockStart + block.getRowCount();
    hashBlock(block.getRowCount());
    return true;
  }

  /** Returns the index, in the range's array, of the block's first row. */
  int getBlockStart() {
    return blockStart;
  }

  int getBlockSize() {
    return blockEnd - blockStart;
  }

  /** Returns the block's key hashes at the start of an array that the next block overwrites. */
  long[] getKeyHashes() {
    return keyHashes;
  }

  /** Returns the block's fingerprints at the start of an array that the next block overwrites. */
  long[] getFingerprints() {
    return fingerprints;
  }

  private List<ColumnHasher> openHashers(List<Integer> columns) {
    return columns.stream().map(column -> worker.hashCache().openHasher(range, column)).toList();
  }

  private ColumnHasher openSecondHasher(int column) {
    RowBatch batch = worker.table().getSnapshot().getBatch(range.batchIndex());
    return ColumnHasher.create(
        batch.getColumn(column), worker.keySpace().getSecondSeed(column), range.getRowCount());
  }

  private void hashBlock(int rowCount) {
    Arrays.fill(keyHashes, 0, rowCount, 0);
    Arrays.fill(fingerprints, 0, rowCount, 0);
    for (int position = 0; position < keyHashers.size(); position++) {
      addKeyCells(position, rowCount);
    }
    for (ColumnHasher hasher : valueHashers) {
      hasher.addHashes(block, fingerprints);
    }
    applyConditions(rowCount);
    if (projection.findsDuplicates()) {
      addToKeyHashes(fingerprints, rowCount);
    }
    finishKeyHashes(rowCount);
  }

  private void addKeyCells(int position, int rowCount) {
    readCellHashes(keyHashers.get(position), rowCount);
    addToKeyHashes(cellHashes, rowCount);
    if (!projection.findsDuplicates()) {
      for (long excludedCellHash : excludedCellHashes.get(position)) {
        excludeRows(rowCount, excludedCellHash, true);
      }
    }
    if (computesFingerprints) {
      secondKeyHashers.get(position).addHashes(block, fingerprints);
    }
  }

  private void addToKeyHashes(long[] addends, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      keyHashes[i] += addends[i];
    }
  }

  private void finishKeyHashes(int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      keyHashes[i] = KeySpace.finishKeyHash(keyHashes[i]);
    }
    while (!excludedIndexes.isEmpty()) {
      keyHashes[excludedIndexes.popInt()] = EXCLUDED;
    }
  }

  private void applyConditions(int rowCount) {
    for (int position = 0; position < conditionHashers.size(); position++) {
      readCellHashes(conditionHashers.get(position), rowCount);
      excludeRows(rowCount, hashCell(projection.conditions().get(position)), false);
    }
  }

  private void readCellHashes(ColumnHasher hasher, int rowCount) {
    Arrays.fill(cellHashes, 0, rowCount, 0);
    hasher.addHashes(block, cellHashes);
  }

  private void excludeRows(int rowCount, long cellHash, boolean excludesEqualCells) {
    for (int i = 0; i < rowCount; i++) {
      if ((cellHashes[i] == cellHash) == excludesEqualCells) {
        excludedIndexes.add(i);
      }
    }
  }

  private long[] hashExcludedCells(int column) {
    LongStream ignoredHashes =
        worker.table().getRuleSet().ignoredValues().stream()
            .filter(ignored -> ignored.column() == column)
            .mapToLong(this::hashCell);
    return LongStream.concat(LongStream.of(NULL_HASH), ignoredHashes).toArray();
  }

  private long hashCell(Condition cell) {
    long seed = worker.keySpace().getCellSeed(cell.column());
    return Hashes.createHasher(seed).hashBytesToLong(cell.value().getBytes());
  }
}
