package dev.fdrepair.storage.segment;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a segment.
 *
 * @param keyColumns the indexed columns, in key order; their cells are never NULL
 * @param rowHashes null if the segment stores none
 */
public record SegmentLayout(
    int columnCount, List<Integer> keyColumns, @Nullable RowHashLayout rowHashes) {
  /** Creates a layout without row hashes. */
  public SegmentLayout(int columnCount, List<Integer> keyColumns) {
    this(columnCount, keyColumns, null);
  }

  int getSectionCount() {
    return columnCount + (rowHashes == null ? 1 : 2);
  }
}
