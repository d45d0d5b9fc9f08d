package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides and writes the cells of active rows, without communication. A decision depends only on
 * the row's frozen votes and on the row's own history, so the order of the rows is irrelevant.
 */
final class RowResolver {
  /** The iterations for which a row waits for its neighbours to change before it detaches. */
  private static final int DETACH_DELAY = 1;

  /** The iterations for which a row waits for a provisional or a merging group. */
  private static final int MAX_IDLE_ITERATIONS = 2;

  /** A cell that votes have rewritten this often keeps its value, which ends oscillations. */
  private static final int MAX_VOTE_REWRITES = 2;

  private final WorkingTable table;
  private final Protection protection;
  private final Map<Cell, Integer> voteRewriteCounts = new HashMap<>();
  private final Set<Cell> detachedCells = new HashSet<>();
  private Int2IntMap idleCountsByRow = new Int2IntOpenHashMap();

  private record Cell(int row, int column) {}

  RowResolver(WorkingTable table, Protection protection) {
    this.table = table;
    this.protection = protection;
  }

  boolean isDetached(int row, int column) {
    return detachedCells.contains(new Cell(row, column));
  }

  /** Whether {@link #resolveRows} can have a reason not to give the cell its group's winner. */
  boolean mayDetach(int row, int column) {
    return protection.getGraph().getUpstreamRules(column).size() > 1 || isFixed(row, column);
  }

  /** Votes, merges or detaches each losing cell whose inputs are settled. */
  void resolveRows(List<ActiveRow> rows) {
    Int2IntMap nextIdleCounts = new Int2IntOpenHashMap();
    for (ActiveRow row : rows) {
      int idleCount = idleCountsByRow.get(row.getIndex());
      if (!resolveRow(row, idleCount)) {
        nextIdleCounts.put(row.getIndex(), idleCount + 1);
      }
    }
    idleCountsByRow = nextIdleCounts;
  }

  /** Detaches each row from every group whose winner it does not hold. */
  void detachRows(List<ActiveRow> rows) {
    for (ActiveRow row : rows) {
      var plan = new DetachPlan(protection, row);
      row.getDisputedColumns().stream()
          .forEach(
              column -> plan.leaveConflictingGroups(row.getVotes(column), row.getValue(column)));
      applyDetachPlan(row.getIndex(), plan);
    }
  }

  /** Returns whether the row changed. A detach overrides a vote on the same cell. */
  private boolean resolveRow(ActiveRow row, int idleCount) {
    List<GroupVote> adoptedVotes = new ArrayList<>();
    var plan = new DetachPlan(protection, row);
    boolean mayWait = idleCount < MAX_IDLE_ITERATIONS;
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
          adoptedVotes.add(cheapest);
          value = cheapest.getWinner();
        }
      }
      if (idleCount >= DETACH_DELAY) {
        plan.leaveConflictingGroups(votes, value);
      }
    }
    adoptedVotes.forEach(vote -> applyVote(row.getIndex(), vote));
    applyDetachPlan(row.getIndex(), plan);
    return !adoptedVotes.isEmpty() || !plan.getConflictsByColumn().isEmpty();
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

  private boolean isFixed(int row, int column) {
    return protection.isProtected(column)
        || isDetached(row, column)
        || voteRewriteCounts.getOrDefault(new Cell(row, column), 0) >= MAX_VOTE_REWRITES;
  }

  private void applyVote(int row, GroupVote vote) {
    int column = vote.getRule().dependent();
    table.setValue(row, column, vote.getWinner(), vote.createVoteCause());
    voteRewriteCounts.merge(new Cell(row, column), 1, Integer::sum);
  }

  private void applyDetachPlan(int row, DetachPlan plan) {
    plan.getConflictsByColumn()
        .forEach((column, conflict) -> {
          Rule rule = conflict.getRule();
          Decision decision =
              protection.isProtected(rule.dependent())
                  ? Decision.PROTECTED_DEPENDENT
                  : Decision.CONFLICTING_GROUPS;
          long classId = ClassIds.forRow(table.hashPrimaryKey(row), column, null);
          table.setValue(
              row,
              column,
              null,
              new RewriteCause(
                  classId,
                  rule.index(),
                  RewriteReason.DETACH,
                  conflict.createExplanation(decision)));
          detachedCells.add(new Cell(row, column));
        });
  }
}
