package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The indexes {@code [start, end)} of an ascending array of rows that are in one batch. */
record RowRange(int[] rows, int start, int end, int batchIndex) {
  /** Returns the non-empty ranges of {@code rows}. */
  static List<RowRange> splitByBatch(Snapshot snapshot, int[] rows) {
    List<RowRange> ranges = new ArrayList<>();
    int start = 0;
    while (start < rows.length) {
      int batchIndex = snapshot.findBatchIndex(rows[start]);
      int index = Arrays.binarySearch(rows, snapshot.getFirstRow(batchIndex + 1));
      int end = index < 0 ? -index - 1 : index;
      ranges.add(new RowRange(rows, start, end, batchIndex));
      start = end;
    }
    return ranges;
  }

  int getRowCount() {
    return end - start;
  }
}
