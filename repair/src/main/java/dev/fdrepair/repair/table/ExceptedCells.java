package dev.fdrepair.repair.table;

import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * The snapshot cells that have an exception mark. In a key or {@code where} column such a cell puts
 * its row in no group, and in a value column it is not counted. Immutable.
 */
public final class ExceptedCells {
  private static final BitSet NO_ROWS = new BitSet();

  public static final ExceptedCells NONE = new ExceptedCells();

  private final BitSet rows = new BitSet();
  private final Int2ObjectMap<BitSet> rowsByColumn = new Int2ObjectOpenHashMap<>();

  private ExceptedCells() {}

  static ExceptedCells findCells(Snapshot snapshot) {
    var cells = new ExceptedCells();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      int firstRow = snapshot.getFirstRow(batchIndex);
      batch.findRowsWithHistory(RowHistory.Feature.EXCEPTION).stream()
          .forEach(row -> cells.addRow(firstRow + row, batch.getHistory(row)));
    }
    return cells;
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  public boolean hasExceptedCell(int row) {
    return rows.get(row);
  }

  public boolean isExcepted(int row, int column) {
    return rows.get(row) && getRows(column).get(row);
  }

  /** Returns the rows whose cell in {@code column} is excepted. The caller must not modify them. */
  public BitSet getRows(int column) {
    return rowsByColumn.getOrDefault(column, NO_ROWS);
  }

  /** Returns a new set of the rows of one batch whose cell in {@code column} is excepted. */
  public BitSet findBatchRows(Snapshot snapshot, int batchIndex, int column) {
    return getRows(column)
        .get(snapshot.getFirstRow(batchIndex), snapshot.getFirstRow(batchIndex + 1));
  }

  /**
   * Returns the rows of a batch whose base segment does not show how they count in {@code columns},
   * because they are deleted or have an overlaid or excepted cell there.
   */
  public BitSet findRowsThatDifferFromBase(Snapshot snapshot, int batchIndex, BitSet columns) {
    RowBatch batch = snapshot.getBatch(batchIndex);
    var batchRows = new BitSet();
    batchRows.or(batch.getDeletedRows());
    columns.stream()
        .forEach(column -> {
          batchRows.or(batch.getOverlaidRows(column));
          batchRows.or(findBatchRows(snapshot, batchIndex, column));
        });
    return batchRows;
  }

  private void addRow(int row, RowHistory history) {
    rows.set(row);
    history
        .cellsByColumn()
        .forEach((column, cell) -> {
          if (cell.exception() != null) {
            rowsByColumn.computeIfAbsent(column.intValue(), _ -> new BitSet()).set(row);
          }
        });
  }
}
