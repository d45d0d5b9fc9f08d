package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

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
  private final long[] keyHashes = new long[RowBlock.MAX_ROW_SPAN];
  private final long[] fingerprints = new long[RowBlock.MAX_ROW_SPAN];
  private final long[] cellHashes = new long[RowBlock.MAX_ROW_SPAN];
  private final IntArrayList excludedIndexes = new IntArrayList();
  private final List<Integer> fingerprintColumns;
  private final List<long[]> excludedCellHashes;
  private final List<ColumnHasher> keyHashers = new ArrayList<>();
  private final List<ColumnHasher> conditionHashers = new ArrayList<>();
  private final List<ColumnHasher> fingerprintHashers = new ArrayList<>();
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
      Worker worker, Projection projection, RowRange range, List<Integer> fingerprintColumns) {
    this.worker = worker;
    this.projection = projection;
    this.fingerprintColumns = fingerprintColumns;
    rows = range.rows();
    end = range.end();
    blockEnd = range.start();
    batchEnd = range.start();
    excludedCellHashes = projection.keyColumns().stream().map(this::hashExcludedCells).toList();
  }

  static RowHasher forKeys(Worker worker, Projection projection, RowRange range) {
    return new RowHasher(worker, projection, range, List.of());
  }

  static RowHasher forTuples(Worker worker, Projection projection, RowRange range) {
    var columns =
        Stream.concat(projection.keyColumns().stream(), projection.valueColumns().stream());
    return new RowHasher(worker, projection, range, columns.distinct().toList());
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
      batchEnd =
          RowBlock.findFirstAtLeast(rows, blockStart, end, snapshot.getFirstRow(batchIndex + 1));
      openBatch(snapshot.getBatch(batchIndex));
    }
    block.selectRows(rows, blockStart, batchEnd, snapshot.getFirstRow(batchIndex));
    blockEnd = blockStart + block.getRowCount();
    if (!fingerprintHashers.isEmpty()) {
      computeFingerprints(block.getRowCount());
    }
    computeKeyHashes(block.getRowCount());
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

  private void openBatch(RowBatch batch) {
    KeySpace keySpace = worker.keySpace();
    int cellCount = batchEnd - blockStart;
    keyHashers.clear();
    conditionHashers.clear();
    fingerprintHashers.clear();
    for (int column : projection.keyColumns()) {
      long seed = keySpace.getKeySeed(column);
      keyHashers.add(new ColumnHasher(batch.getColumn(column), seed, cellCount));
    }
    for (Condition condition : projection.conditions()) {
      long seed = keySpace.getKeySeed(condition.column());
      conditionHashers.add(new ColumnHasher(batch.getColumn(condition.column()), seed, cellCount));
    }
    for (int column : fingerprintColumns) {
      long seed = keySpace.getFingerprintSeed(column);
      fingerprintHashers.add(new ColumnHasher(batch.getColumn(column), seed, cellCount));
    }
  }

  private void computeFingerprints(int rowCount) {
    Arrays.fill(fingerprints, 0, rowCount, 0);
    for (ColumnHasher hasher : fingerprintHashers) {
      hasher.addHashes(block, fingerprints);
    }
  }

  private void computeKeyHashes(int rowCount) {
    if (projection.findsDuplicates()) {
      System.arraycopy(fingerprints, 0, keyHashes, 0, rowCount);
      keyHashers.forEach(hasher -> hasher.addHashes(block, keyHashes));
    } else {
      Arrays.fill(keyHashes, 0, rowCount, 0);
      addKeyCells(rowCount);
      applyConditions(rowCount);
    }
    for (int i = 0; i < rowCount; i++) {
      keyHashes[i] = KeySpace.finishKeyHash(keyHashes[i]);
    }
    while (!excludedIndexes.isEmpty()) {
      keyHashes[excludedIndexes.popInt()] = EXCLUDED;
    }
  }

  private void addKeyCells(int rowCount) {
    for (int position = 0; position < keyHashers.size(); position++) {
      readCellHashes(keyHashers.get(position), rowCount);
      for (long excludedCellHash : excludedCellHashes.get(position)) {
        excludeRows(rowCount, excludedCellHash, true);
      }
      for (int i = 0; i < rowCount; i++) {
        keyHashes[i] += cellHashes[i];
      }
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
    long seed = worker.keySpace().getKeySeed(cell.column());
    return Hashes.createHasher(seed).hashBytesToLong(cell.value().getBytes());
  }
}
