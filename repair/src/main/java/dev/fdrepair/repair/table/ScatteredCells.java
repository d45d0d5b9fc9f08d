package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads the current values of many rows in one column together, so that cache misses overlap. */
public final class ScatteredCells {
  private ScatteredCells() {}

  /** Returns the current cells of {@code rows} in {@code column}, in the same order. */
  public static @Nullable Value[] readValues(WorkingTable table, int[] rows, int column) {
    @Nullable Value[] values = new Value[rows.length];
    RowOrder order = RowOrder.sortRows(rows);
    var columns = new BitSet();
    columns.set(column);
    var cursor = new RowCursor(table.getSnapshot(), columns, order.rows());
    RowCells snapshotCells = cursor::getValue;
    while (cursor.advanceRow()) {
      values[order.originalIndexes()[cursor.getIndex()]] =
          table.applyPatch(cursor.getRow(), snapshotCells).getValue(column);
    }
    return values;
  }
}
