package dev.fdrepair.core.table;

import java.util.Arrays;

/**
 * Operations on ascending arrays of distinct rows. Unlike a bit set, such an array costs nothing
 * for the rows that it lacks. A result may be one of the arguments.
 */
public final class RowSets {
  private RowSets() {}

  /** Returns the rows that are in {@code left} or in {@code right}. */
  public static int[] mergeRows(int[] left, int[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    int[] rows = new int[left.length + right.length];
    int count = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length || rightIndex < right.length) {
      int leftRow = leftIndex < left.length ? left[leftIndex] : Integer.MAX_VALUE;
      int rightRow = rightIndex < right.length ? right[rightIndex] : Integer.MAX_VALUE;
      rows[count++] = Math.min(leftRow, rightRow);
      leftIndex += leftRow <= rightRow ? 1 : 0;
      rightIndex += rightRow <= leftRow ? 1 : 0;
    }
    return Arrays.copyOf(rows, count);
  }

  /** Returns those of {@code rows} that are not in {@code excludedRows}. */
  public static int[] subtractRows(int[] rows, int[] excludedRows) {
    if (excludedRows.length == 0) {
      return rows;
    }
    int[] remainingRows = new int[rows.length];
    int count = 0;
    int index = 0;
    for (int excludedIndex = 0; index < rows.length; ) {
      int row = rows[index];
      int excludedRow =
          excludedIndex < excludedRows.length ? excludedRows[excludedIndex] : Integer.MAX_VALUE;
      remainingRows[count] = row;
      count += row < excludedRow ? 1 : 0;
      index += row <= excludedRow ? 1 : 0;
      excludedIndex += excludedRow <= row ? 1 : 0;
    }
    return Arrays.copyOf(remainingRows, count);
  }
}
