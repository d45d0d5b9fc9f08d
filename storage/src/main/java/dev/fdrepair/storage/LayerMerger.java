package dev.fdrepair.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Merges a layer stack into segments in which each key has one live row.
 *
 * <p>The work is proportional to the overlays, not to the base. A row that equals a stored row,
 * such as a loaded row that replaces a whole older one, stays in its segment and only the
 * deleted-row sets change. Memory is bounded by one segment builder. An instance performs one
 * merge, on one thread.
 */
final class LayerMerger {
  private static final int MAX_SMALL_SEGMENT_COUNT = 8;

  private final TableFiles files;
  private final LayerStack layers;
  private final boolean isDurable;
  private final SegmentBuilder builder;
  private final MergedRowWriter writer;
  private final List<TableSegment> newSegments = new ArrayList<>();

  /** The stack's segments by file name, each with a private deleted-row set. */
  private final Map<String, TableSegment> oldSegments = new LinkedHashMap<>();

  private LayerMerger(TableFiles files, LayerStack layers, boolean isDurable) {
    this.files = files;
    this.layers = layers;
    this.isDurable = isDurable;
    this.builder = new SegmentBuilder(files.getRowLayout(), files.getLimits().otherSegments());
    this.writer =
        new MergedRowWriter(builder, files.getSchema().getColumnCount(), this::writeSegment);
  }

  /** Returns the rows of {@code layers}. New segments last only as long as they are reachable. */
  static List<TableSegment> mergeForScan(TableFiles files, LayerStack layers) {
    if (layers.overlays().isEmpty()) {
      return layers.base().segments();
    }
    var merger = new LayerMerger(files, layers, false);
    merger.mergeOverlays();
    return merger.finishSegments();
  }

  /**
   * Returns an fsynced base with the rows of {@code layers}, in which small and mostly deleted
   * segments are combined as well.
   *
   * @param newFileNames receives the name of each file written, even if the merge fails
   */
  static SegmentList compactLayers(TableFiles files, LayerStack layers, List<String> newFileNames) {
    var merger = new LayerMerger(files, layers, true);
    try {
      merger.mergeOverlays();
      merger.rewriteSparseSegments();
      SegmentList base = SegmentList.writeBase(files, merger.finishSegments());
      if (!base.isEmpty()) {
        newFileNames.add(base.fileName());
      }
      return base;
    } finally {
      merger.newSegments.forEach(segment -> newFileNames.add(segment.fileName()));
    }
  }

  private void mergeOverlays() {
    for (TableSegment segment : layers.base().segments()) {
      addOldSegment(segment, (BitSet) segment.deletedRows().clone());
    }
    List<Overlay> overlays = layers.overlays();
    for (SegmentList load : Iterables.filter(overlays, SegmentList.class)) {
      for (TableSegment segment : load.segments()) {
        var allRows = new BitSet();
        allRows.set(0, segment.getRowCount());
        addOldSegment(segment, allRows);
      }
    }
    for (int i = 0; i < overlays.size(); i++) {
      List<Overlay> mergedOverlays = overlays.subList(0, i);
      overlays.get(i).forEachKey(key -> mergeRowOnce(key, mergedOverlays));
    }
  }

  private void addOldSegment(TableSegment segment, BitSet deletedRows) {
    oldSegments.put(segment.fileName(), segment.withDeletedRows(deletedRows));
  }

  private void mergeRowOnce(PrimaryKey key, List<Overlay> mergedOverlays) {
    for (Overlay overlay : mergedOverlays) {
      if (overlay.containsKey(key)) {
        return;
      }
    }
    RowLocation baseRow = layers.base().findRow(key);
    if (baseRow != null) {
      setDeleted(baseRow, true);
    }
    MergedRow row = layers.applyOverlays(key, baseRow);
    if (row == null) {
      return;
    }
    RowLocation unchangedSource = row.getUnchangedSource();
    if (unchangedSource == null) {
      writer.addRow(row);
    } else {
      setDeleted(unchangedSource, false);
    }
  }

  private void setDeleted(RowLocation location, boolean isDeleted) {
    TableSegment segment = requireNonNull(oldSegments.get(location.segment().fileName()));
    segment.deletedRows().set(location.row(), isDeleted);
  }

  private void rewriteSparseSegments() {
    List<TableSegment> smallestFirst =
        oldSegments.values().stream()
            .sorted(Comparator.comparingInt(TableSegment::getLiveRowCount))
            .toList();
    writer.copyPendingRows();
    // Loads of new keys copy no row, so their segments would otherwise accumulate.
    boolean joinsAnySize = builder.getRowCount() == 0 && hasManySmallSegments(smallestFirst);
    boolean hasReclaimedSpace = false;
    for (TableSegment segment : smallestFirst) {
      int liveRowCount = segment.getLiveRowCount();
      // Joining only similar sizes copies each row a logarithmic number of times.
      boolean isSimilar = joinsAnySize || liveRowCount <= 2 * builder.getRowCount();
      if (isSimilar && builder.hasCapacityFor(liveRowCount)) {
        rewriteSegment(segment);
      } else if (!hasReclaimedSpace && 2 * liveRowCount < segment.getRowCount()) {
        // Segments lose rows at the same rate, so rewriting all that are due would stall writes.
        hasReclaimedSpace = true;
        rewriteSegment(segment);
      }
    }
  }

  private boolean hasManySmallSegments(List<TableSegment> segments) {
    int maxRowCount = files.getLimits().otherSegments().maxRowCount() / 2;
    return segments.stream().filter(segment -> segment.getRowCount() <= maxRowCount).count()
        > MAX_SMALL_SEGMENT_COUNT;
  }

  private void rewriteSegment(TableSegment segment) {
    segment.forEachLiveRow(row -> writer.addRow(new MergedRow(new RowLocation(segment, row))));
    writer.copyPendingRows();
    oldSegments.remove(segment.fileName());
  }

  private void writeSegment(long changePosition) {
    if (isDurable) {
      newSegments.add(TableSegment.writeDurably(files, builder, changePosition));
    } else if (builder.isFull()) {
      newSegments.add(TableSegment.writeTemporarily(files, builder, changePosition));
    } else {
      newSegments.add(TableSegment.buildInMemory(files, builder, changePosition));
    }
  }

  private List<TableSegment> finishSegments() {
    writer.finish();
    return Stream.concat(oldSegments.values().stream(), newSegments.stream())
        .filter(segment -> segment.getLiveRowCount() > 0)
        .toList();
  }
}
