package dev.fdrepair.repair.decision.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cell of one version of a row that differs from other rows of one of its groups.
 *
 * @param own the cell's value, with the rows that are right or wrong together with this one
 * @param violation null unless the conflict exists in the table and not only in a candidate repair
 * @param isPropagation whether the conflicting rows hold the value that the candidate has
 *     overwritten
 */
public record Conflict(
    Group group,
    int column,
    Violation.Side own,
    Violation.Side conflicting,
    @Nullable Violation violation,
    boolean isPropagation) {
  /** Returns the violation of a conflict that exists in the table. */
  public Violation getViolation() {
    return Objects.requireNonNull(violation);
  }
}
