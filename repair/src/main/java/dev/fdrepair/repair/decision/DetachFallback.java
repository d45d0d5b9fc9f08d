package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.classes.ColumnMerger;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Removes the violations of exact rules that the iterations have left. It gives each class of the
 * rigid rules one value, and otherwise only sets cells to NULL, so it terminates.
 */
record DetachFallback(
    RuleIndex rules,
    RewriteStates rewrites,
    DetachCut cut,
    GroupCounter counter,
    Exchange exchange) {
  /** Repairs the violated rigid rules, and returns whether there were any. Collective. */
  boolean mergeRigidClasses(long[] groupCountsByRule) {
    Map<Integer, List<Rule>> rulesByColumn = new TreeMap<>();
    for (Determinant determinant : counter.getDeterminants()) {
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
        new ColumnMerger(rules.getTable(), counter, exchange, rigidRules)
            .mergeClasses(row -> isDetached(row, column)));
    return !rulesByColumn.isEmpty();
  }

  /**
   * Takes each row that lacks the prescribed or the plurality value of a group out of that group.
   */
  void detachMinorities(DisputeSet disputes, int iteration) {
    for (DisputedRow row : disputes.getRows()) {
      // A row reads its cells lazily, so all of them are compared before the first one is cleared.
      List<Dispute> lostDisputes =
          row.getDisputes().stream().filter(dispute -> hasLost(row, dispute)).toList();
      for (Dispute dispute : lostDisputes) {
        int column = dispute.getColumn();
        Dispute.Verdict verdict = dispute.getVerdict();
        boolean takesNull = verdict != null && verdict.value() == null && row.isRewritable(column);
        clearCell(
            row.getIndex(),
            takesNull ? column : cut.chooseInput(dispute.getGroup().getDeterminant()),
            dispute,
            iteration);
      }
    }
  }

  private static boolean hasLost(DisputedRow row, Dispute dispute) {
    int column = dispute.getColumn();
    Dispute.Verdict verdict = dispute.getVerdict();
    Value winner = verdict != null ? verdict.value() : dispute.getGroup().getPluralityValue(column);
    return !dispute.getRule().isApproximate() && !Objects.equals(winner, row.getValue(column));
  }

  private void clearCell(int row, int column, Dispute dispute, int iteration) {
    WorkingTable table = rules.getTable();
    if (column == RuleIndex.NONE || table.getValue(row, column) == null) {
      return;
    }
    Rule rule = dispute.getRule();
    List<Value> key = dispute.getGroup().getKey().values();
    var decision =
        new Decision(
            ClassIds.forRow(ClassIds.forGroup(rule, key, null), column, null),
            rule.index(),
            key,
            List.of(new Decision.ColumnValue(column, null)),
            List.of(new Decision.ColumnValue(column, table.getValue(row, column))),
            0,
            (float) cut.harms().getWeight(column),
            false,
            false);
    table.setValue(
        row,
        column,
        null,
        new RewriteCause(
            ClassIds.forRow(table.hashPrimaryKey(row), column, null),
            rule.index(),
            RewriteReason.DETACH,
            DecisionWriter.createExplanation(
                "detached from a group whose dispute no iteration settled",
                rule,
                dispute.getGroup().getSummary()),
            decision,
            0));
    rewrites.setState(
        row,
        column,
        new RewriteStates.State(
            iteration, Recency.NONE, false, column != dispute.getColumn(), RuleIndex.NONE));
  }

  private boolean isDetached(int row, int column) {
    RewriteCause cause = rules.getTable().getCause(row, column);
    return cause != null && cause.reason() == RewriteReason.DETACH;
  }
}
