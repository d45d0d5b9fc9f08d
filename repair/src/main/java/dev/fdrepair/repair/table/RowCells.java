package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** One version of a row. */
@FunctionalInterface
public interface RowCells {
  @Nullable Value getValue(int column);
}
