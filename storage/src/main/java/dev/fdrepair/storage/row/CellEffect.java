package dev.fdrepair.storage.row;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RewriteReason;
import org.jspecify.annotations.Nullable;

/**
 * What one entry of a patch does to its cell and to the cell's history.
 *
 * @param newValue may equal the cell's value, and then no change is recorded
 * @param spreadEditTime see {@link dev.fdrepair.core.table.Rewrite#spreadEditTime}
 * @param exception the mark that the cell gets, if any
 */
public record CellEffect(
    int column,
    @Nullable Value newValue,
    RewriteReason reason,
    long spreadEditTime,
    @Nullable ExemptionMark exception,
    boolean clearsException) {
  /** Whether the entry reverts a pass's rewrite. */
  public boolean isUndo() {
    return reason == RewriteReason.UNDO;
  }
}
