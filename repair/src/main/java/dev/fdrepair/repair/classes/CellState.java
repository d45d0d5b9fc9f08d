package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** What the fallback may still do to a cell. Each of its rewrites leads to a later state. */
public enum CellState {
  FREE,
  /** The cell has taken the value of a class or a group. */
  ASSIGNED,
  /** The cell is NULL, and takes only a forced value. */
  CLEARED,
  /** The cell is protected, or reference tables and protected columns leave it no other value. */
  FORCED;

  /** Returns the state of a cell that the fallback has rewritten to {@code value}. */
  public static CellState forValue(@Nullable Value value, boolean isForced) {
    if (isForced) {
      return FORCED;
    }
    return value == null ? CLEARED : ASSIGNED;
  }

  public boolean isBefore(CellState other) {
    return compareTo(other) < 0;
  }
}
