package dev.fdrepair.repair.count;

/**
 * A group whose exact counts this worker has. They are valid only while no update is on its way.
 */
sealed interface ResolvedGroup permits VariantGroup, SplitGroup {
  /** Whether any value column is violated. */
  boolean isViolated(GroupingContext context);

  /** Returns the summary of the context's value columns, which is cached until the next change. */
  GroupSummary getSummary(GroupingContext context);
}
