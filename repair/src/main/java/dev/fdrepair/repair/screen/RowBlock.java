package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;
import java.util.Arrays;

/** A reusable selection of nearby rows of one batch, small enough for the CPU cache. */
final class RowBlock {
  static final int MAX_ROW_SPAN = 8_192;

  /** Reading one code by index costs about as much as reading this many in a range. */
  private static final int MAX_SPAN_PER_ROW = 8;

  private final int[] rowOffsets = new int[MAX_ROW_SPAN];
  private final int[] codes = new int[MAX_ROW_SPAN];
  private int firstBatchRow;
  private int rowSpan;
  private int rowCount;

  /**
   * Selects as many of {@code rows[start..end)} as fit.
   *
   * @param batchFirstRow the row index of the first row of the batch that contains them all
   */
  void selectRows(int[] rows, int start, int end, int batchFirstRow) {
    int firstRow = rows[start];
    int searchEnd = start + Math.min(end - start, MAX_ROW_SPAN);
    int rowLimit = (int) Math.min(Integer.MAX_VALUE, (long) firstRow + MAX_ROW_SPAN);
    rowCount = findFirstAtLeast(rows, start, searchEnd, rowLimit) - start;
    firstBatchRow = firstRow - batchFirstRow;
    rowSpan = rows[start + rowCount - 1] - firstRow + 1;
    for (int i = 0; i < rowCount; i++) {
      rowOffsets[i] = rows[start + i] - firstRow;
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the selected rows' codes at the start of an array that the next call overwrites. */
  int[] readCodes(ColumnVector column) {
    if (rowSpan > rowCount * MAX_SPAN_PER_ROW) {
      for (int i = 0; i < rowCount; i++) {
        codes[i] = column.getCode(firstBatchRow + rowOffsets[i]);
      }
      return codes;
    }
    column.readCodes(firstBatchRow, rowSpan, codes);
    if (rowSpan > rowCount) {
      for (int i = 0; i < rowCount; i++) {
        codes[i] = codes[rowOffsets[i]];
      }
    }
    return codes;
  }

  /** Returns the first index in {@code [start, end)} whose row is at least {@code row}, or end. */
  static int findFirstAtLeast(int[] rows, int start, int end, int row) {
    int index = Arrays.binarySearch(rows, start, end, row);
    return index < 0 ? -index - 1 : index;
  }
}
