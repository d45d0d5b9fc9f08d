package dev.fdrepair.storage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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

  /**
   * Calls {@code action}, possibly more than once, for at least those keys of this stack whose rows
   * differ in its successor {@code later}. Such a change is still in an overlay, or a compaction
   * has merged it and thereby removed the row's old layer or masked its old base row.
   */
  void forEachPossiblyChangedKey(LayerStack later, Consumer<PrimaryKey> action) {
    Set<String> commonOverlays = Sets.intersection(getOverlayNames(), later.getOverlayNames());
    for (Overlay overlay : Iterables.concat(overlays, later.overlays)) {
      if (!commonOverlays.contains(overlay.fileName())) {
        overlay.forEachKey(action);
      }
    }
    Map<String, BitSet> laterDeletedRows =
        later.base.segments().stream()
            .collect(Collectors.toMap(TableSegment::fileName, TableSegment::deletedRows));
    for (TableSegment segment : base.segments()) {
      var removedRows = new BitSet();
      removedRows.set(0, segment.getRowCount());
      removedRows.and(laterDeletedRows.getOrDefault(segment.fileName(), removedRows));
      removedRows.andNot(segment.deletedRows());
      removedRows.stream().forEach(row -> action.accept(segment.segment().getKey(row)));
    }
  }

  Stream<Memtable> streamMemtables() {
    return overlays.stream().filter(Memtable.class::isInstance).map(Memtable.class::cast);
  }

  void collectFileNames(Set<String> names) {
    base.collectFileNames(names);
    overlays.forEach(overlay -> overlay.collectFileNames(names));
  }

  private Set<String> getOverlayNames() {
    return overlays.stream().map(Overlay::fileName).collect(Collectors.toSet());
  }
}
