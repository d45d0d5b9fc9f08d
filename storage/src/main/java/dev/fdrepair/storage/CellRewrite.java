package dev.fdrepair.storage;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One cell that a patch changes, from its value in the snapshot to its final value. */
public record CellRewrite(
    List<Value> key,
    int column,
    @Nullable Value oldValue,
    @Nullable Value newValue,
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation) {}
