package dev.fdrepair.repair.count;

/** Which rows of a violating group {@link GroupCounter#findViolations} returns. */
public enum RowSelection {

  /**
   * The rows for which {@link GroupSummary#isMinority} holds in a requested column. In a tie these
   * are all rows. The cost is proportional to their number, whatever the size of the group.
   */
  MINORITY,
  /** Every row if {@link GroupSummary#hasDispersedColumn} holds, and else the minority rows. */
  MINORITY_OR_DISPERSED,
  /** Every row of the group. */
  ALL,
  /** Only the rows of the complete groups, without their summaries. The result counts no group. */
  NAMED_GROUPS,
  /**
   * Like {@link #NAMED_GROUPS}, but only a few rows of each group, or none. They have the majority
   * value in every requested column. Which ones they are depends on the placement. Only a cluster
   * of version 8 uses it.
   */
  WITNESSES,
  /**
   * Like {@link #NAMED_GROUPS}, but with the summaries, and only of the groups that violate a rule.
   */
  NAMED_VIOLATING_GROUPS;

  /** Whether the rows that do not dissent are selected too in the group with this summary. */
  public boolean selectsAllRows(GroupSummary summary) {
    return this == ALL || (this == MINORITY_OR_DISPERSED && summary.hasDispersedColumn());
  }
}
