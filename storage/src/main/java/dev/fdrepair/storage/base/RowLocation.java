package dev.fdrepair.storage.base;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** One row of a segment. */
public record RowLocation(TableSegment segment, int row) {
  public @Nullable Value getValue(int column) {
    return segment.readCell(row, column, /* isRecent= */ true);
  }
}
