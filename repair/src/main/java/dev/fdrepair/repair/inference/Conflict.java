package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/**
 * Rows of {@code group} that hold another value in {@code column} than the examined row does.
 *
 * @param value the competing value
 * @param weight the weight of the rows that hold it
 */
record Conflict(Group group, int column, @Nullable Value value, long weight) {
  int getDeterminant() {
    return group.getDeterminant().index();
  }

  /** Whether a {@code prefer} directive selects the value, whatever the counts are. */
  boolean isDecidedByPreference() {
    return group.getColumn(column).preferred() != null;
  }
}
