package dev.fdrepair.storage.patch;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One cell that a patch changes, from its value in the snapshot to its final value. An entry whose
 * two values are equal only sets the cell's exception mark to {@code exception}, or removes it.
 *
 * @param confidence that of the whole decision, or NaN if it is unknown
 * @param spreadEditTime the logical time of the edit whose value this rewrite spreads, or 0. In the
 *     undo of a load, that of the deletion which the entry reverts, if any. A tombstone without one
 *     is that of a deletion which the undo applies. For {@link RewriteReason#UNDO_SUPPORT}, the
 *     number of votes; {@code classId} is then the pass's operation, and {@code decisionId} the
 *     hash of the group and the value.
 * @param exception a mark to set, whose id is {@code decisionId}
 */
public record CellRewrite(
    List<Value> key,
    int column,
    @Nullable Value oldValue,
    @Nullable Value newValue,
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation,
    long decisionId,
    float confidence,
    long spreadEditTime,
    @Nullable ExemptionMark exception) {
  /** Creates a rewrite whose class is a decision of unknown confidence. */
  public CellRewrite(
      List<Value> key,
      int column,
      @Nullable Value oldValue,
      @Nullable Value newValue,
      long classId,
      int ruleIndex,
      RewriteReason reason,
      Explanation explanation) {
    this(
        key,
        column,
        oldValue,
        newValue,
        classId,
        ruleIndex,
        reason,
        explanation,
        classId,
        Float.NaN,
        0,
        null);
  }

  /** Whether the entry changes a value, and is therefore a line of the rewrite log. */
  public boolean isLogged() {
    return !Objects.equals(oldValue, newValue);
  }
}
