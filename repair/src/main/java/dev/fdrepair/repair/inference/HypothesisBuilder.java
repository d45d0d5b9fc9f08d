package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns the moves of one row into hypotheses, and follows their consequences. */
final class HypothesisBuilder {
  private final RowEvidence evidence;
  private final RuleIndex rules;

  HypothesisBuilder(RowEvidence evidence) {
    this.evidence = evidence;
    this.rules = evidence.getModel().rules();
  }

  /**
   * Returns the row after {@code move} and the edits that make it agree with all of its groups.
   * Returns null if the move may not edit its cells, recovers a key that no row has, or takes
   * values from a group that the row then leaves.
   */
  @Nullable Hypothesis buildHypothesis(Move move) {
    Hypothesis hypothesis = applyMove(move);
    if (hypothesis == null) {
      return null;
    }
    adoptAllGroups(hypothesis);
    boolean leavesAdoptedGroup =
        move instanceof Move.AdoptValues(List<Conflict> conflicts)
            && hypothesis.isMoved(conflicts.getFirst().getDeterminant());
    return leavesAdoptedGroup ? null : hypothesis;
  }

  private @Nullable Hypothesis applyMove(Move move) {
    var hypothesis = new Hypothesis(evidence);
    switch (move) {
      case Move.AdoptValues(List<Conflict> conflicts) ->
          conflicts.forEach(conflict -> adoptValue(hypothesis, conflict));
      case Move.RecoverKey(Conflict conflict, int column, Value value) -> {
        hypothesis.addEdit(new Edit(column, value, conflict));
        Group group = hypothesis.findGroup(conflict.getDeterminant());
        if (group == null || (group.isKnown() && group.getSummary().rowCount() == 0)) {
          return null;
        }
      }
      case Move.DetachRow(Conflict conflict, int column) -> {
        if (!detachCell(hypothesis, column, conflict)) {
          return null;
        }
      }
    }
    return hypothesis.getEdits().isEmpty() ? null : hypothesis;
  }

  /** Extends {@code hypothesis} until its editable cells agree with all of its known groups. */
  void adoptAllGroups(Hypothesis hypothesis) {
    int previousCount;
    do {
      previousCount = hypothesis.getEdits().size();
      for (int determinant : rules.getTopologicalOrder()) {
        if (hypothesis.isMoved(determinant) || evidence.isViolating(determinant)) {
          adoptGroup(hypothesis, determinant);
        }
      }
    } while (hypothesis.getEdits().size() > previousCount);
  }

  private void adoptGroup(Hypothesis hypothesis, int determinant) {
    Group group = hypothesis.findGroup(determinant);
    if (group == null) {
      return;
    }
    for (int column : rules.getDependents(determinant)) {
      Conflict conflict = hypothesis.findConflict(group, column);
      if (conflict != null) {
        adoptValue(hypothesis, conflict);
      }
    }
  }

  void adoptValue(Hypothesis hypothesis, Conflict conflict) {
    if (canAdopt(hypothesis, conflict)) {
      hypothesis.addEdit(new Edit(conflict.column(), conflict.value(), conflict));
    }
  }

  private boolean canAdopt(Hypothesis hypothesis, Conflict conflict) {
    int column = conflict.column();
    return hypothesis.canEdit(column)
        && (conflict.value() != null
            || evidence.isNullable(column)
            || evidence.isNullStronger(
                column, conflict.weight(), evidence.getOwnWeight(conflict.group(), column)));
  }

  /**
   * Sets a cell to NULL, and detaches the row from each upstream group in which other rows would
   * contradict the NULL. Returns false if a group has no editable key cell.
   */
  private boolean detachCell(Hypothesis hypothesis, int column, Conflict conflict) {
    hypothesis.addEdit(new Edit(column, null, conflict));
    for (int determinant : rules.getUpstreamDeterminants(column)) {
      Group group = hypothesis.findGroup(determinant);
      if (group != null && hasOtherRows(hypothesis, group)) {
        Optional<Integer> keyColumn =
            group.getKeyColumns().stream().filter(hypothesis::canEdit).findFirst();
        if (keyColumn.isEmpty() || !detachCell(hypothesis, keyColumn.get(), conflict)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean hasOtherRows(Hypothesis hypothesis, Group group) {
    long ownWeight =
        hypothesis.isMoved(group.getDeterminant().index()) ? 0 : evidence.getCohortWeight();
    return group.isKnown() && group.getSummary().weight() > ownWeight;
  }
}
