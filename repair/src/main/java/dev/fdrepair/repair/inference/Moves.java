package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Generates the extensions of a hypothesis that remove its conflicts with one group. */
final class Moves {
  private final RowEvidence evidence;
  private final RuleIndex rules;
  private final KeyRecovery keyRecovery;

  Moves(RowEvidence evidence, KeyRecovery keyRecovery) {
    this.evidence = evidence;
    this.rules = evidence.getModel().rules();
    this.keyRecovery = keyRecovery;
  }

  /** Gives the row the competing value: in all of the group's columns, and in this one only. */
  void adoptValues(Hypothesis base, Conflict conflict, Consumer<Hypothesis> output) {
    var allColumns = new Hypothesis(base);
    adoptGroup(allColumns, conflict.group());
    emitWithConsequences(allColumns, output);
    int adoptedCount = allColumns.getEdits().size() - base.getEdits().size();
    if (adoptedCount == 2 && canAdopt(base, conflict)) {
      var oneColumn = new Hypothesis(base);
      oneColumn.addEdit(new Edit(conflict.column(), conflict.value(), conflict));
      emitWithConsequences(oneColumn, output);
    }
  }

  /** Takes the row out of the group, by a recovered key or by NULL in each key column in turn. */
  void changeKey(Hypothesis base, Conflict conflict, Consumer<Hypothesis> output) {
    for (int column : conflict.group().getKey().grouping().getKeyColumns()) {
      if (base.canEdit(column)) {
        var detached = new Hypothesis(base);
        if (detachCell(detached, column, conflict)) {
          emitWithConsequences(detached, output);
        }
        for (Value key : keyRecovery.getCandidates(conflict.group(), column)) {
          var recovered = new Hypothesis(base);
          recovered.addEdit(new Edit(column, key, conflict));
          emitWithConsequences(recovered, output);
        }
      }
    }
  }

  /**
   * Emits {@code edited}, its extension in which the row agrees with each group that it has joined,
   * and the extension in which it agrees with all of its groups.
   */
  private void emitWithConsequences(Hypothesis edited, Consumer<Hypothesis> output) {
    output.accept(edited);
    var closure = new Hypothesis(edited);
    adoptGroups(closure, closure::isMoved);
    output.accept(closure);
    var completion = new Hypothesis(edited);
    adoptGroups(
        completion,
        determinant -> completion.isMoved(determinant) || evidence.isViolating(determinant));
    output.accept(completion);
  }

  private void adoptGroups(Hypothesis hypothesis, IntPredicate isSelected) {
    List<Edit> edits = hypothesis.getEdits();

    int previousCount;
    do {
      previousCount = edits.size();
      for (int determinant : rules.getTopologicalOrder()) {
        Group group = isSelected.test(determinant) ? hypothesis.findGroup(determinant) : null;
        if (group != null) {
          adoptGroup(hypothesis, group);
        }
      }
    } while (edits.size() > previousCount);
  }

  private void adoptGroup(Hypothesis hypothesis, Group group) {
    for (int column : rules.getDependents(group.getDeterminant().index())) {
      Conflict conflict = hypothesis.findConflict(group, column);
      if (conflict != null && canAdopt(hypothesis, conflict)) {
        hypothesis.addEdit(new Edit(column, conflict.value(), conflict));
      }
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
            group.getKey().grouping().getKeyColumns().stream()
                .filter(hypothesis::canEdit)
                .findFirst();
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
