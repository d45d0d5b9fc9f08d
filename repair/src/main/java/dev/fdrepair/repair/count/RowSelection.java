package dev.fdrepair.repair.count;

/** Which rows of a violating group {@link GroupCounter#findViolations} returns. */
public enum RowSelection {
  /**
   * The rows for which {@link GroupSummary#isDissenting} holds in a requested column. In a tie
   * these are all rows. The cost is proportional to their number, whatever the size of the group.
   */
  DISSENTING,
  /** Every row of the group. */
  ALL
}
