package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import java.util.List;

/** Recognizes a key that identifies nothing, such as a default phone number, by its group. */
public final class PlaceholderDetector {

  private PlaceholderDetector() {}

  /**
   * Whether a dependent of the group is dispersed. A composite key never qualifies, because it does
   * not show which of its columns holds the placeholder.
   */
  public static boolean isPlaceholder(Determinant determinant, GroupSummary summary) {
    return determinant.grouping().getKeyColumns().size() == 1 && summary.hasDispersedColumn();
  }

  /** Returns the rules of {@code group} whose dependent is dispersed. */
  public static List<Rule> listDispersedRules(GroupRows group) {
    GroupSummary summary = group.summary();
    return group.determinant().rules().stream()
        .filter(rule -> summary.isDispersed(rule.dependent()))
        .toList();
  }
}
