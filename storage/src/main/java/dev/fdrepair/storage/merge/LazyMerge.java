package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.index.HashIndex;
import dev.fdrepair.storage.segment.Segment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one overlay with the layers below it, which is computed on first use. Stacks with a
 * common prefix share its merges, so that snapshots and the compaction each merge only the overlays
 * that none of the others has. Thread-safe.
 */
public final class LazyMerge {
  private record SegmentColumn(Segment segment, int column) {}

  private final Overlay overlay;
  private final ReentrantLock computationLock = new ReentrantLock();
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

  /** Like {@link #findResult}, but null after {@link #releaseResult}. */
  @Nullable SegmentList findRetainedResult() {
    return isReleased ? null : findResult();
  }

  /**
   * Returns the result of the last of the consecutive {@code merges}, given the merge of the layers
   * below them. It waits for threads that are computing any. One sweep merges everything up to the
   * last load, and only the last of those merges gets a result. The new results are verified
   * together before they are published, because overlays of scattered rows read mostly the same
   * blocks.
   */
  static SegmentList computeResults(TableFiles files, List<LazyMerge> merges, SegmentList below) {
    List<LazyMerge> lockedMerges = new ArrayList<>();
    try {
      Map<LazyMerge, SegmentList> results = new LinkedHashMap<>();
      int firstEnd = merges.size();
      while (firstEnd > 1 && !(merges.get(firstEnd - 1).overlay instanceof Load)) {
        firstEnd--;
      }
      int firstResultIndex = firstEnd - 1;
      SegmentList merged =
          ReadScope.readVerified(() -> {
            SegmentList current = below;
            List<Overlay> pending = new ArrayList<>();
            for (LazyMerge merge : merges) {
              merge.computationLock.lock();
              lockedMerges.add(merge);
              if (lockedMerges.size() == 1) {
                files.getSweepMonitor().setReaderDetector(merge.computationLock::hasQueuedThreads);
              }
              pending.add(merge.overlay);
              SegmentList result = merge.findResult();
              if (result == null && lockedMerges.size() > firstResultIndex) {
                result = LayerSweep.mergeOverlays(files, current, pending);
              }
              if (result != null) {
                results.put(merge, result);
                current = result;
                pending.clear();
              }
            }
            return current;
          });
      results.forEach((merge, result) -> merge.publishResult(files.getCache(), result));
      return merged;
    } finally {
      lockedMerges.forEach(merge -> merge.computationLock.unlock());
    }
  }

  private void publishResult(FileCache fileCache, SegmentList merged) {
    cache = fileCache;
    result = () -> merged;
    // Other readers can have the result from now on, so a sweep must see another access.
    var _ = findResult();
    if (isReleased) {
      releaseResult();
    }
  }

  /**
   * From now on keeps a result only while it is in use, so that a retained stack holds no memory.
   */
  public void releaseResult() {
    isReleased = true;
    indexes.clear();
    result = new WeakReference<>(result.get())::get;
  }
}
