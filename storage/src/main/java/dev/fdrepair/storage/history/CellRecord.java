package dev.fdrepair.storage.history;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RewriteDigest;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRewriteDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history of one cell, decoded from a {@link CellEntry}. Mutable, and confined to one thread.
 */
final class CellRecord {
  static final List<RowHistory.Feature> FEATURES = List.of(RowHistory.Feature.values());
  static final List<CellOrigin> ORIGINS = List.of(CellOrigin.values());

  CellHistory history;

  /** See the fields of {@code StoredCellHistory}. */
  long changePosition;

  long rewritePosition;
  long replacedWritePosition;
  ValuePositions valuePositions;
  boolean mayLackChanges;
  private long overruledEditTime;
  private int overrulingRewriteCount;

  /**
   * Decodes {@code entry}.
   *
   * @param insertion the history of the row's unchanged cells
   * @param value the cell's current value, which {@link #encodeCell} does not depend on
   */
  CellRecord(CellEntry entry, CellHistory insertion, @Nullable Value value) {
    StoredCellHistory stored = entry.otherFields();
    ExemptionMark exception = stored.hasExceptionId() ? decodeException(stored) : null;
    history =
        new CellHistory(
            insertion.insertOrigin(),
            insertion.insertTime(),
            entry.listChanges(value),
            insertion.isNew(),
            exception,
            stored.hasRewriteDigest() ? decodeDigest(stored.getRewriteDigest()) : null);
    changePosition = entry.changePosition();
    rewritePosition = stored.getRewritePosition();
    replacedWritePosition = entry.replacedWritePosition();
    valuePositions = ValuePositions.decodePositions(stored, changePosition);
    mayLackChanges = stored.getMayLackChanges();
    overruledEditTime = stored.getOverruledEditTime();
    overrulingRewriteCount = stored.getOverrulingRewriteCount();
  }

  static RewriteDigest decodeDigest(StoredRewriteDigest stored) {
    return new RewriteDigest(stored.getReplacedHashesList(), stored.getIsRepeatedLoad());
  }

  static ExemptionMark decodeException(StoredCellHistory stored) {
    return new ExemptionMark(
        stored.getExceptionId(),
        stored.getExceptionDeterminantsList(),
        stored.getExceptionChangedColumnsList());
  }

  /** Converts a stamp of format version 1, which has an edit's time but none of its values. */
  static StoredCellHistory migrateStamp(StoredCellStamp stamp, int column, long insertPosition) {
    StoredCellHistory.Builder cell =
        StoredCellHistory.newBuilder()
            .setColumn(column)
            .setChangePosition(stamp.getWritePosition());
    long editTime = stamp.getWritePosition() == insertPosition ? 0 : stamp.getEditTimeMillis();
    if (stamp.getRewriteCount() > 0) {
      cell.setOverruledEditTime(editTime).setOverrulingRewriteCount(stamp.getRewriteCount());
      cell.addChanges(encodeOrigin(CellOrigin.REWRITE, stamp.getEditTimeMillis()));
    } else if (editTime != 0) {
      cell.addChanges(encodeOrigin(CellOrigin.EDIT, editTime));
    }
    return cell.build();
  }

  /** Only a history that is shorter than its limit, and always was, has evicted no change. */
  boolean hasAllChanges() {
    List<CellChange> changes = history.changes();
    return !mayLackChanges
        && (changes.isEmpty()
            || (changes.size() < CellHistory.RETAINED_CHANGE_COUNT && history.digest() == null));
  }

  void addChange(CellChange change) {
    history = history.withChange(change);
    boolean isStillOverruled = overrulingRewriteCount > 0 && change.origin().isMadeByPass();
    overrulingRewriteCount = isStillOverruled ? overrulingRewriteCount + 1 : 0;
  }

  void undoRewrite(@Nullable Value value, @Nullable Value restoredValue, WriteStamp stamp) {
    int rewriteCount = history.countRewrites();
    history = history.withUndo(value, restoredValue, stamp.time());
    valuePositions =
        valuePositions.withUndo(
            stamp.position(),
            rewriteCount - history.countRewrites(),
            history.countRewrites() > 0,
            changePosition);
    if (overrulingRewriteCount > 0 && --overrulingRewriteCount == 0) {
      List<CellChange> changes =
          overruledEditTime == 0
              ? List.of()
              : List.of(new CellChange(CellOrigin.EDIT, overruledEditTime, null, restoredValue));
      history =
          new CellHistory(
              history.insertOrigin(),
              history.insertTime(),
              changes,
              history.isNew(),
              history.exception());
    }
  }

  /**
   * Replaces the last change, which wrote {@code restoredValue}, with the undo at {@code stamp}.
   */
  void replaceEditWithUndo(@Nullable Value restoredValue, WriteStamp stamp) {
    List<CellChange> changes = history.changes();
    valuePositions = valuePositions.withoutEdit(stamp.position());
    if (changes.size() > 1 && changes.get(1).origin().isMadeByPass()) {
      history =
          new CellHistory(
              history.insertOrigin(),
              history.insertTime(),
              changes.subList(1, changes.size()),
              history.isNew(),
              history.exception());
      undoRewrite(changes.getFirst().oldValue(), restoredValue, stamp);
    } else { // The history has forgotten a long rewrite.
      boolean restoresRewrite = valuePositions.replacedPositions().size() > 1;
      valuePositions =
          valuePositions.withUndo(stamp.position(), 1, restoresRewrite, changePosition);
    }
  }

  CellEntry encodeCell(int column) {
    return new CellEntry(
        column, changePosition, replacedWritePosition, encodeOtherFields(), history.changes());
  }

  private StoredCellHistory encodeOtherFields() {
    if (rewritePosition == 0
        && !mayLackChanges
        && valuePositions.isImpliedBy(changePosition)
        && history.digest() == null
        && history.exception() == null
        && overrulingRewriteCount <= 0) {
      return StoredCellHistory.getDefaultInstance();
    }
    StoredCellHistory.Builder cell =
        StoredCellHistory.newBuilder()
            .setRewritePosition(rewritePosition)
            .setMayLackChanges(mayLackChanges);
    valuePositions.encodePositions(cell, changePosition);
    RewriteDigest digest = history.digest();
    if (digest != null) {
      cell.getRewriteDigestBuilder()
          .addAllReplacedHashes(digest.replacedHashes())
          .setIsRepeatedLoad(digest.isRepeatedLoad());
    }
    ExemptionMark exception = history.exception();
    if (exception != null) {
      cell.setExceptionId(exception.id())
          .addAllExceptionDeterminants(exception.determinantColumns())
          .addAllExceptionChangedColumns(exception.changedColumns());
    }
    if (overrulingRewriteCount > 0) {
      cell.setOverruledEditTime(overruledEditTime)
          .setOverrulingRewriteCount(overrulingRewriteCount);
    }
    return cell.build();
  }

  /** Returns one bit, at its ordinal, for each {@link RowHistory.Feature} of {@code cell}. */
  static int getFeatureBits(CellEntry cell) {
    int bits =
        cell.otherFields().hasExceptionId()
            ? 1 << FEATURES.indexOf(RowHistory.Feature.EXCEPTION)
            : 0;
    boolean hasLaterEdit = false;
    for (int i = 0; i < cell.changes().size(); i++) {
      CellOrigin origin = cell.changes().get(i).origin();
      bits |= 1 << FEATURES.indexOf(RowHistory.Feature.CHANGE);
      if (origin.isEditOrSpreadEdit()) {
        bits |= 1 << FEATURES.indexOf(RowHistory.Feature.EDIT);
        if (i > 0 && !hasLaterEdit && origin == CellOrigin.EDIT) {
          bits |= 1 << FEATURES.indexOf(RowHistory.Feature.OVERRULED_EDIT);
        }
        hasLaterEdit = true;
      }
    }
    return bits;
  }

  private static StoredCellChange.Builder encodeOrigin(CellOrigin origin, long time) {
    return StoredCellChange.newBuilder().setOrigin(ORIGINS.indexOf(origin)).setTime(time);
  }
}
