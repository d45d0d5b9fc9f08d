package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link dev.fdrepair.core.table.Rewrite} that the cells of a class can share.
 *
 * @param origin the only source whose rows had the new value, if that is known and is not the
 *     rewritten row's own
 */
public record RewriteCause(
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation,
    Decision decision,
    long spreadEditTime,
    @Nullable Value origin) {
  /** Creates a cause without an origin. */
  public RewriteCause(
      long classId,
      int ruleIndex,
      RewriteReason reason,
      Explanation explanation,
      Decision decision,
      long spreadEditTime) {
    this(classId, ruleIndex, reason, explanation, decision, spreadEditTime, null);
  }
}
