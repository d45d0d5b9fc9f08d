package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies merged rows into new segments, in an order of its own.
 *
 * <p>Copying a scattered row cell by cell costs several dependent cache misses per cell.
 * Consecutive rows of one source segment are therefore copied column by column, so that the misses
 * of a group overlap. Confined to one thread.
 */
public final class MergedRowWriter {
  private static final int GROUP_ROW_COUNT = 64;
  private static final int MIN_GROUP_BYTES = 512 << 10;
  private static final int MAX_GROUP_BYTES = 8 << 20;

  /** The fixed arrays of the decoder of a column with four deltas. */
  private static final int DECODER_BYTES = 8 << 10;

  private final SegmentBuilder builder;
  private final int columnCount;
  private final long maxGroupBytes;
  private final long maxDecoderCount;
  private final Function<SegmentBuilder, BaseSegment> encoder;
  private final Consumer<TableSegment> output;
  private final List<MergedRow> group = new ArrayList<>();
  private final int[] sourceRows = new int[GROUP_ROW_COUNT];
  private final int[] codes = new int[GROUP_ROW_COUNT];
  private @Nullable Source source;
  private long groupHeapBytes;
  private long writePosition;

  /**
   * A segment that rows are copied from. Its last column is the history.
   *
   * @param decoders those of the first {@link #maxDecoderCount} columns
   * @param loadHistory the history of the rows that have none stored
   */
  private record Source(
      TableSegment segment,
      List<ColumnVector> columns,
      List<ValueDecoder> decoders,
      Value loadHistory,
      long maxRowBytes) {}

  /** Creates a writer whose {@code encoder} empties the builder each time that it is full. */
  public MergedRowWriter(
      TableFiles files,
      Function<SegmentBuilder, BaseSegment> encoder,
      Consumer<TableSegment> output) {
    this.builder = new SegmentBuilder(files.getRowLayout(), files.getLimits().otherSegments());
    this.columnCount = files.getSchema().getColumnCount();
    long maxBuilderBytes = files.getLimits().otherSegments().maxHeapBytes();
    this.maxGroupBytes = Math.clamp(maxBuilderBytes / 2, MIN_GROUP_BYTES, MAX_GROUP_BYTES);
    this.maxDecoderCount = maxBuilderBytes / DECODER_BYTES;
    this.encoder = encoder;
    this.output = output;
  }

  void addRow(MergedRow row) {
    RowLocation location = row.getSource();
    if (location == null) {
      copyInsertedRow(row);
      return;
    }
    long maxSourceBytes = selectSource(location.segment()).maxRowBytes();
    sourceRows[group.size()] = location.row();
    group.add(row);
    groupHeapBytes += row.estimateHeapBytes();
    if (group.size() == GROUP_ROW_COUNT
        || groupHeapBytes + group.size() * maxSourceBytes > maxGroupBytes) {
      copyGroup();
    }
  }

  public void addLiveRows(TableSegment segment) {
    segment.getLiveRows().stream()
        .forEach(row -> addRow(MergedRow.forMerge(new RowLocation(segment, row))));
  }

  long estimateHeapBytes() {
    return builder.estimateHeapBytes() + groupHeapBytes;
  }

  public boolean isEmpty() {
    return builder.getRowCount() + group.size() == 0;
  }

  public boolean hasCapacityFor(TableSegment segment) {
    copyGroup();
    return builder.hasCapacityFor(segment.getLiveRowCount());
  }

  /** Joining only segments of similar sizes copies each row a logarithmic number of times. */
  public boolean shouldJoin(TableSegment segment) {
    return hasCapacityFor(segment) && segment.getLiveRowCount() <= 2 * builder.getRowCount();
  }

  /** Writes the rows added so far. */
  public void finish() {
    copyGroup();
    if (builder.getRowCount() > 0) {
      writeSegment();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the deleted rows would take too long.
  private Source selectSource(TableSegment segment) {
    if (source != null && source.segment() == segment) {
      return source;
    }
    copyGroup();
    List<ColumnVector> columns =
        IntStream.concat(IntStream.range(0, columnCount), IntStream.of(SegmentDelta.HISTORY_COLUMN))
            .mapToObj(segment::getColumn)
            .toList();
    Value loadHistory = new HistoryRecord(CellOrigin.LOAD, segment.stamp()).packHistory();
    long maxRowBytes =
        segment.segment().getMaxRowBytes()
            + segment.deltas().stream().mapToLong(SegmentDelta::getMaxRowBytes).sum();
    source =
        new Source(
            segment,
            columns,
            columns.stream().limit(maxDecoderCount).map(ColumnVector::createDecoder).toList(),
            loadHistory,
            maxRowBytes);
    return source;
  }

  private void copyInsertedRow(MergedRow row) {
    for (int column = 0; column < columnCount; column++) {
      builder.getColumn(column).addValue(row.getValue(column));
    }
    builder.getColumn(columnCount).addValue(encodeHistory(row));
    if (builder.isFull()) {
      writeSegment();
    }
  }

  private void copyGroup() {
    if (source == null || group.isEmpty()) {
      return;
    }
    for (int column = 0; column <= columnCount; column++) {
      copyColumn(source, column);
    }
    writePosition = Math.max(writePosition, source.segment().getWritePosition());
    group.clear();
    groupHeapBytes = 0;
    if (builder.isFull()) {
      writeSegment();
    }
  }

  private void copyColumn(Source from, int column) {
    from.columns().get(column).gatherCodes(sourceRows, group.size(), codes);
    ColumnBuilder target = builder.getColumn(column);
    if (column >= from.decoders().size()) {
      for (int index = 0; index < group.size(); index++) {
        if (!tryCopyWithoutDecoding(from, column, index, target)) {
          target.addValue(from.columns().get(column).decodeValue(codes[index]));
        }
      }
      return;
    }
    from.decoders()
        .get(column)
        .visitValues(
            codes,
            group.size(),
            (index, bytes, offset, length) -> {
              if (!tryCopyWithoutDecoding(from, column, index, target)) {
                target.addBytes(bytes, offset, length);
              }
            });
  }

  /** Returns false if the cell of the group's row {@code index} is in the source's dictionary. */
  private boolean tryCopyWithoutDecoding(Source from, int column, int index, ColumnBuilder target) {
    boolean isHistory = column == columnCount;
    MergedRow row = group.get(index);
    Cell changedCell = isHistory ? null : row.getChangedCell(column);
    if (changedCell != null) {
      target.addValue(changedCell.value());
    } else if (isHistory && row.hasOwnHistory()) {
      target.addValue(encodeHistory(row));
    } else if (codes[index] == ColumnVector.NULL_CODE) {
      target.addValue(isHistory ? from.loadHistory() : null);
    } else {
      return false;
    }
    return true;
  }

  private Value encodeHistory(MergedRow row) {
    writePosition = Math.max(writePosition, row.getHistory().getWritePosition());
    return row.encodeHistory();
  }

  private void writeSegment() {
    output.accept(new TableSegment(encoder.apply(builder), new WriteStamp(writePosition, 0)));
    writePosition = 0;
  }
}
