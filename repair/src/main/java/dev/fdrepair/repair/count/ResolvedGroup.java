package dev.fdrepair.repair.count;

import org.jspecify.annotations.Nullable;

/** A group whose exact counts this worker has. */
abstract sealed class ResolvedGroup permits VariantGroup, SplitGroup {
  private final Tuple key;
  private @Nullable GroupSummary cachedSummary;
  private boolean isSuspect;

  ResolvedGroup(Tuple key) {
    this.key = key;
  }

  final Tuple getKey() {
    return key;
  }

  /** Must not be called while updates of this group are still on their way. */
  final GroupSummary getSummary(GroupingContext context) {
    GroupSummary summary = cachedSummary == null ? computeSummary(context) : cachedSummary;
    if (isLarge()) {
      cachedSummary = summary;
    }
    return summary;
  }

  /** Records that the counts changed. Returns whether the group was not a suspect before. */
  final boolean markSuspect() {
    boolean wasSuspect = isSuspect;
    cachedSummary = null;
    isSuspect = true;
    return !wasSuspect;
  }

  /** Records that the group satisfies its rules. */
  final void markConsistent() {
    isSuspect = false;
  }

  /** Whether any value column is violated. */
  abstract boolean isViolated(GroupingContext context);

  /** Whether recomputing the summary costs more than the garbage collector's work to keep it. */
  abstract boolean isLarge();

  abstract GroupSummary computeSummary(GroupingContext context);
}
