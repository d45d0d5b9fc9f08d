package dev.fdrepair.storage.merge;

import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.row.MergedRow;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gives the rows of a merge an order that all replicas share. They have the same durable segments,
 * but the order of the other rows depends on the overlays that earlier readers have merged.
 */
public final class TransientRowOrder {
  private TransientRowOrder() {}

  /**
   * Returns the durable segments, and then the other live rows by key hash. If those do not fit
   * into a builder, it returns {@code segments}.
   */
  public static List<TableSegment> sortRows(TableFiles files, List<TableSegment> segments) {
    List<TableSegment> transientSegments =
        segments.stream().filter(segment -> !segment.base().isDurable()).toList();
    long maxBytes = transientSegments.stream().mapToLong(TransientRowOrder::estimateBytes).sum();
    if (transientSegments.isEmpty()
        || maxBytes > files.getLimits().otherSegments().maxHeapBytes()) {
      return segments;
    }
    // A writer is slow for rows that alternate between segments.
    List<TableSegment> joined =
        transientSegments.size() == 1
            ? transientSegments
            : copyRows(files, writer -> transientSegments.forEach(writer::addLiveRows));
    List<TableSegment> sorted = new ArrayList<>(segments);
    sorted.removeIf(segment -> !segment.base().isDurable());
    for (TableSegment segment : joined) {
      int[] rows = segment.getLiveRows().stream().toArray();
      int[] order = IntStream.range(0, rows.length).toArray();
      LongArrays.quickSortIndirect(order, segment.segment().hashKeys(rows));
      sorted.addAll(
          copyRows(
              files,
              writer -> {
                for (int index : order) {
                  writer.addRow(MergedRow.forMerge(new RowLocation(segment, rows[index])));
                }
              }));
    }
    return sorted;
  }

  private static long estimateBytes(TableSegment segment) {
    long maxRowBytes =
        segment.segment().getMaxRowBytes()
            + segment.deltas().stream().mapToLong(SegmentDelta::getMaxRowBytes).sum();
    return maxRowBytes * segment.getLiveRowCount();
  }

  private static List<TableSegment> copyRows(TableFiles files, Consumer<MergedRowWriter> source) {
    List<TableSegment> copies = new ArrayList<>();
    var writer =
        new MergedRowWriter(
            files,
            builder -> new BaseSegment(files, "", builder.buildInMemory(Compression.NONE)),
            copies::add);
    source.accept(writer);
    writer.finish();
    return copies;
  }
}
