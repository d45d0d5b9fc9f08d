package dev.fdrepair.client.load;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the first bad rows of one part of a source, in bounded memory. Thread-safe. */
final class BadRowCollector {
  /** The number of bad rows that an error lists. */
  static final int LISTED_ROW_COUNT = 20;

  private static final int MAX_CELL_BYTES = 16 << 20;
  private static final int CELL_OVERHEAD_BYTES = 32;

  private final int maxRowCount;
  private final NavigableMap<Long, BadRow> rowsByTag = new TreeMap<>();
  private long cellBytes;
  private volatile boolean isOverLimit;

  /** The load fails if it has more than {@code maxRowCount} bad rows. */
  BadRowCollector(int maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  /** The cells are omitted if those of all rows would be too large. */
  synchronized void addRow(BadRow.Builder row, List<@Nullable Value> cells) {
    long rowBytes = 0;
    for (Value cell : cells) {
      rowBytes += CELL_OVERHEAD_BYTES + (cell == null ? 0 : cell.getLength());
    }
    if (cellBytes + rowBytes <= MAX_CELL_BYTES) {
      cellBytes += rowBytes;
      cells.forEach(cell ->
          row.addCells(cell == null ? ByteString.EMPTY : ByteString.copyFrom(cell.getBytes())));
    }
    rowsByTag.put(row.getSourceTag(), row.build());
    isOverLimit = rowsByTag.size() > maxRowCount;
    if (rowsByTag.size() > getCapacity()) {
      rowsByTag.pollLastEntry();
    }
  }

  boolean isOverLimit() {
    return isOverLimit;
  }

  /** Whether the rows from {@code sourceTag} on cannot change the result of {@link #listRows}. */
  synchronized boolean isCompleteBefore(long sourceTag) {
    return rowsByTag.size() == getCapacity() && rowsByTag.lastKey() <= sourceTag;
  }

  synchronized List<BadRow> listRows() {
    return List.copyOf(rowsByTag.values());
  }

  private int getCapacity() {
    return Math.max(maxRowCount, LISTED_ROW_COUNT) + 1;
  }
}
