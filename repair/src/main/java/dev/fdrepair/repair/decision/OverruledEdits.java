package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.table.Snapshot;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recent edits that a pass or a load has overwritten and that agree with a disputed edit.
 * Without them, frequent passes would revert a gradual change one edit at a time.
 */
final class OverruledEdits {
  /** How long an overruled edit supports a later edit to the same value: 7 days. */
  private static final long OVERRULED_EDIT_RETENTION_MILLIS = 7 * 86_400_000;

  /**
   * The length of a <em>filter</em>: the newest disputed edit time for each hash of column and
   * value.
   */
  static final int FILTER_LENGTH = 128;

  private OverruledEdits() {}

  /** Enters the disputed edits of this worker into {@code filter}. */
  static void addDisputedEdits(DisputeSet disputes, long[] filter) {
    for (DisputedRow row : disputes.getRows()) {
      for (Dispute dispute : row.getDisputes()) {
        long time = row.getTimeline().getEditTime(dispute.getColumn());
        if (time != 0) {
          int slot = findSlot(dispute.getColumn(), row.getValue(dispute.getColumn()));
          filter[slot] = Math.max(filter[slot], time);
        }
      }
    }
  }

  /**
   * Passes each overruled edit that matches all workers' {@code filter}, with its dispute id, to
   * {@code consumer}.
   */
  static void emitEdits(
      RuleIndex rules,
      RewriteStates rewrites,
      long[] filter,
      BiConsumer<Value, Dispute.Side> consumer) {
    Snapshot snapshot = rules.getTable().getSnapshot();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      int firstRow = snapshot.getFirstRow(batchIndex);
      batch.findRowsWithHistory(RowHistory.Feature.OVERRULED_EDIT).stream()
          .filter(row -> !batch.getDeletedRows().get(row))
          .forEach(row ->
              batch
                  .getHistory(row)
                  .cellsByColumn()
                  .forEach((column, cell) -> {
                    CellChange edit = cell.findLastEdit();
                    if (edit != null && RowHistory.Feature.OVERRULED_EDIT.isPresentIn(cell)) {
                      long disputedTime = filter[findSlot(column, edit.newValue())];
                      if (disputedTime != 0
                          && edit.time() >= disputedTime - OVERRULED_EDIT_RETENTION_MILLIS) {
                        emitEdit(
                            rules,
                            new DisputedRow(rules, rewrites, firstRow + row),
                            column,
                            edit,
                            consumer);
                      }
                    }
                  }));
    }
  }

  private static void emitEdit(
      RuleIndex rules,
      DisputedRow row,
      int column,
      CellChange edit,
      BiConsumer<Value, Dispute.Side> consumer) {
    for (int determinant : rules.getDeterminantsOf(column)) {
      Group group = row.findGroup(determinant, row);
      if (group != null) {
        long editMask = RowTimeline.createEditMask(row.createEntityMask(determinant), edit.time());
        consumer.accept(
            new Dispute(rules, group, column).getId(),
            new Dispute.Side(edit.newValue(), Support.ofOverruledEdit(editMask)));
      }
    }
  }

  private static int findSlot(int column, @Nullable Value value) {
    return Hashes.getBucket(
        Hashes.mixBits(Hashes.combineHashes(column, Objects.hashCode(value))), FILTER_LENGTH);
  }
}
