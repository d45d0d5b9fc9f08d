package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;
import org.jspecify.annotations.Nullable;

/** A reusable selection of rows of one batch, small enough for the CPU cache. */
final class RowBlock {
  static final int MAX_ROW_COUNT = 4_096;

  private final int[] batchRows;
  private final int[] codes;
  private int firstSource;
  private int rowCount;
  private @Nullable ColumnVector lastReadColumn;

  RowBlock(int capacity) {
    batchRows = new int[capacity];
    codes = new int[capacity];
  }

  /**
   * Selects as many of the ascending {@code rows[start..end)} as fit.
   *
   * @param batchFirstRow the row index of the first row of the batch that contains them all
   */
  void selectRows(int[] rows, int start, int end, int batchFirstRow) {
    lastReadColumn = null;
    firstSource = start;
    rowCount = Math.min(end - start, codes.length);
    for (int i = 0; i < rowCount; i++) {
      batchRows[i] = rows[start + i] - batchFirstRow;
    }
  }

  int getFirstSource() {
    return firstSource;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the selected rows' codes at the start of an array that the next call overwrites. */
  int[] readCodes(ColumnVector column) {
    if (!column.equals(lastReadColumn)) {
      lastReadColumn = column;
      if (batchRows[rowCount - 1] - batchRows[0] < rowCount) {
        column.readCodes(batchRows[0], rowCount, codes);
      } else {
        column.gatherCodes(batchRows, rowCount, codes);
      }
    }
    return codes;
  }
}
