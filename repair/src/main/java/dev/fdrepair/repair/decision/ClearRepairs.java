package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.statistics.ErrorCounts;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the rows that lose to unread majorities by a decisive margin, which are most dirty rows.
 * It uses the engine's search and cost function, but no vote, so a row's objects live only for as
 * long as it waits for lookups.
 */
record ClearRepairs(
    RuleIndex rules, InferenceParameters parameters, CostFunction costs, DecisionWriter writer) {
  /**
   * Makes the rewrites, and returns this worker's errors that they correct. Collective.
   *
   * @param contestedGroups receives the groups whose majority a row has challenged
   */
  ErrorCounts repairRows(
      MinorityCells cells, SearchRunner searches, Set<GroupKey> contestedGroups) {

    List<List<GroupKey>> challenges =
        new ArrayList<>(Collections.nCopies(cells.getRowCount(), List.of()));
    var results = new DecisionWriter.@Nullable RowRewrites[cells.getRowCount()];
    searches.completeSearches(
        cells.getRowCount(),
        position -> createAssessment(cells, position),
        (assessment, position) -> {
          challenges.set(position, assessment.listChallengedGroups());
          RowAssessment.Choice choice = assessment.findClearChoice();
          results[position] =
              choice == null || !leavesTiedGroups(choice, cells, position)
                  ? null
                  : writer.createRewrites(choice);
        });
    challenges.forEach(contestedGroups::addAll);
    var counts = new ErrorCounts();
    for (DecisionWriter.RowRewrites rewrites : results) {
      if (rewrites != null) {
        counts.addErrors(rewrites::getOldValue, rewrites.getColumns(), rewrites.sourceMask());
        rewrites.applyTo(rules.getTable());
      }
    }
    return counts;
  }

  /**
   * Returns null if the row needs a vote, because it has only ties or a reference table applies.
   */
  private @Nullable RowAssessment createAssessment(MinorityCells cells, int position) {
    var row = new DisputedRow(rules, writer.rewrites(), cells.getRow(position));
    row.setSourceMask(costs.getErrorModel().getSources().findMask(row));
    Group group = null;
    for (int entry = cells.getFirstEntry(position);
        entry < cells.getFirstEntry(position + 1);
        entry++) {
      GroupRows counted = cells.getGroup(entry);
      int determinant = counted.determinant().index();
      int column = cells.getColumn(entry);
      if (group == null || group.getDeterminant() != determinant) {
        group = new Group(determinant, counted.key(), counted.summary());
        row.addGroup(group);
      }
      Value value = cells.getValue(entry);
      row.cacheValue(column, value);
      Support own = group.getCountedSupport(column, value).withSource(row.getSourceMask());
      if (row.getTimeline().hasNewLoadedValue(determinant, column)) {
        own = own.asLoadedChange();
      }
      var dispute = new Dispute(rules, group, column);
      dispute.setSides(
          List.of(
              new Dispute.Side(
                  value,
                  row.getTimeline().needsVote(determinant, column)
                      ? row.createSupport(determinant, column)
                      : own)),
          parameters);
      if (dispute.getRule().referenceTable() != null) {
        return null;
      }
      if (dispute.hasUnreadMajority()) {
        row.addDispute(dispute);
      }
    }
    return row.getDisputes().isEmpty()
        ? null
        : new RowAssessment(rules, parameters, costs, row, false);
  }

  /**
   * In a large table, unrelated rows have the same mistyped key. Their ties end when they get the
   * right ones.
   */
  private boolean leavesTiedGroups(RowAssessment.Choice choice, MinorityCells cells, int position) {
    for (int entry = cells.getFirstEntry(position);
        entry < cells.getFirstEntry(position + 1);
        entry++) {
      int determinant = cells.getGroup(entry).determinant().index();
      int column = cells.getColumn(entry);
      if (!Iterables.any(
              choice.row().getDisputes(),
              dispute ->
                  dispute.getGroup().getDeterminant() == determinant
                      && dispute.getColumn() == column)
          && !Iterables.any(
              choice.proposal().repairs(),
              repair -> Ints.contains(rules.getInputs(determinant), repair.column()))) {
        return false;
      }
    }
    return true;
  }
}
