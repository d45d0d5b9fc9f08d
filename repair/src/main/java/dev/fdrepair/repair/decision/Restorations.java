package dev.fdrepair.repair.decision;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.table.RowCells;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the repair of a row that loads have damaged since the last pass accepted it, as most
 * rows of a nightly pass are: the cells get their previous values again. Thread-safe.
 */
record Restorations(RuleIndex rules, CandidateGenerator generator) {
  /**
   * Returns the candidate that restores the row's only new cell, if unread majorities have its
   * previous value and no conflict remains. The row then is in the groups that accepted it, so it
   * needs no lookup. The next count finds any of them that has changed.
   */
  @Nullable Candidate findSingleRestoration(Candidate unchanged) {
    RowTimeline timeline = unchanged.getRow().getTimeline();
    int[] columns = timeline.listReloadedRuleColumns();
    Value previousValue = columns.length == 1 ? timeline.findPreviousValue(columns[0]) : null;
    if (previousValue == null) {
      return null;
    }
    Group cause = null;
    for (Conflict conflict : unchanged.getConflicts()) {
      if (!conflict.getDispute().hasUnreadMajority() || rules.getRule(conflict).isApproximate()) {
        return null;
      }
      if (conflict.column() == columns[0]
          && previousValue.equals(conflict.rival().value())
          && (cause == null || precedes(conflict.group(), cause))) {
        cause = conflict.group();
      }
    }
    Candidate candidate = cause == null ? unchanged : generator.adoptGroupValues(unchanged, cause);
    return candidate.getRepairs().size() == 1 && candidate.getConflicts().isEmpty()
        ? candidate
        : null;
  }

  /**
   * Returns the unknown groups that a row with several new cells leaves or enters if all of them
   * are restored. A search would find them one step of a chain at a time.
   */
  List<Group> listPredictedLookups(DisputedRow row) {
    RowTimeline timeline = row.getTimeline();
    int[] columns = timeline.listReloadedRuleColumns();
    if (columns.length < 2) {
      return List.of();
    }
    RowCells restored =
        column ->
            Ints.contains(columns, column)
                ? timeline.findPreviousValue(column)
                : row.getValue(column);
    List<Group> groups = new ArrayList<>();
    for (int column : columns) {
      for (int determinant : rules.getDeterminantsWithInput(column)) {
        addIfUnknown(row.findGroup(determinant, row), groups);
        addIfUnknown(row.findGroup(determinant, restored), groups);
      }
      for (int determinant : rules.getDeterminantsOf(column)) {
        addIfUnknown(
            rules.isImplied(determinant, column) ? null : row.findGroup(determinant, row), groups);
      }
    }
    return groups;
  }

  /** The most upstream group explains a repair, and of several such groups the largest. */
  private boolean precedes(Group group, Group other) {
    int order =
        rules.getDescendantCount(group.getDeterminant())
            - rules.getDescendantCount(other.getDeterminant());
    return order > 0 || (order == 0 && group.getRowCount() > other.getRowCount());
  }

  private static void addIfUnknown(@Nullable Group group, List<Group> groups) {
    if (group != null && !group.isKnown() && !groups.contains(group)) {
      groups.add(group);
    }
  }
}
