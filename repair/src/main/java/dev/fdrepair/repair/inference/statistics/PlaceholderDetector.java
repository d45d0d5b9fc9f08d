package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;

/** Recognizes a key that identifies nothing, such as a default phone number, by its group. */
public final class PlaceholderDetector {
  private static final int MIN_DISTINCT_COUNT = 8;
  private static final double MAX_TOP_SHARE = 0.2;

  private PlaceholderDetector() {}

  /** Whether a dependent of the group has many distinct values and no dominant one. */
  public static boolean isPlaceholder(GroupSummary summary) {
    for (ColumnSummary counts : summary.columns()) {
      if (isDispersed(summary, counts)) {
        return true;
      }
    }
    return false;
  }

  /** A composite key does not show which of its columns holds the placeholder. */
  public static boolean isPlaceholder(GroupRows group) {
    return group.key().values().size() == 1 && isPlaceholder(group.summary());
  }

  /** Whether the column of {@code counts} has many distinct values and no dominant one. */
  public static boolean isDispersed(GroupSummary summary, ColumnSummary counts) {
    return counts.distinctCount() >= MIN_DISTINCT_COUNT
        && counts.topValues().getFirst().rowCount()
            <= MAX_TOP_SHARE * (summary.rowCount() - counts.nullRowCount());
  }
}
