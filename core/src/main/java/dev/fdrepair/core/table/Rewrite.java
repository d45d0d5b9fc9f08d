package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/**
 * The final value that a pass gives to one cell of a {@link RowBatch}. It differs from the cell's
 * snapshot value, and a pass emits at most one rewrite per cell.
 *
 * @param row the row's index in its batch
 * @param classId identifies the class; independent of placement, seeds and node count
 * @param ruleIndex the rule that caused the rewrite
 * @param spreadEditTime the logical time of the edit whose value this rewrite spreads, or 0
 * @param decision the decision that this rewrite is part of
 * @param overrulesEdit whether the cell's snapshot value is a client's edit or insert
 */
public record Rewrite(
    int row,
    int column,
    @Nullable Value newValue,
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation,
    long spreadEditTime,
    Decision decision,
    boolean overrulesEdit) {
  /** Creates a rewrite whose class is a decision of unknown confidence. */
  public Rewrite(
      int row,
      int column,
      @Nullable Value newValue,
      long classId,
      int ruleIndex,
      RewriteReason reason,
      Explanation explanation,
      long spreadEditTime) {
    this(
        row,
        column,
        newValue,
        classId,
        ruleIndex,
        reason,
        explanation,
        spreadEditTime,
        Decision.fromClass(classId, ruleIndex, column, newValue),
        false);
  }

  /** Creates a rewrite that spreads no edit. */
  public Rewrite(
      int row,
      int column,
      @Nullable Value newValue,
      long classId,
      int ruleIndex,
      RewriteReason reason,
      Explanation explanation) {
    this(row, column, newValue, classId, ruleIndex, reason, explanation, 0);
  }
}
