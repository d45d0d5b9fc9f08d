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
 */
public record Rewrite(
    int row,
    int column,
    @Nullable Value newValue,
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation,
    long spreadEditTime) {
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
