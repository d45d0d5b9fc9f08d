package dev.fdrepair.repair.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Operations on lists of row numbers. */
public final class RowLists {
  private RowLists() {}

  /** Sorts {@code rows} in place, and removes its duplicates. */
  public static void sortDistinct(IntArrayList rows) {
    int[] elements = rows.elements();
    Arrays.sort(elements, 0, rows.size());
    int count = 0;
    for (int i = 0; i < rows.size(); i++) {
      if (count == 0 || elements[i] != elements[count - 1]) {
        elements[count++] = elements[i];
      }
    }
    rows.size(count);
  }
}
