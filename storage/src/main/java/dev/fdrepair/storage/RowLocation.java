package dev.fdrepair.storage;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** One row of a segment. */
record RowLocation(TableSegment segment, int row) {
  @Nullable Value getValue(int column) {
    return segment.getValue(row, column);
  }
}
