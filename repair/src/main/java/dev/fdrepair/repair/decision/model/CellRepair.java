package dev.fdrepair.repair.decision.model;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.Recency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The claim that one cell, and the same cell of the correlated rows, should have another value.
 *
 * @param conflict the conflict that the change resolves
 * @param support the evidence for {@code oldValue}
 * @param isStale whether the old value is no error, but has not yet followed a later change
 * @param time the {@link Recency} of the edit or timestamp that the new value spreads
 * @param share the probability of {@code newValue} among the values that the cell could take
 */
public record CellRepair(
    int column,
    @Nullable Value oldValue,
    @Nullable Value newValue,
    RewriteReason reason,
    Conflict conflict,
    Support support,
    boolean isStale,
    long time,
    double share) {

  /**
   * Returns the claim that {@code loser} should take the value of {@code winner}.
   *
   * @param hasMoved whether the losing row entered the group after its cell was written
   */
  public static CellRepair ofVote(
      Conflict conflict, Violation.Side loser, Violation.Side winner, boolean hasMoved) {
    boolean isMoved = hasMoved || loser.support().hasOnlyMovedRows();
    boolean isSuperseded = !isMoved && winner.support().time() > loser.support().time();
    return new CellRepair(
        conflict.column(),
        loser.value(),
        winner.value(),
        RewriteReason.VOTE,
        conflict,
        loser.support(),
        isSuperseded || (isMoved && loser.support().editCount() == 0),
        isSuperseded ? winner.support().time() : Recency.NONE,
        1);
  }

  /**
   * Returns the claim that this detached key cell should be {@code key}, with probability {@code
   * keyShare}.
   */
  public CellRepair toRecovery(Value key, double keyShare) {
    return new CellRepair(
        column,
        oldValue,
        key,
        RewriteReason.KEY_RECOVERY,
        conflict,
        support,
        false,
        Recency.NONE,
        keyShare);
  }

  public CellRepair withShare(double newShare) {
    return new CellRepair(
        column, oldValue, newValue, reason, conflict, support, isStale, time, newShare);
  }

  public boolean isDetach() {
    return reason == RewriteReason.DETACH;
  }

  /** Returns the evidence for the new value. */
  public Support getNewSupport() {
    return (Objects.equals(conflict.conflicting().value(), newValue)
            ? conflict.conflicting()
            : conflict.own())
        .support();
  }

  /** Whether the new value may be a real change that a load has brought to the other rows only. */
  public boolean followsLoad() {
    return reason == RewriteReason.VOTE
        && !isStale
        && support.loadedRowCount() == 0
        && getNewSupport().loadedRowCount() > 0;
  }

  /** Whether this claims that a client's edit is a mistake. */
  public boolean overrulesEdit() {
    return !isStale && (support.editCount() > 0 || support.time() != Recency.NONE);
  }
}
