package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.codec.CellCursor;
import dev.fdrepair.repair.table.RowMapping;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Tests that a {@link SnapshotDifference} misses no change. The sum of a column's cell hashes over
 * the live rows differs between the two snapshots by an amount that follows from the storage's
 * deltas and deleted rows, without pairing or comparing any rows. The reported changes must explain
 * that amount. Missed changes cancel only if together they leave the column's values the same
 * multiset. Immutable.
 */
final class DifferenceCheck {
  private final CountContext oldContext;
  private final CountContext newContext;
  private final List<SharedBatch> sharedBatches = new ArrayList<>();

  // The rows that are live under their number in only one snapshot, but not reported as deleted or
  // inserted. The difference claims that the old ones have moved to the new ones.
  private final int[] movedOldRows;
  private final int[] movedNewRows;

  /** Two versions of one base, and the rows that either has deleted. */
  private record SharedBatch(int oldIndex, int newIndex, BitSet deletedRows) {
    long countExceptions(CountContext context, int batchIndex, int column) {
      BitSet rows = context.exceptions().findBatchRows(context.getSnapshot(), batchIndex, column);
      rows.andNot(deletedRows);
      return rows.cardinality();
    }
  }

  DifferenceCheck(
      CountContext oldContext,
      CountContext newContext,
      RowMapping mapping,
      int[] deletedRows,
      int[] insertedRows) {
    this.oldContext = oldContext;
    this.newContext = newContext;
    Snapshot oldSnapshot = oldContext.getSnapshot();
    Snapshot newSnapshot = newContext.getSnapshot();
    BitSet oldRows = findLiveRows(oldSnapshot);
    BitSet newRows = findLiveRows(newSnapshot);
    for (int oldIndex = 0; oldIndex < oldSnapshot.getBatchCount(); oldIndex++) {
      int newIndex = mapping.findNewBatchIndex(oldIndex);
      if (newIndex != RowMapping.NO_BATCH) {
        var rows = (BitSet) oldSnapshot.getBatch(oldIndex).getDeletedRows().clone();
        rows.or(newSnapshot.getBatch(newIndex).getDeletedRows());
        sharedBatches.add(new SharedBatch(oldIndex, newIndex, rows));
        retainRows(oldRows, oldSnapshot, oldIndex, rows);
        retainRows(newRows, newSnapshot, newIndex, rows);
      }
    }
    // A wrongly reported row is included, so that its hashes remain in the residual.
    Arrays.stream(deletedRows).forEach(oldRows::flip);
    Arrays.stream(insertedRows).forEach(newRows::flip);
    movedOldRows = oldRows.stream().toArray();
    movedNewRows = newRows.stream().toArray();
  }

  /**
   * Returns what the cells of {@code column} with another value or exception mark must add to the
   * {@linkplain #sumHashes sum of its hashes}.
   */
  long computeHashDifference(int column) {
    CellHasher hasher = newContext.hasher().getValueHasher(column);
    long difference = 0;
    for (SharedBatch batch : sharedBatches) {
      RowBatch oldBatch = oldContext.getSnapshot().getBatch(batch.oldIndex);
      RowBatch newBatch = newContext.getSnapshot().getBatch(batch.newIndex);
      difference += newBatch.computeHashDifference(oldBatch, column, hasher);
      difference +=
          (batch.countExceptions(newContext, batch.newIndex, column)
                  - batch.countExceptions(oldContext, batch.oldIndex, column))
              * newContext.hasher().hashExceptedCell(column);
      if (!batch.deletedRows.isEmpty()) {
        BitSet overlaidRows = newBatch.getOverlaidRows(column);
        overlaidRows.or(oldBatch.getOverlaidRows(column));
        overlaidRows.and(batch.deletedRows);
        int[] rows = overlaidRows.stream().toArray();
        difference -=
            hasher.sumHashes(newBatch.getColumn(column), rows)
                - hasher.sumHashes(oldBatch.getColumn(column), rows);
      }
    }
    return difference
        + sumStoredHashes(newContext, column, movedNewRows)
        - sumStoredHashes(oldContext, column, movedOldRows);
  }

  /**
   * Adds up the hashes of {@code column} in the ascending {@code rows}, which {@code cells} reads.
   * An exception mark counts as a hash of its own.
   */
  static long sumHashes(CountContext context, int column, int[] rows, CellCursor cells) {
    CellHasher hasher = context.hasher().getValueHasher(column);
    long sum = hashExceptions(context, column, rows);
    while (cells.advanceRow()) {
      sum += cells.hashValue(column, hasher);
    }
    return sum;
  }

  private static long hashExceptions(CountContext context, int column, int[] rows) {
    BitSet exceptedRows = context.exceptions().getRows(column);
    return exceptedRows.isEmpty()
        ? 0
        : Arrays.stream(rows).filter(exceptedRows::get).count()
            * context.hasher().hashExceptedCell(column);
  }

  private static BitSet findLiveRows(Snapshot snapshot) {
    var rows = new BitSet(snapshot.getRowLimit());
    for (int i = 0; i < snapshot.getBatchCount(); i++) {
      BitSet deletedRows = snapshot.getBatch(i).getDeletedRows();
      rows.set(snapshot.getFirstRow(i), snapshot.getFirstRow(i + 1));
      clearRuns(rows, snapshot.getFirstRow(i), deletedRows);
    }
    return rows;
  }

  /** Removes from {@code rows} those of one batch that are not among {@code batchRows}. */
  private static void retainRows(BitSet rows, Snapshot snapshot, int batchIndex, BitSet batchRows) {
    var otherRows = (BitSet) batchRows.clone();
    otherRows.flip(0, snapshot.getBatch(batchIndex).getRowCount());
    clearRuns(rows, snapshot.getFirstRow(batchIndex), otherRows);
  }

  private static void clearRuns(BitSet rows, int firstRow, BitSet batchRows) {
    for (int start = batchRows.nextSetBit(0); start >= 0; ) {
      int end = batchRows.nextClearBit(start);
      rows.clear(firstRow + start, firstRow + end);
      start = batchRows.nextSetBit(end);
    }
  }

  /** Like {@link #sumHashes}, for the cells in storage. */
  private static long sumStoredHashes(CountContext context, int column, int[] rows) {
    Snapshot snapshot = context.getSnapshot();
    CellHasher hasher = context.hasher().getValueHasher(column);
    long sum = hashExceptions(context, column, rows);
    for (int start = 0; start < rows.length; ) {
      int batchIndex = snapshot.findBatchIndex(rows[start]);
      int firstRow = snapshot.getFirstRow(batchIndex);
      var batchRows = new IntArrayList();
      for (; start < rows.length && rows[start] < snapshot.getFirstRow(batchIndex + 1); start++) {
        batchRows.add(rows[start] - firstRow);
      }
      sum +=
          hasher.sumHashes(snapshot.getBatch(batchIndex).getColumn(column), batchRows.toIntArray());
    }
    return sum;
  }
}
