package dev.fdrepair.storage;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one overlay with the layers below it, which is computed on first use. Stacks with a
 * common prefix share its merges, so that snapshots and the compaction each merge only the overlays
 * that none of the others has. Thread-safe.
 */
final class LazyMerge {
  private final Overlay overlay;
  private volatile Supplier<@Nullable SegmentList> result = () -> null;
  private volatile boolean isReleased;

  LazyMerge(Overlay overlay) {
    this.overlay = overlay;
  }

  Overlay getOverlay() {
    return overlay;
  }

  /** Returns the result if it is available at once. */
  @Nullable SegmentList findResult() {
    return result.get();
  }

  /**
   * Returns the result, given the merge of the layers below. It waits for a thread that is
   * computing it.
   */
  synchronized SegmentList computeResult(TableFiles files, SegmentList below) {
    SegmentList merged = findResult();
    if (merged == null) {
      SegmentList computed = LayerMerger.mergeOverlay(files, below, overlay);
      result = () -> computed;
      merged = computed;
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
    result = new WeakReference<>(findResult())::get;
  }
}
