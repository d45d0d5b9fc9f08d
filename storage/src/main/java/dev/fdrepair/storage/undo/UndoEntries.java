package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.patch.CellRewrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the patch entries of the undo of a load. {@link CellRewrite} describes their fields. */
final class UndoEntries {
  private static final Explanation EXPLANATION =
      new Explanation("restored by the undo of a load", List.of(), 1, List.of());
  private static final int NO_RULE = -1;

  private UndoEntries() {}

  static CellRewrite createEntry(
      List<Value> key,
      int column,
      @Nullable Value value,
      @Nullable Value restoredValue,
      RewriteReason reason,
      long deletionTime) {
    return new CellRewrite(
        key,
        column,
        value,
        restoredValue,
        0,
        NO_RULE,
        reason,
        EXPLANATION,
        0,
        Float.NaN,
        deletionTime,
        null);
  }

  static CellRewrite createSupportEntry(List<Value> key, SpreadFinder.RemovedSupport support) {
    return new CellRewrite(
        key,
        support.rewrite().column(),
        null,
        null,
        support.rewrite().operationId(),
        NO_RULE,
        RewriteReason.UNDO_SUPPORT,
        EXPLANATION,
        support.groupValue(),
        Float.NaN,
        support.count(),
        null);
  }
}
