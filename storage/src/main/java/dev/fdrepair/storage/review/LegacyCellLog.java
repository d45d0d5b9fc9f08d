package dev.fdrepair.storage.review;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.RewriteDigest;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders one cell's rewrites relative to a rejected pass, from the cell's log entries. A history
 * that was merged up to {@link HistoryRecord#LEGACY_EXCEPTION_VERSION} has no positions for them.
 *
 * <p>A log does not show whether it was committed. So an entry proves only its old value, and its
 * rewrite counts if the history has it too. Without entries, every query returns false.
 */
final class LegacyCellLog {
  private record Transition(long oldHash, long newHash) {
    static Transition of(@Nullable Value oldValue, @Nullable Value newValue) {
      return new Transition(RewriteDigest.hashValue(oldValue), RewriteDigest.hashValue(newValue));
    }

    /** A history has NULL for an old value that it did not retain. */
    boolean matchesChange(CellChange change) {
      Transition recorded = of(change.oldValue(), change.newValue());
      return change.origin().isMadeByPass()
          && recorded.newHash == newHash
          && (change.oldValue() == null || recorded.oldHash == oldHash);
    }
  }

  private final MergedRow row;
  private final int column;
  private final long markerPosition;

  /** The legacy rewrites after the marker that no legacy undo has reverted. */
  private final Multiset<Transition> laterRewrites = HashMultiset.create();

  /** The last entry up to the marker, if it is a rewrite that no legacy undo has reverted. */
  private @Nullable Transition markerRewrite;

  private boolean isEarlierRewriteUndone;
  private long firstLaterPosition = Long.MAX_VALUE;

  /** The first entry after the last write, whose old value is the written one. */
  private @Nullable Transition firstEntryAfterWrite;

  LegacyCellLog(MergedRow row, int column, long markerPosition) {
    this.row = row;
    this.column = column;
    this.markerPosition = markerPosition;
  }

  /** Expects the entries in the order of their logs. */
  void addEntry(RewriteLog log, LogEntry entry) {
    CellRewrite rewrite = entry.rewrite();
    var transition = Transition.of(rewrite.oldValue(), rewrite.newValue());
    long position = log.getMarkerPosition();
    boolean changesValue = rewrite.isLogged() && !entry.superseded();
    boolean isUndo = rewrite.reason() == RewriteReason.UNDO;
    if (firstEntryAfterWrite == null && !row.isWrittenAfter(column, position)) {
      firstEntryAfterWrite = transition;
    }
    if (position <= markerPosition) {
      markerRewrite = changesValue && !isUndo ? transition : null;
      return;
    }
    firstLaterPosition = Math.min(firstLaterPosition, position);
    if (!changesValue || !log.hasLegacyFormat()) {
      return;
    }
    if (!isUndo) {
      laterRewrites.add(transition);
    } else if (!laterRewrites.remove(
        new Transition(/* oldHash= */ transition.newHash, /* newHash= */ transition.oldHash))) {
      isEarlierRewriteUndone = true;
      markerRewrite = null;
    }
  }

  /** Whether a legacy pass or undo changed the cell after the marker. */
  boolean isChangedByLaterPatch() {
    return isEarlierRewriteUndone
        || laterRewrites.elementSet().stream().anyMatch(this::isInHistory);
  }

  /**
   * Whether a legacy pass rewrote the cell after the marker, other than by repeating the rewrite
   * that was in effect.
   */
  boolean hasNewRewrite() {
    return laterRewrites.elementSet().stream()
        .anyMatch(rewrite -> !rewrite.equals(markerRewrite) && isInHistory(rewrite));
  }

  /** Whether the only changes since the marker are one repeated load and the same correction. */
  boolean hasOnlyRepeatedCorrection() {
    if (markerRewrite == null) {
      return false;
    }
    Value value = row.getValue(column);
    CellHistory history = row.getCellHistory(column);
    return row.getHistory().hasLegacyRepeatedWrite(column, value, markerPosition)
        && !row.getHistory().isChangedAfter(column, firstLaterPosition)
        && history.digest() == null
        && history.isRepeatedLoad()
        && history.countRewrites() == 1
        && markerRewrite.matchesChange(history.changes().getFirst())
        && Objects.equals(history.changes().get(1).oldValue(), value);
  }

  /** Whether the last write by a client or a load wrote {@code value}, and confirmed no rewrite. */
  boolean isLastWrittenValue(@Nullable Value value) {
    return firstEntryAfterWrite != null
        && firstEntryAfterWrite.oldHash == RewriteDigest.hashValue(value)
        && row.getCellHistory(column).changes().stream()
            .noneMatch(change ->
                change.origin().isMadeByPass() && Objects.equals(change.newValue(), value));
  }

  private boolean isInHistory(Transition rewrite) {
    return row.getCellHistory(column).changes().stream().anyMatch(rewrite::matchesChange);
  }
}
