package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.table.Snapshot;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recent edits that a pass or a load has overwritten and that agree with a conflicting
 * edit. Without them, frequent passes would revert a gradual change one edit at a time.
 */
final class OverruledEdits {
  /** How long an overruled edit supports a later edit to the same value: 7 days. */
  private static final long OVERRULED_EDIT_RETENTION_MILLIS = 7 * 86_400_000;

  /**
   * The length of a <em>filter</em>: the newest conflicting edit time for each hash of column and
   * value.
   */
  static final int FILTER_LENGTH = 128;

  private OverruledEdits() {}

  /** Enters the conflicting edits of this worker into {@code filter}. */
  static void addConflictingEdits(ViolationSet violations, long[] filter) {
    for (ViolatingRow row : violations.getRows()) {
      for (Violation violation : row.getViolations()) {
        long time = row.getTimeline().getEditTime(violation.getColumn());
        if (time != 0) {
          int slot = findSlot(violation.getColumn(), row.getValue(violation.getColumn()));
          filter[slot] = Math.max(filter[slot], time);
        }
      }
    }
  }

  /**
   * Passes each overruled edit that matches all workers' {@code filter}, with its violation id, to
   * {@code consumer}.
   */
  static void emitEdits(
      RuleIndex rules,
      RewriteStates rewrites,
      long[] filter,
      BiConsumer<Value, Violation.Side> consumer) {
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
                      long conflictTime = filter[findSlot(column, edit.newValue())];
                      if (conflictTime != 0
                          && edit.time() >= conflictTime - OVERRULED_EDIT_RETENTION_MILLIS) {
                        emitEdit(
                            rules,
                            new ViolatingRow(rules, rewrites, firstRow + row),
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
      ViolatingRow row,
      int column,
      CellChange edit,
      BiConsumer<Value, Violation.Side> consumer) {
    for (int determinant : rules.getDeterminantsOf(column)) {
      Group group = row.findGroup(determinant, row);
      if (group != null) {
        long editMask = RowTimeline.createEditMask(row.createEntityMask(determinant), edit.time());
        consumer.accept(
            new Violation(rules, group, column).getId(),
            new Violation.Side(edit.newValue(), Support.ofOverruledEdit(editMask)));
      }
    }
  }

  private static int findSlot(int column, @Nullable Value value) {
    return Hashes.getBucket(
        Hashes.mixBits(Hashes.combineHashes(column, Objects.hashCode(value))), FILTER_LENGTH);
  }
}
