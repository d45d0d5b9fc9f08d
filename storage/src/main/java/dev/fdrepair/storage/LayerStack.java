package dev.fdrepair.storage;

import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table at one log position. Immutable.
 *
 * @param overlays in log order
 */
record LayerStack(SegmentList base, List<Overlay> overlays) {
  static final LayerStack EMPTY = new LayerStack(SegmentList.EMPTY, List.of());

  LayerStack {
    overlays = List.copyOf(overlays);
  }

  @Nullable MergedRow findRow(PrimaryKey key) {
    return applyOverlays(key, base.findRow(key));
  }

  @Nullable MergedRow applyOverlays(PrimaryKey key, @Nullable RowLocation baseRow) {
    MergedRow row = baseRow == null ? null : new MergedRow(baseRow);
    for (Overlay overlay : overlays) {
      row = overlay.applyChanges(key, row);
    }
    return row;
  }

  /** Returns the stack with {@code overlay} on top. A load into an empty table becomes the base. */
  LayerStack withOverlay(Overlay overlay) {
    if (overlay.estimateKeyCount() == 0) {
      return this;
    }
    if (overlay instanceof SegmentList load && base.isEmpty() && overlays.isEmpty()) {
      return new LayerStack(load, overlays);
    }
    List<Overlay> extended = new ArrayList<>(overlays);
    extended.add(overlay);
    return new LayerStack(base, extended);
  }

  /** Replaces the base and the lowest {@code mergedOverlayCount} overlays with their merge. */
  LayerStack withMergedBase(SegmentList mergedBase, int mergedOverlayCount) {
    return new LayerStack(mergedBase, overlays.subList(mergedOverlayCount, overlays.size()));
  }

  Stream<Memtable> streamMemtables() {
    return overlays.stream().filter(Memtable.class::isInstance).map(Memtable.class::cast);
  }

  void collectFileNames(Set<String> names) {
    base.collectFileNames(names);
    overlays.forEach(overlay -> overlay.collectFileNames(names));
  }
}
