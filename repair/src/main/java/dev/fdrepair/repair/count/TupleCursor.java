package dev.fdrepair.repair.count;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * Iterates over ascending local rows, and encodes their keys and values under one grouping, in any
 * version of the table. It belongs to one thread.
 */
final class TupleCursor {
  private final WorkingTable table;
  private final ChangeLog changes;
  private final RowCursor cursor;
  private final List<ColumnPredicate> conditions;
  private final int[] keyColumns;
  private final int[] valueColumns;
  private final boolean hasIgnoredValues;
  private final MessageWriter tuple = new MessageWriter();
  private int keyLength;

  TupleCursor(GroupingContext context, int[] rows) {
    table = context.getWorker().table();
    changes = table.getChangeLog();
    cursor = new RowCursor(table.getSnapshot(), context.getProjection().getColumns(), rows);
    conditions = context.getGrouping().getConditions();
    keyColumns = Ints.toArray(context.getGrouping().getKeyColumns());
    valueColumns = Ints.toArray(context.getValueColumns());
    hasIgnoredValues = !table.getRuleSet().ignoredValues().isEmpty();
  }

  /** Returns false if no row is left. */
  boolean advanceRow() {
    return cursor.advanceRow();
  }

  /** Returns the index of the current row in the constructor's array. */
  int getIndex() {
    return cursor.getIndex();
  }

  int getRow() {
    return cursor.getRow();
  }

  /**
   * Encodes the current row, or returns false if it is in no group.
   *
   * @param rowChange the last of the row's changes to apply, or {@link ChangeLog#NO_CHANGE}
   */
  boolean encodeTuple(int rowChange) {
    if (!satisfiesConditions(rowChange)) {
      return false;
    }
    tuple.clear();
    appendCells(keyColumns, rowChange);
    keyLength = tuple.getSize();
    appendCells(valueColumns, rowChange);
    return isKeyValid();
  }

  /** Returns a view that is valid until the next tuple is encoded. */
  ByteSlice getKey() {
    return tuple.getSlice(0, keyLength);
  }

  /** Returns a view that is valid until the next tuple is encoded. */
  ByteSlice getValues() {
    return tuple.getSlice(keyLength, tuple.getSize());
  }

  private boolean satisfiesConditions(int rowChange) {
    for (int i = 0; i < conditions.size(); i++) {
      int column = conditions.get(i).column();
      int change = changes.findCellChange(rowChange, column);
      Value value =
          change == ChangeLog.NO_CHANGE ? cursor.getValue(column) : changes.getValue(change);
      if (!conditions.get(i).matchesCell(value)) {
        return false;
      }
    }
    return true;
  }

  private void appendCells(int[] columns, int rowChange) {
    for (int column : columns) {
      int change = changes.findCellChange(rowChange, column);
      if (change == ChangeLog.NO_CHANGE) {
        cursor.writeValue(column, tuple);
      } else {
        changes.writeValue(change, tuple);
      }
    }
  }

  /** Whether no key cell is NULL or ignored. */
  private boolean isKeyValid() {
    MessageReader reader = getKey().openReader();
    for (int column : keyColumns) {
      if (reader.isNextValueNull()) {
        return false;
      }
      ByteSlice cell = reader.readValueBytes();
      if (hasIgnoredValues && table.isIgnored(column, Value.wrap(cell.toByteArray()))) {
        return false;
      }
    }
    return true;
  }
}
