package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.table.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a scan reads, ascending. A <em>source</em> is an index into them. Immutable. */
final class Sources {
  private final Snapshot snapshot;
  private final int @Nullable [] rows;

  /** The sources {@code [start, end)}, which are all in one batch. */
  record Range(int batchIndex, int start, int end) {}

  /** Takes null for all rows of {@code snapshot}, of which a scan skips the deleted ones. */
  Sources(Snapshot snapshot, int @Nullable [] rows) {
    this.snapshot = snapshot;
    this.rows = rows;
  }

  int getCount() {
    return rows == null ? snapshot.getRowLimit() : rows.length;
  }

  /** Returns the most sources that one batch has. */
  int getMaxBatchCount() {
    return listRanges(Integer.MAX_VALUE).stream()
        .mapToInt(range -> range.end - range.start)
        .max()
        .orElse(0);
  }

  int getRow(int source) {
    return rows == null ? source : rows[source];
  }

  /** Divides the sources into ranges of at most {@code maxSize}, the longest first. */
  List<Range> listRanges(int maxSize) {
    List<Range> ranges = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      int start = findFirstSource(snapshot.getFirstRow(batchIndex));
      int end = findFirstSource(snapshot.getFirstRow(batchIndex + 1));
      for (int rangeCount = Math.ceilDiv(end - start, maxSize); rangeCount > 0; rangeCount--) {
        int rangeEnd = start + (end - start) / rangeCount;
        ranges.add(new Range(batchIndex, start, rangeEnd));
        start = rangeEnd;
      }
    }
    ranges.sort(Comparator.comparingInt(range -> range.start - range.end));
    return ranges;
  }

  private int findFirstSource(int minRow) {
    int index = rows == null ? minRow : Arrays.binarySearch(rows, minRow);
    return index < 0 ? -index - 1 : index;
  }
}
