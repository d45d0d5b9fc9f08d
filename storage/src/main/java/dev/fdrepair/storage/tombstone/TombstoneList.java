package dev.fdrepair.storage.tombstone;

import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tombstones of a base. Immutable.
 *
 * @param segments the oldest first; a key's tombstone hides those in older segments
 */
public record TombstoneList(List<TombstoneSegment> segments) {
  public static final TombstoneList EMPTY = new TombstoneList(List.of());

  public boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Returns the latest tombstone of {@code key}, which may have expired. */
  public @Nullable Tombstone findTombstone(PrimaryKey key) {
    Tombstone tombstone = findEntry(key);
    return tombstone == null || tombstone.isRemoved() ? null : tombstone;
  }

  /** Like {@link #findTombstone}, but also returns the entry by which an undo has removed one. */
  @Nullable Tombstone findEntry(PrimaryKey key) {
    for (TombstoneSegment tombstones : segments.reversed()) {
      int row = tombstones.segment().findRow(key);
      if (row != Segment.NO_ROW) {
        return tombstones.readTombstone(row);
      }
    }
    return null;
  }

  /** Passes on each key whose latest tombstone is that of a delete at the logical {@code time}. */
  public void forEachKeyDeletedAt(long time, Consumer<PrimaryKey> action) {
    for (int index = 0; index < segments.size(); index++) {
      TombstoneSegment tombstones = segments.get(index);
      var later = new TombstoneList(segments.subList(index + 1, segments.size()));
      for (int row = 0; tombstones.latestTime() >= time && row < tombstones.getRowCount(); row++) {
        if (tombstones.readTombstone(row).stored().getTime() == time
            && later.findEntry(tombstones.segment().getKey(row)) == null) {
          action.accept(tombstones.segment().getKey(row));
        }
      }
    }
  }

  /** Returns the time of the latest delete, or 0. */
  public long getLatestTime() {
    return segments.stream().mapToLong(TombstoneSegment::latestTime).max().orElse(0);
  }

  public void collectFileNames(Set<String> names) {
    segments.stream()
        .filter(TombstoneSegment::isDurable)
        .forEach(segment -> names.add(segment.fileName()));
  }
}
