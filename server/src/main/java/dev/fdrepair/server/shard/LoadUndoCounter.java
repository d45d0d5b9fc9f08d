package dev.fdrepair.server.shard;

import dev.fdrepair.client.load.proto.LoadUndoCounts;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.CellRewrite;
import java.util.BitSet;
import java.util.List;

/** Corrects the counts of a load's undo for the writes between its marker and its commit. */
final class LoadUndoCounter {
  private LoadUndoCounter() {}

  /** Moves the superseded entries of {@code log} from the staged counts to the skipped ones. */
  static void countSupersededEntries(RewriteLog log, OperationCounts.Builder counts) {
    LoadUndoCounts.Builder rows = counts.getLoadUndoBuilder();
    List<Value> lastRestoredKey = List.of();
    BitSet entries = log.getSupersededEntries();
    for (int index = entries.nextSetBit(0); index >= 0; index = entries.nextSetBit(index + 1)) {
      CellRewrite entry = log.getEntry(index).rewrite();
      RewriteReason reason = entry.reason();
      if (reason == RewriteReason.UNDO_INSERT) {
        rows.setDeletedRows(rows.getDeletedRows() - 1).setSkippedRows(rows.getSkippedRows() + 1);
      } else if (reason == RewriteReason.UNDO_DELETE && !entry.key().equals(lastRestoredKey)) {
        lastRestoredKey = entry.key();
        rows.setRestoredRows(rows.getRestoredRows() - 1).setSkippedRows(rows.getSkippedRows() + 1);
      } else if (entry.isLogged()
          && (reason == RewriteReason.UNDO || reason == RewriteReason.UNDO_UPDATE)) {
        counts
            .setRestoredCells(counts.getRestoredCells() - 1)
            .setSkippedCells(counts.getSkippedCells() + 1);
        rows.setRevertedRewrites(
            rows.getRevertedRewrites() - (reason == RewriteReason.UNDO ? 1 : 0));
      }
    }
  }
}
