package dev.fdrepair.repair.table;

import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;

/** The fields of a {@link dev.fdrepair.core.table.Rewrite} that the cells of a class can share. */
public record RewriteCause(
    long classId,
    int ruleIndex,
    RewriteReason reason,
    Explanation explanation,
    Decision decision,
    long spreadEditTime) {}
