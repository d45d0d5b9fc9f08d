package dev.fdrepair.storage;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.index.HashIndex;
import dev.fdrepair.storage.segment.Segment;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one overlay with the layers below it, which is computed on first use. Stacks with a
 * common prefix share its merges, so that snapshots and the compaction each merge only the overlays
 * that none of the others has. Thread-safe.
 */
final class LazyMerge {
  private record SegmentColumn(Segment segment, int column) {}

  private final Overlay overlay;
  private final Map<SegmentColumn, ColumnIndex> indexes = new ConcurrentHashMap<>();
  private volatile Supplier<@Nullable SegmentList> result = () -> null;
  private volatile boolean isReleased;
  private volatile @Nullable FileCache cache;

  LazyMerge(Overlay overlay) {
    this.overlay = overlay;
  }

  Overlay getOverlay() {
    return overlay;
  }

  /** Returns the index of one of the overlay's segments, for the lookups before the merge. */
  ColumnIndex getIndex(Segment segment, int column) {
    return indexes.computeIfAbsent(
        new SegmentColumn(segment, column),
        _ -> HashIndex.buildInMemory(segment.getColumn(column), segment.getRowCount()));
  }

  /** Returns the result if it is available at once, and keeps its temporary files mapped. */
  @Nullable SegmentList findResult() {
    SegmentList merged = result.get();
    return merged == null
            || merged.temporaryFileNames().isEmpty()
            || requireNonNull(cache).touchFiles(merged.temporaryFileNames())
        ? merged
        : null;
  }

  /**
   * Returns the result, given the merge of the layers below. It waits for a thread that is
   * computing it.
   */
  synchronized SegmentList computeResult(TableFiles files, SegmentList below) {
    SegmentList merged = findResult();
    if (merged == null) {
      SegmentList computed = LayerMerger.mergeOverlay(files, below, overlay);
      cache = files.getCache();
      result = () -> computed;
      // Other readers can have the result from now on, so a sweep must see another access.
      merged = requireNonNull(findResult());
      if (isReleased) {
        releaseResult();
      }
    }
    return merged;
  }

  /**
   * From now on keeps a result only while it is in use, so that a retained stack holds no memory.
   */
  void releaseResult() {
    isReleased = true;
    indexes.clear();
    result = new WeakReference<>(result.get())::get;
  }
}
