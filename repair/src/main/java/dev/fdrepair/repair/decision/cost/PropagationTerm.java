package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.table.Recency;
import java.util.Arrays;
import java.util.Objects;

/** The cost of a repair extending from the correlated rows to all rows of another group. */
record PropagationTerm(RuleIndex rules, ErrorModel errors, SupportTerm supportTerm) {
  /** The cost of claiming that an error extends into another group. */
  private static final double PROPAGATION_COST = 2;

  double computeCost(Candidate candidate, Conflict conflict) {
    CellRepair repair = Objects.requireNonNull(candidate.findRepair(conflict.column()));
    // One row's move makes no other row stale, but a recent change does, and so does a detach that
    // it causes.
    boolean isStale = repair.isStale() && (repair.time() != Recency.NONE || repair.isDetach());
    double cost =
        supportTerm.computeCost(
            isStale ? conflict.conflicting().support() : estimateClass(candidate, repair, conflict),
            conflict,
            isStale);
    // The other rows have no conflict with their key, so for them another key is a further error.
    if ((repair.isStale() && !isStale) || repair.reason() == RewriteReason.KEY_RECOVERY) {
      return cost + errors.getErrorCost(conflict.column(), 0);
    }
    Support own = repair.support();
    return Math.max(
            0,
            cost
                - supportTerm.computeCost(
                    Support.ofUnreadRows(own.rowCount(), own.weight(), own.time()),
                    conflict,
                    isStale))
        + (isStale ? 0 : PROPAGATION_COST);
  }

  /**
   * Estimates the cells to which a repair propagates. Two independent keys link groups into a class
   * of unknown size, which the number of rows with the old value bounds if that is a key.
   */
  private Support estimateClass(Candidate candidate, CellRepair repair, Conflict conflict) {
    Support conflictingRows = conflict.conflicting().support();
    int causeKey = rules.getKeyColumns(repair.conflict().group().getDeterminant())[0];
    int otherKey = rules.getKeyColumns(conflict.group().getDeterminant())[0];
    if (repair.reason() == RewriteReason.VOTE
        && !rules.hasPath(causeKey, otherKey)
        && !rules.hasPath(otherKey, causeKey)) {
      for (Candidate.Move move : candidate.getMoves()) {
        if (move.source() != null
            && Arrays.equals(
                rules.getKeyColumns(move.determinant()), new int[] {repair.column()})) {
          long rowCount = Math.max(conflictingRows.rowCount(), move.source().getRowCount());
          return Support.ofUnreadRows(rowCount, rowCount, conflictingRows.time());
        }
      }
    }
    return conflictingRows;
  }
}
