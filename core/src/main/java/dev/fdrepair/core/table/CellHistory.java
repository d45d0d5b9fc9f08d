package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a cell got its value. Immutable, and independent of shards, replicas and compaction.
 *
 * @param insertOrigin {@link CellOrigin#LOAD} or {@link CellOrigin#INSERT}: what inserted the row
 * @param insertTime the {@linkplain CellChange#time logical time} of the row's insertion
 * @param changes the changes since the insertion, the latest first. It retains the last three, the
 *     last three edits or spread edits, and the last change of each origin. A pass evicts no change
 *     that an undo would restore.
 * @param isNew whether a client or a load inserted the row or changed the cell after the snapshot
 *     of the last repair that committed and was not undone
 * @param exception the mark that is in force, if any
 * @param digest null unless a long value or a load has evicted a change that it describes
 */
public record CellHistory(
    CellOrigin insertOrigin,
    long insertTime,
    List<CellChange> changes,
    boolean isNew,
    @Nullable ExemptionMark exception,
    @Nullable RewriteDigest digest) {
  /** How many of the last changes, and of the last edits or spread edits, a history retains. */
  public static final int RETAINED_CHANGE_COUNT = 3;

  /** A longer value is forgotten once it is replaced, which bounds the size of a history. */
  private static final int MAX_RETAINED_VALUE_BYTES = 512;

  public CellHistory {
    changes = List.copyOf(changes);
  }

  /** Creates a history without a digest. */
  public CellHistory(
      CellOrigin insertOrigin,
      long insertTime,
      List<CellChange> changes,
      boolean isNew,
      @Nullable ExemptionMark exception) {
    this(insertOrigin, insertTime, changes, isNew, exception, null);
  }

  /** Returns the history of a cell whose row has just been inserted. */
  public static CellHistory ofInsert(CellOrigin origin, long time) {
    return new CellHistory(origin, time, List.of(), true, null);
  }

  /** Returns the origin of the current value. */
  public CellOrigin getOrigin() {
    return changes.isEmpty() ? insertOrigin : changes.getFirst().origin();
  }

  /** Returns the logical time of the current value. */
  public long getWriteTime() {
    return changes.isEmpty() ? insertTime : changes.getFirst().time();
  }

  /** Returns the last edit or spread edit, even if a pass or a load has replaced its value. */
  public @Nullable CellChange findLastEdit() {
    for (CellChange change : changes) {
      if (change.origin().isEditOrSpreadEdit()) {
        return change;
      }
    }
    return null;
  }

  /** Returns the last change that has {@code origin}. */
  public @Nullable CellChange findLastChange(CellOrigin origin) {
    for (CellChange change : changes) {
      if (change.origin() == origin) {
        return change;
      }
    }
    return null;
  }

  /**
   * Whether the {@linkplain CellChange#oldValue old value} of the change at {@code index} is
   * certain. A NULL in the earliest retained change may stand for a value that was {@linkplain
   * #isTooLong too long}.
   */
  public boolean isOldValueKnown(int index) {
    return changes.get(index).oldValue() != null || index < changes.size() - 1;
  }

  /** Returns the history after {@code change}. */
  public CellHistory withChange(CellChange change) {
    List<CellChange> retained = new ArrayList<>();
    boolean replacesLongValue = isTooLong(change.oldValue());
    retained.add(
        replacesLongValue
            ? new CellChange(change.origin(), change.time(), null, change.newValue())
            : change);
    EnumSet<CellOrigin> origins = EnumSet.of(change.origin());
    int editCount = change.origin().isEditOrSpreadEdit() ? 1 : 0;
    int firstPinnedIndex =
        change.origin().isMadeByPass() ? countLeadingPassChanges() - 1 : changes.size();
    for (int index = 0; !replacesLongValue && index < changes.size(); index++) {
      CellChange older = changes.get(index);
      boolean isLastOfOrigin = origins.add(older.origin());
      boolean isRecentEdit =
          older.origin().isEditOrSpreadEdit() && ++editCount <= RETAINED_CHANGE_COUNT;
      if (isLastOfOrigin
          || isRecentEdit
          || retained.size() < RETAINED_CHANGE_COUNT
          || index >= firstPinnedIndex) {
        retained.add(older);
      }
    }
    return new CellHistory(
        insertOrigin,
        insertTime,
        retained,
        isNew || !change.origin().isMadeByPass(),
        null,
        updateDigest(change));
  }

  /** Counts the retained changes by passes since the last edit or load that are not undone. */
  public int countRewrites() {
    return digest == null ? countLeadingPassChanges() : digest.replacedHashes().size();
  }

  /** Whether passes have replaced {@code writtenValue}, which a client or a load wrote last. */
  public boolean isRewriteOf(@Nullable Value writtenValue) {
    if (digest != null) {
      return digest.isRewriteOf(writtenValue);
    }
    int index = countLeadingPassChanges() - 1;
    return index >= 0
        && isOldValueKnown(index)
        && Objects.equals(changes.get(index).oldValue(), writtenValue);
  }

  /** Whether the last edit or load was a load that only repeated the value that passes replaced. */
  public boolean isRepeatedLoad() {
    if (digest != null) {
      return digest.isRepeatedLoad();
    }
    int loadIndex = countLeadingPassChanges();
    if (loadIndex == changes.size() || changes.get(loadIndex).origin() != CellOrigin.LOAD) {
      return false;
    }
    for (int index = loadIndex + 1;
        index < changes.size() && changes.get(index).origin().isMadeByPass();
        index++) {
      if (Objects.equals(changes.get(index).oldValue(), changes.get(loadIndex).newValue())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the history without the pass's change that an undo reverts. If that change is no longer
   * retained, the undo is recorded as a rewrite at {@code time}.
   */
  public CellHistory withUndo(
      @Nullable Value currentValue, @Nullable Value restoredValue, long time) {
    RewriteDigest restoredDigest =
        digest == null ? null : digest.withUndo(currentValue, restoredValue);
    for (int i = 0; i < changes.size() && changes.get(i).origin().isMadeByPass(); i++) {
      List<CellChange> older = changes.subList(i + 1, changes.size());
      if (Objects.equals(changes.get(i).oldValue(), restoredValue)
          && (older.isEmpty() || Objects.equals(older.getFirst().newValue(), restoredValue))) {
        return new CellHistory(insertOrigin, insertTime, older, isNew, exception, restoredDigest);
      }
    }
    CellHistory rewritten =
        withChange(new CellChange(CellOrigin.REWRITE, time, currentValue, restoredValue));
    return digest == null
        ? rewritten
        : new CellHistory(insertOrigin, insertTime, rewritten.changes, isNew, null, restoredDigest);
  }

  /**
   * Returns the history after the undo of a load has replaced {@code currentValue} with {@code
   * restoredValue}. It lacks the load's change and the later ones, unless that has been forgotten.
   */
  public CellHistory withLoadUndo(
      @Nullable Value currentValue, @Nullable Value restoredValue, long time) {
    for (int i = 0; i < changes.size() && changes.get(i).origin() != CellOrigin.EDIT; i++) {
      List<CellChange> older = changes.subList(i + 1, changes.size());
      if (changes.get(i).origin() == CellOrigin.LOAD
          && Objects.equals(changes.get(i).oldValue(), restoredValue)
          && (older.isEmpty() || Objects.equals(older.getFirst().newValue(), restoredValue))) {
        return new CellHistory(insertOrigin, insertTime, older, isNew, null);
      }
    }
    return withChange(new CellChange(CellOrigin.LOAD, time, currentValue, restoredValue));
  }

  /** Returns the history after a client or a load changed {@code column} of the same row. */
  public CellHistory withChangedDeterminant(int column) {
    if (exception == null) {
      return this;
    }
    return withException(
        exception.determinantColumns().contains(column)
            ? null
            : exception.withChangedColumn(column));
  }

  public CellHistory withException(@Nullable ExemptionMark mark) {
    return new CellHistory(insertOrigin, insertTime, changes, isNew, mark, digest);
  }

  public CellHistory withNew(boolean isNewValue) {
    return new CellHistory(insertOrigin, insertTime, changes, isNewValue, exception, digest);
  }

  /** Whether replacing {@code value} makes a history forget it and all earlier changes. */
  public static boolean isTooLong(@Nullable Value value) {
    return value != null && value.getLength() > MAX_RETAINED_VALUE_BYTES;
  }

  private @Nullable RewriteDigest updateDigest(CellChange change) {
    boolean mayEvictRewrite =
        change.origin() == CellOrigin.LOAD && countLeadingPassChanges() >= RETAINED_CHANGE_COUNT;
    if (digest == null && !isTooLong(change.oldValue()) && !mayEvictRewrite) {
      return null;
    }
    if (change.origin().isMadeByPass()) {
      return computeDigest().withRewrite(change.oldValue());
    }
    return change.origin() == CellOrigin.LOAD && getOrigin().isMadeByPass()
        ? computeDigest().withLoad(change.newValue())
        : null;
  }

  private RewriteDigest computeDigest() {
    if (digest != null) {
      return digest;
    }
    var result = new RewriteDigest(List.of(), isRepeatedLoad());
    for (CellChange change : changes.subList(0, countLeadingPassChanges()).reversed()) {
      result = result.withRewrite(change.oldValue());
    }
    return result;
  }

  /** Counts the changes since the last edit or load. The oldest of them has the written value. */
  private int countLeadingPassChanges() {
    int count = 0;
    while (count < changes.size() && changes.get(count).origin().isMadeByPass()) {
      count++;
    }
    return count;
  }
}
