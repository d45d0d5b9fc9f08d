package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.table.Recency;

/** Few edits are mistakes, and it is normal for the other rows not to have followed an edit yet. */
record HistoryTerm() implements CostTerm {
  /** The cost of claiming that a client's edit to a plausible value is a mistake. */
  static final double MISTAKEN_EDIT_COST = 4.5;

  /** The cost of claiming that a whole edit was meant for another row. */
  private static final double WRONG_ROW_EDIT_COST = 6;

  /**
   * The further cost if the client has repeated the edit after a pass had reverted it. It outweighs
   * every suspicion of the value, but not a hundred entities.
   */
  private static final double CONFIRMED_EDIT_COST = 25;

  /** The cost of claiming that cells have not yet followed an edit. */
  static final double STALE_VALUE_COST = 0.5;

  /**
   * The further cost if a row was inserted with the old value after the edit, and none with the
   * new.
   */
  private static final double STALE_INSERT_COST = 1.5;

  /** A real change of a key makes about so many of the row's cells stale. */
  private static final int EXPECTED_STALE_CELL_COUNT = 4;

  /** The cost of each further stale cell in a row that follows a written key. */
  private static final double FURTHER_STALE_CELL_COST = 0.4;

  /** The same in a row that only this pass has moved, which is less certain. */
  private static final double FURTHER_DISPLACED_CELL_COST = 1;

  /**
   * The cost of blaming a cell that the last pass accepted instead of one that has changed since.
   */
  private static final double UNCHANGED_CELL_COST = 3;

  /** The same for the key of the violated group. */
  private static final double UNCHANGED_KEY_COST = 8;

  /** The cost of changing a cell that this pass has already rewritten. */
  private static final double REVISION_COST = 4;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    int staleCount = 0;
    int movedCount = 0;
    boolean hasRewrittenCell = false;
    boolean hasStaleInsert = false;
    boolean hasConfirmedEdit = false;
    double cost = 0;
    for (CellRepair repair : hypothesis.repairs()) {
      hasStaleInsert |= repair.isStale() && isInsertedAfterEdit(repair);
      staleCount += repair.isStale() ? 1 : 0;
      movedCount += repair.isStale() && repair.time() == Recency.NONE ? 1 : 0;
      hasRewrittenCell |=
          !repair.isStale() && !repair.overrulesEdit() && repair.support().isRewritten();
      if (repair.overrulesEdit()) {
        cost += MISTAKEN_EDIT_COST;
        hasConfirmedEdit |=
            hypothesis.isOwn()
                && hypothesis.candidate().getRow().getTimeline().isConfirmedEdit(repair.column());
      }
    }
    boolean followsWrite =
        staleCount > movedCount || hypothesis.candidate().getRow().getTimeline().hasNewEdit();
    // An edit of the wrong row is one mistake, however many cells it has.
    return Math.min(cost, WRONG_ROW_EDIT_COST)
        + (hasConfirmedEdit ? CONFIRMED_EDIT_COST : 0)
        + (staleCount > 0 ? STALE_VALUE_COST : 0)
        + (hasStaleInsert ? STALE_INSERT_COST : 0)
        + Math.max(0, movedCount - EXPECTED_STALE_CELL_COUNT)
            * (followsWrite ? FURTHER_STALE_CELL_COST : FURTHER_DISPLACED_CELL_COST)
        + (hasRewrittenCell ? REVISION_COST : 0)
        + (hypothesis.isOwn() ? computeUnchangedCellCost(hypothesis) : 0);
  }

  /** Whether only the accepted value, and not the edit that supersedes it, has a later insert. */
  private static boolean isInsertedAfterEdit(CellRepair repair) {
    long editTime = Recency.toEditTime(repair.time());
    return editTime != 0
        && repair.support().loads().insertTime() > editTime
        && repair.support().states().acceptedCount() > 0
        && repair.getNewSupport().loads().insertTime() == 0;
  }

  /**
   * Returns the cost of resolving a conflict in a cell that the last pass accepted, although a
   * later write caused it. A cell that only follows another repair costs nothing.
   */
  private static double computeUnchangedCellCost(ErrorHypothesis hypothesis) {
    RowTimeline timeline = hypothesis.candidate().getRow().getTimeline();
    double cost = 0;
    for (int index = 0; index < hypothesis.repairs().size(); index++) {
      CellRepair repair = hypothesis.repairs().get(index);
      Conflict conflict = repair.conflict();
      if (conflict.violation() == null
          || repair.isStale()
          || timeline.getHistory(repair.column()).isNew()) {
        continue;
      }
      if (repair.reason() != RewriteReason.VOTE) {
        return UNCHANGED_KEY_COST;
      }
      if (!timeline.wasConsistent(conflict.group().getDeterminant(), repair.column())) {
        cost = UNCHANGED_CELL_COST;
      }
    }
    return cost;
  }
}
