package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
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
  private final int[] rows;
  private final int end;
  private final RowBlock block = new RowBlock();
  private final long[] keyHashes = new long[RowBlock.MAX_ROW_COUNT];
  private final long[] fingerprints = new long[RowBlock.MAX_ROW_COUNT];
  private final long[] cellHashes = new long[RowBlock.MAX_ROW_COUNT];
  private final IntArrayList excludedIndexes = new IntArrayList();
  private final boolean computesFingerprints;
  private final List<long[]> excludedCellHashes;
  private List<ColumnHasher> keyHashers = List.of();
  private List<ColumnHasher> conditionHashers = List.of();
  private List<ColumnHasher> secondKeyHashers = List.of();
  private List<ColumnHasher> valueHashers = List.of();
  private int blockStart;
  private int blockEnd;
  private int batchEnd;

  /** The rows at the indexes {@code [start, end)} of an ascending array. */
  record RowRange(int[] rows, int start, int end) {
    static RowRange ofAll(int[] rows) {
      return new RowRange(rows, 0, rows.length);
    }
  }

  private RowHasher(
      Worker worker, Projection projection, RowRange range, boolean computesFingerprints) {
    this.worker = worker;
    this.projection = projection;
    this.computesFingerprints = computesFingerprints;
    rows = range.rows();
    end = range.end();
    blockEnd = range.start();
    batchEnd = range.start();
    excludedCellHashes = projection.keyColumns().stream().map(this::hashExcludedCells).toList();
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
    if (blockStart == end) {
      return false;
    }
    Snapshot snapshot = worker.table().getSnapshot();
    int batchIndex = snapshot.findBatchIndex(rows[blockStart]);
    if (blockStart == batchEnd) {
      int batchStart = findSource(snapshot.getFirstRow(batchIndex));
      int nextBatchStart = findSource(snapshot.getFirstRow(batchIndex + 1));
      batchEnd = Math.min(end, nextBatchStart);
      openBatch(batchIndex, nextBatchStart - batchStart);
    }
    block.selectRows(rows, blockStart, batchEnd, snapshot.getFirstRow(batchIndex));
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

  /** Returns the first source whose row is at least {@code row}. */
  private int findSource(int row) {
    int index = Arrays.binarySearch(rows, row);
    return index < 0 ? -index - 1 : index;
  }

  /** {@code cellCount} includes the rows of other ranges, which share the cached hashes. */
  private void openBatch(int batchIndex, int cellCount) {
    Function<Integer, ColumnHasher> cellHasher =
        column -> worker.hashCache().openHasher(batchIndex, column, cellCount);
    keyHashers = projection.keyColumns().stream().map(cellHasher).toList();
    conditionHashers =
        projection.conditions().stream().map(Condition::column).map(cellHasher).toList();
    if (computesFingerprints) {
      RowBatch batch = worker.table().getSnapshot().getBatch(batchIndex);
      Function<Integer, ColumnHasher> secondHasher =
          column ->
              ColumnHasher.create(
                  batch.getColumn(column),
                  worker.keySpace().getSecondSeed(column),
                  batchEnd - blockStart);
      secondKeyHashers = projection.keyColumns().stream().map(secondHasher).toList();
      valueHashers = projection.valueColumns().stream().map(cellHasher).toList();
    }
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
