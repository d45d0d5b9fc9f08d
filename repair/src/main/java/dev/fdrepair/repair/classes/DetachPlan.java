package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one row that must become NULL to take it out of some groups. A NULL violates the
 * upstream groups in which the cell is the dependent, so the row leaves those too.
 */
final class DetachPlan {
  /** Exceeds the cost of every feasible plan, and cannot overflow when summed over all rules. */
  private static final long INFEASIBLE_COST = 1L << 44;

  private final Protection protection;
  private final ActiveRow row;
  private final Map<Integer, GroupVote> conflictsByColumn = new TreeMap<>();
  private long cost;

  DetachPlan(Protection protection, ActiveRow row) {
    this.protection = protection;
    this.row = row;
  }

  /** Detaches the row from each of {@code votes} whose winner is not {@code value}. */
  void leaveConflictingGroups(List<GroupVote> votes, @Nullable Value value) {
    for (GroupVote vote : votes) {
      if (vote.hasWinner(value)) {
        continue;
      }
      if (protection.isRigid(vote.getRule())) {
        cost += INFEASIBLE_COST;
      } else {
        leaveGroup(vote.getRule(), vote);
      }
    }
  }

  /** Returns an estimate of the number of cells that the plan sets to NULL, in all rows. */
  long getCost() {
    return cost;
  }

  /** Returns each column to set to NULL, with the conflicting vote that caused it. */
  Map<Integer, GroupVote> getConflictsByColumn() {
    return conflictsByColumn;
  }

  private void leaveGroup(Rule rule, GroupVote conflict) {
    int column = protection.getDetachColumn(rule);
    if (conflictsByColumn.putIfAbsent(column, conflict) != null) {
      return;
    }
    cost++;
    for (GroupVote upstream : row.getVotes(column)) {
      if (upstream.getLeader() == null) {
        continue;
      }
      if (protection.isRigid(upstream.getRule())) {
        // The row cannot leave this group, so the NULL will spread to all its rows.
        cost += upstream.getRowCount() - 1;
      } else {
        leaveGroup(upstream.getRule(), conflict);
      }
    }
  }
}
