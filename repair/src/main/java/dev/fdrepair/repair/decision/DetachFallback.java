package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.classes.ColumnMerger;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable.CellRewrite;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Removes the violations of exact rules that the iterations have left. It gives each class of the
 * rigid rules one value, and otherwise only sets cells to NULL, so it terminates.
 */
final class DetachFallback {
  /**
   * A cell that a row clears because of {@code rule} in {@code group}.
   *
   * @param maxDetachedCount an upper bound of the rows that clear this column for the same cause
   */
  private record ClearedCell(int column, Group group, Rule rule, long maxDetachedCount) {
    boolean isDetach() {
      return column != rule.dependent();
    }
  }

  private final EngineContext context;
  private final RuleIndex rules;
  private final DetachCut cut;
  private final int iteration;

  DetachFallback(EngineContext context, DetachCut cut, int iteration) {
    this.context = context;
    this.cut = cut;
    this.iteration = iteration;
    rules = context.rules();
  }

  /** Repairs the violated rigid rules, and returns whether there were any. Collective. */
  boolean mergeRigidClasses(long[] groupCountsByRule) {
    Map<Integer, List<Rule>> rulesByColumn = new TreeMap<>();
    for (Determinant determinant : context.counter().getDeterminants()) {
      for (Rule rule : determinant.rules()) {
        if (!rule.isApproximate()
            && cut.chooseInput(determinant.index()) == RuleIndex.NONE
            && rules.isRewritable(rule.dependent())) {
          rulesByColumn.computeIfAbsent(rule.dependent(), _ -> new ArrayList<>()).add(rule);
        }
      }
    }
    rulesByColumn
        .values()
        .removeIf(rigidRules ->
            rigidRules.stream().allMatch(rule -> groupCountsByRule[rule.index()] == 0));
    rulesByColumn.forEach((column, rigidRules) ->
        new ColumnMerger(rules.getTable(), context.counter(), context.exchange(), rigidRules)
            .mergeClasses(row -> isDetached(row, column)));
    return !rulesByColumn.isEmpty();
  }

  /**
   * Takes each row that lacks the prescribed or the plurality value of a group out of that group,
   * and out of the upstream groups that its NULLs would then violate. Collective.
   *
   * @param affectedGroups receives the upstream groups that such a row stays in
   */
  void detachMinorities(
      DisputeSet disputes, PendingRewrites pending, Consumer<Group> affectedGroups) {
    Set<Group> upstreamGroups = new LinkedHashSet<>();
    for (DisputedRow row : disputes.getRows()) {
      var visitedColumns = new BitSet();
      for (ClearedCell cell : listLostCells(row)) {
        addUpstreamGroups(row, cell, visitedColumns, upstreamGroups);
      }
    }
    upstreamGroups.removeIf(Group::isKnown);
    var _ = new SearchRunner(context).lookUpGroups(List.copyOf(upstreamGroups));

    for (DisputedRow row : disputes.getRows()) {
      List<ClearedCell> cells = listLostCells(row);
      addForcedCells(row, cells, affectedGroups);
      for (ClearedCell cell : cells) {
        List<CellRewrite> rewrites = List.of(createRewrite(row, cell));
        pending.addRow(
            rules.getTable().encodeRewrites(row.getIndex(), rewrites, /* isSingleRow= */ false));
        recordState(row, cell);
      }
    }
  }

  /** Returns the distinct cells that {@code row} clears for the disputes that it has lost. */
  private List<ClearedCell> listLostCells(DisputedRow row) {
    Map<Integer, ClearedCell> cellsByColumn = new LinkedHashMap<>();
    for (Dispute dispute : row.getDisputes()) {
      Group group = dispute.getGroup();
      int dependent = dispute.getColumn();
      Dispute.Verdict verdict = dispute.getVerdict();
      Value winner = verdict != null ? verdict.value() : group.getPluralityValue(dependent);
      if (dispute.getRule().isApproximate() || Objects.equals(winner, row.getValue(dependent))) {
        continue;
      }
      boolean takesNull = verdict != null && winner == null && row.isRewritable(dependent);
      int column = takesNull ? dependent : cut.chooseInput(group.getDeterminant());
      if (column != RuleIndex.NONE && row.getValue(column) != null) {
        long loserCount = group.getRowCount() - group.countRows(dependent, winner);
        cellsByColumn.putIfAbsent(
            column, new ClearedCell(column, group, dispute.getRule(), loserCount));
      }
    }
    return new ArrayList<>(cellsByColumn.values());
  }

  /** Returns the cell by which {@code row} can leave each group whose dependent is {@code cell}. */
  private List<ClearedCell> listUpstreamCells(DisputedRow row, ClearedCell cell) {
    List<ClearedCell> cells = new ArrayList<>();
    for (int determinant : rules.getDeterminantsOf(cell.column)) {
      Rule rule = rules.getRule(determinant, cell.column);
      int input = cut.chooseInput(determinant);
      Group group = row.findGroup(determinant, row);
      if (cell.isDetach()
          && !rule.isApproximate()
          && group != null
          && input != RuleIndex.NONE
          && row.getValue(input) != null) {
        cells.add(new ClearedCell(input, group, rule, cell.maxDetachedCount));
      }
    }
    return row.hasException(cell.column) ? List.of() : cells;
  }

  private void addUpstreamGroups(
      DisputedRow row, ClearedCell cell, BitSet visitedColumns, Set<Group> groups) {
    if (cell.isDetach() && !visitedColumns.get(cell.column)) {
      visitedColumns.set(cell.column);
      for (ClearedCell upstream : listUpstreamCells(row, cell)) {
        groups.add(upstream.group);
        addUpstreamGroups(row, upstream, visitedColumns, groups);
      }
    }
  }

  /** Extends {@code cells} by those that later iterations would clear, one rule at a time. */
  private void addForcedCells(
      DisputedRow row, List<ClearedCell> cells, Consumer<Group> affectedGroups) {
    for (int index = 0; index < cells.size(); index++) {
      for (ClearedCell upstream : listUpstreamCells(row, cells.get(index))) {
        List<Integer> inputs = rules.listDetachableInputs(upstream.group.getDeterminant());
        if (Iterables.any(cells, cell -> inputs.contains(cell.column))) {
          continue;
        }
        if (cut.forcesDetach(
            upstream.group, upstream.rule.dependent(), upstream.maxDetachedCount)) {
          cells.add(upstream);
        } else {
          affectedGroups.accept(upstream.group);
        }
      }
    }
  }

  private CellRewrite createRewrite(DisputedRow row, ClearedCell cell) {
    int column = cell.column;
    Value oldValue = row.getValue(column);
    List<Value> key = cell.group.getKey().values();
    var decision =
        new Decision(
            ClassIds.forRow(ClassIds.forGroup(cell.rule, key, null), column, null),
            cell.rule.index(),
            key,
            List.of(new Decision.ColumnValue(column, null)),
            List.of(new Decision.ColumnValue(column, oldValue)),
            0,
            (float) cut.harms().getWeight(column),
            false,
            false);
    return new CellRewrite(
        column,
        oldValue,
        null,
        new RewriteCause(
            ClassIds.forRow(row.hashPrimaryKey(), column, null),
            cell.rule.index(),
            RewriteReason.DETACH,
            DecisionWriter.createExplanation(
                "detached from a group whose dispute no iteration settled",
                cell.rule,
                cell.group.getSummary()),
            decision,
            0));
  }

  private void recordState(DisputedRow row, ClearedCell cell) {
    var state =
        new RewriteStates.State(iteration, Recency.NONE, false, cell.isDetach(), RuleIndex.NONE);
    context.rewrites().setState(row.getIndex(), cell.column, state);
  }

  private boolean isDetached(int row, int column) {
    RewriteCause cause = rules.getTable().getCause(row, column);
    return cause != null && cause.reason() == RewriteReason.DETACH;
  }
}
