package dev.fdrepair.storage.segment;

import java.util.List;

/**
 * The columns of a segment.
 *
 * @param keyColumns the indexed columns, in key order; their cells are never NULL
 */
public record SegmentLayout(int columnCount, List<Integer> keyColumns) {
  int getSectionCount() {
    return columnCount + 1;
  }
}
