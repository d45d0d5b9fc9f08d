package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the current values of many scattered cells, a column at a time, so that their cache misses
 * overlap. It belongs to one thread.
 */
public final class CellBatch {
  private record Request(int row, Consumer<@Nullable Value> receiver) {}

  private final WorkingTable table;
  private final Int2ObjectMap<List<Request>> requestsByColumn = new Int2ObjectOpenHashMap<>();

  public CellBatch(WorkingTable table) {
    this.table = table;
  }

  /** Returns the current cells of {@code rows} in {@code column}, in the same order. */
  public static @Nullable Value[] readValues(WorkingTable table, int[] rows, int column) {
    @Nullable Value[] values = new Value[rows.length];
    RowOrder order = RowOrder.sortRows(rows);
    visitValues(
        table,
        order.rows(),
        column,
        (value, index) -> values[order.originalIndexes()[index]] = value);
    return values;
  }

  /**
   * Passes the current cell of each of the ascending {@code rows}, with its index, to {@code
   * visitor}.
   */
  public static void visitValues(
      WorkingTable table, int[] rows, int column, ObjIntConsumer<@Nullable Value> visitor) {
    var columns = new BitSet();
    columns.set(column);
    var cursor = new RowCursor(table.getSnapshot(), columns, rows);
    RowCells snapshotCells = cursor::getValue;
    while (cursor.advanceRow()) {
      visitor.accept(
          table.applyPatch(cursor.getRow(), snapshotCells).getValue(column), cursor.getIndex());
    }
  }

  /** Queues a cell, whose value {@link #readCells} passes to {@code receiver}. */
  public void addCell(int row, int column, Consumer<@Nullable Value> receiver) {
    requestsByColumn
        .computeIfAbsent(column, _ -> new ArrayList<>())
        .add(new Request(row, receiver));
  }

  /** Reads and removes the queued cells, in no specified order. */
  public void readCells() {
    requestsByColumn.forEach(this::readColumn);
    requestsByColumn.clear();
  }

  private void readColumn(int column, List<Request> requests) {
    int[] rows = new int[requests.size()];
    Arrays.setAll(rows, index -> requests.get(index).row());
    @Nullable Value[] values = readValues(table, rows, column);
    for (int index = 0; index < values.length; index++) {
      requests.get(index).receiver().accept(values[index]);
    }
  }
}
