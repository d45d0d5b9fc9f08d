package dev.fdrepair.storage.merge;

import com.google.common.collect.Lists;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.proto.RepairMarker;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table at one log position. Immutable.
 *
 * @param merges one for each overlay, in log order
 * @param repairs the last committed repairs that have not been undone, in log order
 */
public record LayerStack(SegmentList base, List<LazyMerge> merges, List<RepairMarker> repairs) {
  public static final LayerStack EMPTY = of(SegmentList.EMPTY, List.of(), List.of());

  /** After undoing more consecutive repairs than this, every cell counts as new. */
  private static final int MAX_REPAIR_COUNT = 8;

  public static LayerStack of(
      SegmentList base, List<Overlay> overlays, List<RepairMarker> repairs) {
    return new LayerStack(base, overlays.stream().map(LazyMerge::new).toList(), repairs);
  }

  public List<Overlay> overlays() {
    return Lists.transform(merges, LazyMerge::getOverlay);
  }

  public @Nullable MergedRow findRow(PrimaryKey key) {
    return findRow(key, new TombstoneSlot(base.tombstones(), key));
  }

  /** Also passes the overlays' deletes to {@code tombstone}, which has those of the base. */
  public @Nullable MergedRow findRow(PrimaryKey key, TombstoneSlot tombstone) {
    RowLocation baseRow = base.findRowForRead(key);
    MergedRow row = baseRow == null ? null : MergedRow.forRead(baseRow);
    for (LazyMerge merge : merges) {
      row = merge.getOverlay().applyChanges(key, row, tombstone);
    }
    return row;
  }

  /** Like {@link #findRow}, but the row has its complete history. */
  public @Nullable MergedRow findRowWithHistory(PrimaryKey key) {
    RowLocation baseRow = base.findRow(key);
    MergedRow row = baseRow == null ? null : MergedRow.forMerge(baseRow);
    var tombstone = new TombstoneSlot(base.tombstones(), key);
    for (Overlay overlay : overlays()) {
      MergedRow changed = overlay.applyChanges(key, row, tombstone);
      row =
          row == null && changed != null && changed.getSource() != null
              ? changed.toInsertedMergeRow()
              : changed;
    }
    return row;
  }

  /** Returns the rows of all layers. It belongs in a task. */
  public SegmentList mergeLayers(TableFiles files) {
    LayerStack remainder = skipMergedLayers();
    return LazyMerge.computeResults(files, remainder.merges, remainder.base);
  }

  /** Returns an equivalent stack for readers, whose base is the highest merge that is available. */
  public LayerStack skipMergedLayers() {
    return skipLayers(LazyMerge::findResult);
  }

  /**
   * Like {@link #skipMergedLayers}, but ignores the weakly referenced merges. Estimates use it, so
   * that no decision depends on the timing of the garbage collector.
   */
  public LayerStack skipRetainedMerges() {
    return skipLayers(LazyMerge::findRetainedResult);
  }

  private LayerStack skipLayers(Function<LazyMerge, @Nullable SegmentList> resultLookup) {
    for (int count = merges.size(); count > 0; count--) {
      SegmentList merged = resultLookup.apply(merges.get(count - 1));
      if (merged != null) {
        return new LayerStack(merged, List.copyOf(merges.subList(count, merges.size())), repairs);
      }
    }
    return this;
  }

  /** Returns the stack with {@code overlay} on top. A load into an empty table becomes the base. */
  public LayerStack withOverlay(Overlay overlay) {
    if (overlay.estimateKeyCount() == 0) {
      return this;
    }
    if (overlay instanceof Load load
        && load.insertsAllRows()
        && base.isEmpty()
        && merges.isEmpty()) {
      return new LayerStack(load.rows(), merges, repairs);
    }
    return new LayerStack(
        base, Stream.concat(merges.stream(), Stream.of(new LazyMerge(overlay))).toList(), repairs);
  }

  /** Replaces the base and the lowest {@code mergedOverlayCount} overlays with their merge. */
  public LayerStack withMergedBase(SegmentList mergedBase, int mergedOverlayCount) {
    return of(mergedBase, overlays().subList(mergedOverlayCount, merges.size()), repairs);
  }

  /** The result shares no merge with this stack. */
  public LayerStack withReplacedOverlay(String fileName, Overlay replacement) {
    return of(
        base,
        Lists.transform(
            overlays(), overlay -> overlay.fileName().equals(fileName) ? replacement : overlay),
        repairs);
  }

  public LayerStack withRepair(RepairMarker repair) {
    Stream<RepairMarker> kept = repairs.stream().skip(repairs.size() < MAX_REPAIR_COUNT ? 0 : 1);
    return new LayerStack(base, merges, Stream.concat(kept, Stream.of(repair)).toList());
  }

  public LayerStack withoutRepair(long operationId) {
    return new LayerStack(
        base,
        merges,
        repairs.stream().filter(repair -> repair.getOperationId() != operationId).toList());
  }

  /** Returns the marker position of the last repair, or 0. */
  public long getRepairPosition() {
    return repairs.isEmpty() ? 0 : repairs.getLast().getPosition();
  }

  /** Whether {@code later} is this stack with further overlays, and no compaction in between. */
  boolean isPrefixOf(LayerStack later) {
    return base.fileName().equals(later.base.fileName())
        && later.getOverlayNames().containsAll(getOverlayNames());
  }

  /** Returns the overlays that {@code earlier} does not have. */
  List<Overlay> listOverlaysSince(LayerStack earlier) {
    Set<String> earlierNames = earlier.getOverlayNames();
    return overlays().stream()
        .filter(overlay -> !earlierNames.contains(overlay.fileName()))
        .toList();
  }

  public Stream<Memtable> streamMemtables() {
    return overlays().stream().filter(Memtable.class::isInstance).map(Memtable.class::cast);
  }

  public void collectFileNames(Set<String> names) {
    base.collectFileNames(names);
    overlays().forEach(overlay -> overlay.collectFileNames(names));
  }

  private Set<String> getOverlayNames() {
    return overlays().stream().map(Overlay::fileName).collect(Collectors.toSet());
  }
}
