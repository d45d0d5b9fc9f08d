package dev.fdrepair.repair.decision.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cell of one version of a row that differs from other rows of one of its groups. One thread at a
 * time may use it.
 */
public final class Conflict {
  private final Group group;
  private final int column;
  private final Violation.Side own;
  private final Violation.Side conflicting;
  private final @Nullable Violation violation;
  private final boolean isPropagation;

  // All candidates of a row share these repairs, and so the evidence that each stores.
  private @Nullable CellRepair vote;
  private @Nullable CellRepair movedRowVote;
  private @Nullable CellRepair reverseVote;

  /**
   * Creates an instance.
   *
   * @param own the cell's value, with the rows that are right or wrong together with this one
   * @param violation null unless the conflict exists in the table and not only in a candidate
   *     repair
   * @param isPropagation whether the conflicting rows hold the value that the candidate has
   *     overwritten
   */
  public Conflict(
      Group group,
      int column,
      Violation.Side own,
      Violation.Side conflicting,
      @Nullable Violation violation,
      boolean isPropagation) {
    this.group = group;
    this.column = column;
    this.own = own;
    this.conflicting = conflicting;
    this.violation = violation;
    this.isPropagation = isPropagation;
  }

  public Group group() {
    return group;
  }

  public int column() {
    return column;
  }

  public Violation.Side own() {
    return own;
  }

  public Violation.Side conflicting() {
    return conflicting;
  }

  public @Nullable Violation violation() {
    return violation;
  }

  public boolean isPropagation() {
    return isPropagation;
  }

  /** Returns the violation of a conflict that exists in the table. */
  public Violation getViolation() {
    return Objects.requireNonNull(violation);
  }

  /**
   * Returns the repair in which the cell takes the conflicting value.
   *
   * @param hasMoved whether the row entered the group after its cell was written
   */
  public CellRepair getVote(boolean hasMoved) {
    CellRepair repair = hasMoved ? movedRowVote : vote;
    if (repair == null) {
      repair = CellRepair.ofVote(this, own, conflicting, hasMoved);
      movedRowVote = hasMoved ? repair : movedRowVote;
      vote = hasMoved ? vote : repair;
    }
    return repair;
  }

  /** Returns the repair in which the conflicting rows take the cell's value. */
  public CellRepair getReverseVote() {
    if (reverseVote == null) {
      reverseVote = CellRepair.ofVote(this, conflicting, own, false);
    }
    return reverseVote;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return this == object
        || (object instanceof Conflict other
            && group == other.group
            && column == other.column
            && violation == other.violation
            && isPropagation == other.isPropagation
            && own.equals(other.own)
            && conflicting.equals(other.conflicting));
  }

  @Override
  public int hashCode() {
    return Objects.hash(group, column, own, conflicting);
  }
}
