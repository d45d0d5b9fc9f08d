package dev.fdrepair.storage.merge;

import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.row.MergedRow;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives the rows of a merge an order that all replicas share. They have the same durable segments,
 * but the order of the other rows depends on the overlays that earlier readers have merged.
 */
public final class TransientRowOrder {
  /** Copying more rows of uncompacted loads would delay every pass noticeably. */
  private static final int MAX_UNCOMPACTED_ROW_COUNT = 16_384;

  private TransientRowOrder() {}

  /**
   * Returns the durable segments, and then the other live rows by key hash. If those do not fit
   * into a builder, it returns {@code segments}.
   *
   * <p>The segments of small loads count as not durable, unless {@code base} has them. One sweep
   * moves a row that was deleted and then loaded out of its load's segment, but two sweeps do not.
   */
  public static List<TableSegment> sortRows(
      TableFiles files, SegmentList base, List<TableSegment> segments) {
    Set<BaseSegment> compacted =
        base.segments().stream()
            .map(TableSegment::base)
            .filter(BaseSegment::isDurable)
            .collect(Collectors.toSet());
    List<TableSegment> uncompacted =
        segments.stream().filter(segment -> !compacted.contains(segment.base())).toList();
    boolean includesLoads =
        uncompacted.stream().mapToLong(TableSegment::getLiveRowCount).sum()
                <= MAX_UNCOMPACTED_ROW_COUNT
            && fitsIntoBuilder(files, uncompacted);
    Predicate<TableSegment> isTransient =
        segment ->
            includesLoads ? !compacted.contains(segment.base()) : !segment.base().isDurable();
    List<TableSegment> transientSegments = segments.stream().filter(isTransient).toList();
    if (transientSegments.isEmpty() || !fitsIntoBuilder(files, transientSegments)) {
      return segments;
    }
    // A writer is slow for rows that alternate between segments.
    List<TableSegment> joined =
        transientSegments.size() == 1
            ? transientSegments
            : copyRows(files, writer -> transientSegments.forEach(writer::addLiveRows));
    List<TableSegment> sorted = new ArrayList<>(segments);
    sorted.removeIf(isTransient);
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

  private static boolean fitsIntoBuilder(TableFiles files, List<TableSegment> segments) {
    return segments.stream().mapToLong(TransientRowOrder::estimateBytes).sum()
        <= files.getLimits().otherSegments().maxHeapBytes();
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
