package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import java.util.List;

/** Recognizes a key that identifies nothing, such as a default phone number, by its group. */
public final class PlaceholderDetector {
  private static final int MIN_DISTINCT_COUNT = 8;
  private static final double MAX_TOP_SHARE = 0.2;

  private PlaceholderDetector() {}

  /**
   * Whether a dependent of the group is dispersed. A composite key never qualifies, because it does
   * not show which of its columns holds the placeholder.
   */
  public static boolean isPlaceholder(GroupKey key, GroupSummary summary) {
    return key.values().size() == 1
        && summary.rowCount() >= MIN_DISTINCT_COUNT
        && Iterables.any(
            key.grouping().getValueColumns(),
            column ->
                summary.isViolated(column) && isDispersed(summary, summary.getColumn(column)));
  }

  /**
   * Whether the column of {@code counts} has many distinct values and no dominant one. A majority
   * of NULL cells is dominant.
   */
  public static boolean isDispersed(GroupSummary summary, ColumnSummary counts) {
    return counts.distinctCount() >= MIN_DISTINCT_COUNT
        && 2 * counts.nullRowCount() < summary.rowCount()
        && counts.topValues().getFirst().rowCount()
            <= MAX_TOP_SHARE * (summary.rowCount() - counts.nullRowCount());
  }

  /** Returns the rules of {@code group} whose dependent is dispersed. */
  public static List<Rule> listDispersedRules(GroupRows group) {
    GroupSummary summary = group.summary();
    return group.determinant().rules().stream()
        .filter(rule -> isDispersed(summary, summary.getColumn(rule.dependent())))
        .toList();
  }
}
