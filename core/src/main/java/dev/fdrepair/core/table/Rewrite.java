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
 */
public record Rewrite(
    int row,
    int column,
    @Nullable Value newValue,
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation) {}
