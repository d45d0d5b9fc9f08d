package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Snapshot;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Snapshot rows in ascending order. An index into them is a <em>source</em>. Immutable. */
final class RowSet {
  private final Snapshot snapshot;
  private final int @Nullable [] rows;

  private RowSet(Snapshot snapshot, int @Nullable [] rows) {
    this.snapshot = snapshot;
    this.rows = rows;
  }

  /** Returns the set in which each row is its own source. Scans skip its deleted rows. */
  static RowSet ofAllRows(Snapshot snapshot) {
    return new RowSet(snapshot, null);
  }

  static RowSet ofLiveRows(Snapshot snapshot, int[] ascendingRows) {
    return new RowSet(snapshot, ascendingRows);
  }

  boolean hasAllRows() {
    return rows == null;
  }

  int getSourceCount() {
    return rows == null ? snapshot.getRowLimit() : rows.length;
  }

  int getRow(int source) {
    return rows == null ? source : rows[source];
  }

  /** Returns the non-empty ranges, the largest first. */
  List<RowRange> splitByBatch() {
    return IntStream.range(0, snapshot.getBatchCount())
        .mapToObj(batch -> new RowRange(findFirstSource(batch), findFirstSource(batch + 1), batch))
        .filter(range -> range.getSourceCount() > 0)
        .sorted(Comparator.comparingInt(RowRange::getSourceCount).reversed())
        .toList();
  }

  /** Writes the index of each row of {@code range} in its batch to the start of the array. */
  void readBatchRows(RowRange range, int[] batchRows) {
    int batchFirstRow = snapshot.getFirstRow(range.batchIndex());
    int start = range.start();
    for (int i = 0; i < range.getSourceCount(); i++) {
      batchRows[i] = getRow(start + i) - batchFirstRow;
    }
  }

  private int findFirstSource(int batchIndex) {
    int firstRow = snapshot.getFirstRow(batchIndex);
    int source = rows == null ? firstRow : Arrays.binarySearch(rows, firstRow);
    return source < 0 ? -source - 1 : source;
  }
}
