package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row at {@code position} of {@code cells}, as the counts of its groups alone describe it. */
record MinorityRow(EngineContext context, MinorityCells cells, int position) {
  /**
   * Returns null if the row needs a vote, because it has only ties or a reference table applies.
   *
   * @param row as the {@code MinorityRowReader} has returned it, with its groups
   */
  @Nullable RowEvaluation createEvaluation(
      ViolatingRow row, DecisionModel model, int maxLookupBatchCount) {
    row.setSourceMask(model.costs().getErrorModel().getSources().findMask(row));
    int start = cells.getFirstEntry(position);
    for (int entry = start, groupIndex = 0; entry < cells.getFirstEntry(position + 1); entry++) {
      groupIndex += entry == start || cells.continuesGroup(entry) ? 0 : 1;
      Group group = row.getViolatingGroup(groupIndex);
      Violation violation = createViolation(row, group, cells.getColumn(entry));
      if (violation.hasReference()) {
        return null;
      }
      if (violation.hasUnreadMajority()) {
        row.addViolation(violation);
      }
    }
    return row.getViolations().isEmpty()
        ? null
        : new RowEvaluation(context, model, row, false, maxLookupBatchCount);
  }

  /**
   * Whether {@code choice} takes the row out of each tie that is not among its violations. In a
   * large table, unrelated rows have the same mistyped key. Their ties end when they get the right
   * ones.
   */
  boolean leavesTiedGroups(RowEvaluation.Choice choice) {
    int start = cells.getFirstEntry(position);
    int end = cells.getFirstEntry(position + 1);
    for (int entry = start;
        choice.row().getViolations().size() < end - start && entry < end;
        entry++) {
      int determinant = cells.getGroup(entry).determinant().index();
      int column = cells.getColumn(entry);
      if (!Iterables.any(
              choice.row().getViolations(),
              violation ->
                  violation.getGroup().getDeterminant() == determinant
                      && violation.getColumn() == column)
          && !Iterables.any(
              choice.plan().repairs(),
              repair -> Ints.contains(context.rules().getInputs(determinant), repair.column()))) {
        return false;
      }
    }
    return true;
  }

  private Violation createViolation(ViolatingRow row, Group group, int column) {
    int determinant = group.getDeterminant();
    Value value = row.getValue(column);
    boolean isReloaded = row.getTimeline().hasNewLoadedValue(determinant, column);
    Support own;
    if (row.getTimeline().needsVote(determinant, column)) {
      own = row.createSupport(determinant, column);
    } else {
      own = group.getCountedSupport(column, value).withSource(row.getSourceMask());
      own = isReloaded ? own.asLoadedChange() : own;
    }
    var violation = new Violation(context.rules(), group, column);
    violation.setSides(List.of(new Violation.Side(value, own)), context.parameters());
    if (isReloaded && !violation.hasUnreadMajority() && group.countCells(column) == 2) {
      // The other row of a pair is still what the last pass accepted if it has the previous value.
      Value previousValue = row.getTimeline().findPreviousValue(column);
      if (previousValue != null && group.countRows(column, previousValue) == 1) {
        violation.addUnreadMajority(previousValue);
      }
    }
    return violation;
  }
}
