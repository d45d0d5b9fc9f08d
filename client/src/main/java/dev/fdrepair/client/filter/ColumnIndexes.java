package dev.fdrepair.client.filter;

import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.util.List;

/** Validates the column indexes of a request. */
public final class ColumnIndexes {
  /** A read may select a column more than once, but not without bound. */
  private static final int MAX_REPEATED_COLUMNS = 1_000;

  private ColumnIndexes() {}

  public static void checkColumns(Schema schema, List<Integer> columns) {
    RowLimits.checkLimit(
        "the number of columns in the request",
        columns.size(),
        (long) schema.getColumnCount() + MAX_REPEATED_COLUMNS);
    for (int column : columns) {
      if (column < 0 || column >= schema.getColumnCount()) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "expected a column index from 0 to %d, but got %d"
                .formatted(schema.getColumnCount() - 1, column));
      }
    }
  }

  /** Returns one more than the largest index in {@code columns} and {@code filter}. */
  public static int countRequiredColumns(List<Integer> columns, FilterExpression filter) {
    int lastColumn = filter.getColumn();
    for (int column : columns) {
      lastColumn = Math.max(lastColumn, column);
    }
    int columnCount = lastColumn + 1;
    for (FilterExpression operand : filter.getOperandsList()) {
      columnCount = Math.max(columnCount, countRequiredColumns(List.of(), operand));
    }
    return columnCount;
  }
}
