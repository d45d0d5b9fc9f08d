package dev.fdrepair.repair.table;

import java.util.Arrays;

/**
 * Unordered rows, sorted for a {@link RowCursor}.
 *
 * @param rows ascending
 * @param originalIndexes for each of {@code rows}, its index before sorting
 */
public record RowOrder(int[] rows, int[] originalIndexes) {
  public static RowOrder sortRows(int[] unorderedRows) {
    long[] rowsAndIndexes = new long[unorderedRows.length];
    for (int i = 0; i < rowsAndIndexes.length; i++) {
      rowsAndIndexes[i] = ((long) unorderedRows[i] << Integer.SIZE) | i;
    }
    Arrays.sort(rowsAndIndexes);
    var order = new RowOrder(new int[unorderedRows.length], new int[unorderedRows.length]);
    for (int i = 0; i < rowsAndIndexes.length; i++) {
      order.rows[i] = (int) (rowsAndIndexes[i] >>> Integer.SIZE);
      order.originalIndexes[i] = (int) rowsAndIndexes[i];
    }
    return order;
  }
}
