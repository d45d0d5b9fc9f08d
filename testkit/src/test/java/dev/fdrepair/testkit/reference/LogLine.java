package dev.fdrepair.testkit.reference;

import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;

/** The placement-independent fields of a rewrite in a table whose primary key is column 0. */
record LogLine(
    Value key, int column, Value newValue, long classId, int ruleIndex, RewriteReason reason) {
  LogLine(RowBatch batch, Rewrite rewrite) {
    this(
        batch.getColumn(0).getValue(rewrite.row()),
        rewrite.column(),
        rewrite.newValue(),
        rewrite.classId(),
        rewrite.ruleIndex(),
        rewrite.reason());
  }

  LogLine(RewriteEntry entry) {
    this(
        entry.key().values().getFirst(),
        entry.column(),
        entry.newValue(),
        entry.classId(),
        entry.ruleIndex(),
        entry.reason());
  }
}
