package dev.fdrepair.repair.decision.model;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.Recency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The claim that one cell, and the same cell of the correlated rows, should have another value. One
 * thread at a time may use it.
 */
public final class CellRepair {
  private final int column;
  private final @Nullable Value oldValue;
  private final @Nullable Value newValue;
  private final RewriteReason reason;
  private final Conflict conflict;
  private final Support support;
  private final boolean isStale;
  private final long time;
  private final double share;

  private final Support newSupport;
  private double valueEvidence = Double.NaN;

  /**
   * Creates an instance.
   *
   * @param conflict the conflict that the change resolves
   * @param support the evidence for {@code oldValue}
   * @param isStale whether the old value is no error, but has not yet followed a later change
   * @param time the {@link Recency} of the edit or timestamp that the new value spreads
   * @param share the probability of {@code newValue} among the values that the cell could take
   */
  public CellRepair(
      int column,
      @Nullable Value oldValue,
      @Nullable Value newValue,
      RewriteReason reason,
      Conflict conflict,
      Support support,
      boolean isStale,
      long time,
      double share) {
    this.column = column;
    this.oldValue = oldValue;
    this.newValue = newValue;
    this.reason = reason;
    this.conflict = conflict;
    this.support = support;
    this.isStale = isStale;
    this.time = time;
    this.share = share;
    newSupport =
        (Objects.equals(conflict.conflicting().value(), newValue)
                ? conflict.conflicting()
                : conflict.own())
            .support();
  }

  public int column() {
    return column;
  }

  public @Nullable Value oldValue() {
    return oldValue;
  }

  public @Nullable Value newValue() {
    return newValue;
  }

  public RewriteReason reason() {
    return reason;
  }

  public Conflict conflict() {
    return conflict;
  }

  public Support support() {
    return support;
  }

  public boolean isStale() {
    return isStale;
  }

  public long time() {
    return time;
  }

  public double share() {
    return share;
  }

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
    return newSupport;
  }

  /** Returns what the form of the old value says against it, or NaN if that is not yet stored. */
  public double getValueEvidence() {
    return valueEvidence;
  }

  public void setValueEvidence(double evidence) {
    valueEvidence = evidence;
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

  @Override
  public boolean equals(@Nullable Object object) {
    return this == object
        || (object instanceof CellRepair other
            && column == other.column
            && reason == other.reason
            && isStale == other.isStale
            && time == other.time
            && Double.compare(share, other.share) == 0
            && Objects.equals(newValue, other.newValue)
            && Objects.equals(oldValue, other.oldValue)
            && conflict.equals(other.conflict)
            && support.equals(other.support));
  }

  @Override
  public int hashCode() {
    return Objects.hash(column, newValue, reason, conflict);
  }
}
