package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides and writes the cells of active rows, without communication. A decision depends only on
 * the row's frozen votes and on the row's own history, so the order of the rows is irrelevant.
 */
final class RowResolver {

  private final WorkingTable table;
  private final Protection protection;
  private final List<IntSet> fixedRowsByColumn = new ArrayList<>();
  private final List<IntSet> detachedRowsByColumn = new ArrayList<>();
  private final List<Write> queuedWrites = new ArrayList<>();

  /** The active rows that the previous iteration did not change. They wait no longer. */
  private BitSet idleRows = new BitSet();

  private BitSet nextIdleRows = new BitSet();

  private record Write(int row, int column, @Nullable Value value, RewriteCause cause) {}

  RowResolver(WorkingTable table, Protection protection) {
    this.table = table;
    this.protection = protection;
    for (int column = 0; column < table.getSchema().getColumnCount(); column++) {
      fixedRowsByColumn.add(new IntOpenHashSet());
      detachedRowsByColumn.add(new IntOpenHashSet());
    }
  }

  boolean isDetached(int row, int column) {
    return detachedRowsByColumn.get(column).contains(row);
  }

  /** Whether {@link #resolveRow} can have a reason not to give the cell its group's winner. */
  boolean mayDetach(int row, int column) {
    return protection.getGraph().getUpstreamRules(column).size() > 1 || isFixed(row, column);
  }

  /** Detaches the row from every group whose winner it does not hold. */
  void detachRow(ActiveRow row) {
    var plan = new DetachPlan(protection, row);
    row.getDisputedColumns().stream()
        .forEach(column -> plan.leaveConflictingGroups(row.getVotes(column), row.getValue(column)));
    queueDetach(row.getIndex(), plan);
  }

  /** Votes, merges or detaches each losing cell whose inputs are settled. */
  void resolveRow(ActiveRow row) {
    int previousWriteCount = queuedWrites.size();
    var plan = new DetachPlan(protection, row);
    boolean mayWait = !idleRows.get(row.getIndex());
    BitSet losingColumns = row.findLosingColumns();
    for (int column : losingColumns.stream().toArray()) {
      if (row.isDeferred(column, losingColumns) || (mayWait && losesProvisionalVote(row, column))) {
        continue;
      }
      List<GroupVote> votes = selectBindingVotes(row, column, losingColumns, mayWait);
      Value value = row.getValue(column);
      if (!isFixed(row.getIndex(), column)) {
        GroupVote cheapest = findCheapestVote(row, votes, value);
        if (!cheapest.hasWinner(value)) {
          queueVote(row.getIndex(), cheapest);
          value = cheapest.getWinner();
        }
      }
      plan.leaveConflictingGroups(votes, value);
    }
    queueDetach(row.getIndex(), plan);
    nextIdleRows.set(row.getIndex(), queuedWrites.size() == previousWriteCount);
  }

  /** Ends the iteration. A detach overrides a vote on the same cell, because it is queued later. */
  void applyWrites() {
    for (Write write : queuedWrites) {
      table.setValue(write.row(), write.column(), write.value(), write.cause());
      fixedRowsByColumn.get(write.column()).add(write.row());
      if (write.cause().reason() == RewriteReason.DETACH) {
        detachedRowsByColumn.get(write.column()).add(write.row());
      }
    }
    queuedWrites.clear();
    idleRows = nextIdleRows;
    nextIdleRows = new BitSet();
  }

  private static boolean losesProvisionalVote(ActiveRow row, int column) {
    Value value = row.getValue(column);
    return row.getVotes(column).stream()
        .anyMatch(vote -> vote.isProvisional() && !vote.hasWinner(value));
  }

  /**
   * Returns the votes that the cell must agree with. Two wrong cells of a cycle confirm each other,
   * so a confirmation that rests on a losing input does not bind. Nor does a group that is cheap to
   * merge: it will adopt the strongest group's winner once its bridge rows have done so.
   */
  private List<GroupVote> selectBindingVotes(
      ActiveRow row, int column, BitSet losingColumns, boolean mayWait) {
    Value value = row.getValue(column);
    List<GroupVote> votes = row.getVotes(column);
    votes.removeIf(vote ->
        vote.hasWinner(value)
            && protection.getGraph().getInputs(vote.getRule()).stream()
                .anyMatch(losingColumns::get));
    Value strongestWinner = votes.getFirst().getWinner();
    votes.removeIf(vote -> mayWait && vote.isCheapToMerge() && !vote.hasWinner(strongestWinner));
    return votes;
  }

  /** Returns the strongest of the votes whose winner costs the row the fewest rewrites. */
  private GroupVote findCheapestVote(ActiveRow row, List<GroupVote> votes, @Nullable Value value) {
    ToLongFunction<GroupVote> costFunction =
        vote -> {
          var plan = new DetachPlan(protection, row);
          plan.leaveConflictingGroups(votes, vote.getWinner());
          return plan.getCost() + (vote.hasWinner(value) ? 0 : 1);
        };
    return Collections.min(
        votes, Comparator.comparingLong(costFunction).thenComparing(GroupVote.STRENGTH_ORDER));
  }

  /** A vote rewrites a cell at most once, which rules out oscillation. */
  private boolean isFixed(int row, int column) {
    return protection.isProtected(column) || fixedRowsByColumn.get(column).contains(row);
  }

  private void queueVote(int row, GroupVote vote) {
    queuedWrites.add(
        new Write(row, vote.getRule().dependent(), vote.getWinner(), vote.getVoteCause()));
  }

  private void queueDetach(int row, DetachPlan plan) {
    plan.getConflictsByColumn()
        .forEach((column, conflict) -> {
          Rule rule = conflict.getRule();
          Decision decision =
              protection.isProtected(rule.dependent())
                  ? Decision.PROTECTED_DEPENDENT
                  : Decision.CONFLICTING_GROUPS;
          long classId = ClassIds.forRow(table.hashPrimaryKey(row), column, null);
          var cause =
              new RewriteCause(
                  classId,
                  rule.index(),
                  RewriteReason.DETACH,
                  conflict.createExplanation(decision));
          queuedWrites.add(new Write(row, column, null, cause));
        });
  }
}
