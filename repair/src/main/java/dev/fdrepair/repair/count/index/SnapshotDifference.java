package dev.fdrepair.repair.count.index;

import static dev.fdrepair.core.table.RowSets.mergeRows;
import static dev.fdrepair.core.table.RowSets.subtractRows;

import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.CellCursor;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.RowMapping;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The cells in which one worker's snapshot differs from the one that it has indexed. It compares
 * values and exception marks, not write histories, so the cause of a change does not matter.
 * Immutable.
 */
final class SnapshotDifference {
  private final CountContext oldContext;
  private final CountContext newContext;
  private final RowMapping mapping;
  private final int[] deletedRows;
  private final int[] insertedRows;
  private final BitSet comparedColumns = new BitSet();

  /** For each column, the old rows whose new row has another cell, ascending. */
  private final List<int[]> changedRowsByColumn;

  /** For each column, the {@link DifferenceCheck#computeHashDifference} that no change explains. */
  private final long[] residuals;

  /**
   * Compares the columns on which the counts of {@code groupings} depend, and puts the changed
   * cells into the cell cache of {@code newContext}.
   */
  SnapshotDifference(
      CountContext oldContext,
      CountContext newContext,
      RowMapping mapping,
      Collection<Grouping> groupings) {
    this.oldContext = oldContext;
    this.newContext = newContext;
    this.mapping = mapping;
    deletedRows = mapping.listDeletedRows();
    insertedRows = mapping.listInsertedRows();
    int[] movedRows = mapping.listMovedRows();
    groupings.forEach(grouping -> comparedColumns.or(listInputColumns(grouping)));
    var check = new DifferenceCheck(oldContext, newContext, mapping, deletedRows, insertedRows);
    residuals = new long[comparedColumns.length()];
    changedRowsByColumn =
        newContext
            .scheduler()
            .mapInParallel(
                IntStream.range(0, comparedColumns.length()).boxed().toList(),
                column -> {
                  if (!comparesColumn(column)) {
                    return IntArrays.EMPTY_ARRAY;
                  }
                  int[] rows = compareColumn(column, movedRows);
                  // The compared cells are still in the CPU cache.
                  residuals[column] = check.computeHashDifference(column);
                  return rows;
                });
    newContext.cellCache().addRows(listChangedRows());
    newContext
        .scheduler()
        .runInParallel(residuals.length, column -> residuals[column] -= hashChanges(column));
  }

  /** Whether the changes explain the {@linkplain DifferenceCheck checksum} of every column. */
  boolean isComplete() {
    return Arrays.stream(residuals).allMatch(residual -> residual == 0);
  }

  boolean comparesColumn(int column) {
    return comparedColumns.get(column);
  }

  /** Returns an upper bound on the tuples that {@link #findChanges} removes and adds. */
  long estimateChangeCount(Grouping grouping) {
    long changedCellCount =
        listInputColumns(grouping).stream()
            .mapToLong(column -> changedRowsByColumn.get(column).length)
            .sum();
    return deletedRows.length + insertedRows.length + 2 * changedCellCount;
  }

  RowChanges findChanges(Grouping grouping) {
    return findChanges(listInputColumns(grouping));
  }

  RowChanges findChanges(BitSet columns) {
    int[] oldRows = listChangedOldRows(columns);
    return new RowChanges(this, mergeRows(oldRows, deletedRows), listAddedRows(oldRows));
  }

  /** Returns the old rows whose new row differs in one of {@code columns}, ascending. */
  int[] listChangedOldRows(BitSet columns) {
    int[] oldRows = IntArrays.EMPTY_ARRAY;
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      oldRows = mergeRows(oldRows, changedRowsByColumn.get(column));
    }
    return oldRows;
  }

  /**
   * Like {@link #listChangedOldRows(BitSet)}, without the rows that differ in {@code
   * excludedColumns}.
   */
  int[] listChangedOldRows(BitSet columns, BitSet excludedColumns) {
    return subtractRows(listChangedOldRows(columns), listChangedOldRows(excludedColumns));
  }

  CountContext getOldContext() {
    return oldContext;
  }

  CountContext getNewContext() {
    return newContext;
  }

  /** See {@link RowMapping#findNewRow}. */
  int findNewRow(int oldRow) {
    return mapping.findNewRow(oldRow);
  }

  /** Returns the new rows that are inserted or differ in a compared column, ascending. */
  private int[] listChangedRows() {
    var oldRows = new BitSet(oldContext.getSnapshot().getRowLimit());
    changedRowsByColumn.forEach(rows -> Arrays.stream(rows).forEach(oldRows::set));
    return listAddedRows(oldRows.stream().toArray());
  }

  /** Returns a cursor over the ascending {@code oldRows}. */
  TupleCursor openOldCursor(Grouping grouping, int[] oldRows) {
    return new TupleCursor(
        oldContext.table(),
        oldContext.exceptions(),
        grouping,
        oldRows,
        openOldCells(grouping.listColumns(), oldRows));
  }

  private CellCursor openOldCells(BitSet columns, int[] oldRows) {
    return newContext
        .cellCache()
        .openOldCursor(columns, oldContext.getSnapshot(), oldRows, mapping.findNewRows(oldRows));
  }

  /** Returns what the reported changes add to the sum of the hashes of {@code column}. */
  private long hashChanges(int column) {
    int[] oldRows = changedRowsByColumn.get(column);
    int[] newRows = listNewRows(oldRows);
    var columns = new BitSet();
    columns.set(column);
    return DifferenceCheck.sumHashes(
            newContext, column, newRows, newContext.cellCache().openCursor(columns, newRows))
        - DifferenceCheck.sumHashes(oldContext, column, oldRows, openOldCells(columns, oldRows));
  }

  private int[] listAddedRows(int[] changedOldRows) {
    return mergeRows(listNewRows(changedOldRows), insertedRows);
  }

  /** Returns the new rows of {@code oldRows}, ascending. */
  private int[] listNewRows(int[] oldRows) {
    int[] newRows = mapping.findNewRows(oldRows);
    Arrays.sort(newRows);
    return newRows;
  }

  private static BitSet listInputColumns(Grouping grouping) {
    BitSet columns = grouping.listColumns();
    grouping.getTrusts().forEach(trust -> columns.set(trust.condition().column()));
    return columns;
  }

  private int[] compareColumn(int column, int[] movedRows) {
    var changedRows = new IntArrayList();
    for (int i = 0; i < oldContext.getSnapshot().getBatchCount(); i++) {
      if (mapping.findNewBatchIndex(i) != RowMapping.NO_BATCH) {
        compareCells(column, listDifferingRows(i, column), changedRows);
      }
    }
    var changedMovedRows = new IntArrayList();
    compareCells(column, movedRows, changedMovedRows);
    return mergeRows(changedRows.toIntArray(), changedMovedRows.toIntArray());
  }

  /** Returns the rows that are live in both versions of a batch, and may differ between them. */
  private int[] listDifferingRows(int oldBatchIndex, int column) {
    int newBatchIndex = mapping.findNewBatchIndex(oldBatchIndex);
    RowBatch oldBatch = oldContext.getSnapshot().getBatch(oldBatchIndex);
    RowBatch newBatch = newContext.getSnapshot().getBatch(newBatchIndex);
    int[] rows = newBatch.findDifferingRows(oldBatch, column);
    rows = mergeRows(rows, listExceptedRows(oldContext, oldBatchIndex, column));
    rows = mergeRows(rows, listExceptedRows(newContext, newBatchIndex, column));
    BitSet oldDeletedRows = oldBatch.getDeletedRows();
    BitSet newDeletedRows = newBatch.getDeletedRows();
    int firstRow = oldContext.getSnapshot().getFirstRow(oldBatchIndex);
    var snapshotRows = new IntArrayList(rows.length);
    for (int row : rows) {
      if (!oldDeletedRows.get(row) && !newDeletedRows.get(row)) {
        snapshotRows.add(firstRow + row);
      }
    }
    return snapshotRows.toIntArray();
  }

  private static int[] listExceptedRows(CountContext context, int batchIndex, int column) {
    return context.exceptions().findBatchRows(context.getSnapshot(), batchIndex, column).stream()
        .toArray();
  }

  /** A cursor needs ascending rows, so this compares each ascending run of the new rows. */
  private void compareCells(int column, int[] oldRows, IntList changedRows) {
    int[] newRows = mapping.findNewRows(oldRows);
    int start = 0;
    for (int end = 1; end <= newRows.length; end++) {
      if (end == newRows.length || newRows[end] < newRows[end - 1]) {
        compareRun(
            column,
            Arrays.copyOfRange(oldRows, start, end),
            Arrays.copyOfRange(newRows, start, end),
            changedRows);
        start = end;
      }
    }
  }

  private void compareRun(int column, int[] oldRows, int[] newRows, IntList changedRows) {
    var columns = new BitSet();
    columns.set(column);
    var oldCells = new RowCursor(oldContext.getSnapshot(), columns, oldRows);
    var newCells = new RowCursor(newContext.getSnapshot(), columns, newRows);
    while (oldCells.advanceRow() && newCells.advanceRow()) {
      if (!oldCells.getEncodedValue(column).hasSameBytes(newCells.getEncodedValue(column))
          || oldContext.exceptions().isExcepted(oldCells.getRow(), column)
              != newContext.exceptions().isExcepted(newCells.getRow(), column)) {
        changedRows.add(oldCells.getRow());
        newContext
            .cellCache()
            .addChange(
                column,
                newCells.getRow(),
                oldCells.getEncodedValue(column),
                newCells.getEncodedValue(column));
      }
    }
  }
}
