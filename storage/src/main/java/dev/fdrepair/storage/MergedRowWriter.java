package dev.fdrepair.storage;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Copies merged rows into a segment builder, in an order of its own.
 *
 * <p>Copying a scattered row cell by cell costs several dependent cache misses per cell. Rows are
 * therefore grouped by source segment and copied column by column, so that the misses of a group
 * overlap. Confined to one thread.
 */
final class MergedRowWriter {
  private static final int GROUP_ROW_COUNT = 64;
  private static final int MAX_PENDING_BYTES = 4 << 20;

  private final SegmentBuilder builder;
  private final int columnCount;
  private final LongConsumer segmentWriter;
  private final Map<Segment, List<MergedRow>> pendingGroups = new LinkedHashMap<>();
  private final int[] sourceRows = new int[GROUP_ROW_COUNT];
  private final int[] codes = new int[GROUP_ROW_COUNT];
  private long pendingBytes;
  private long changePosition;

  /**
   * Creates a writer that fills {@code builder}.
   *
   * @param segmentWriter empties the builder; receives the greatest change position of its rows
   */
  MergedRowWriter(SegmentBuilder builder, int columnCount, LongConsumer segmentWriter) {
    this.builder = builder;
    this.columnCount = columnCount;
    this.segmentWriter = segmentWriter;
  }

  void addRow(MergedRow row) {
    RowLocation source = row.getSource();
    if (source == null) {
      copyInsertedRow(row);
      return;
    }
    Segment segment = source.segment().segment();
    List<MergedRow> group = pendingGroups.computeIfAbsent(segment, _ -> new ArrayList<>());
    group.add(row);
    pendingBytes += row.estimateHeapBytes();
    if (group.size() == GROUP_ROW_COUNT) {
      copyGroup(segment, group);
    }
    if (pendingBytes > MAX_PENDING_BYTES) {
      copyPendingRows();
    }
  }

  void copyPendingRows() {
    pendingGroups.forEach(this::copyGroup);
    pendingGroups.clear();
  }

  /** Writes the last segment. */
  void finish() {
    copyPendingRows();
    if (builder.getRowCount() > 0) {
      writeSegment();
    }
  }

  private void copyInsertedRow(MergedRow row) {
    for (int column = 0; column < columnCount; column++) {
      builder.getColumn(column).addValue(row.getValue(column));
    }
    finishRows(List.of(row));
  }

  private void copyGroup(Segment source, List<MergedRow> group) {
    for (int i = 0; i < group.size(); i++) {
      sourceRows[i] = requireNonNull(group.get(i).getSource()).row();
      pendingBytes -= group.get(i).estimateHeapBytes();
    }
    for (int column = 0; column < columnCount; column++) {
      copyColumn(source.getColumn(column), column, group);
    }
    finishRows(group);
    group.clear();
  }

  private void copyColumn(ColumnVector source, int column, List<MergedRow> group) {
    for (int i = 0; i < group.size(); i++) {
      codes[i] = source.getCode(sourceRows[i]);
    }
    ColumnBuilder target = builder.getColumn(column);
    source.visitValues(
        codes,
        group.size(),
        (index, bytes, offset, length) -> {
          Cell changedCell = group.get(index).getChangedCell(column);
          if (changedCell != null) {
            target.addValue(changedCell.value());
          } else if (codes[index] == ColumnVector.NULL_CODE) {
            target.addNull();
          } else {
            target.addBytes(bytes, offset, length);
          }
        });
  }

  private void finishRows(List<MergedRow> rows) {
    for (MergedRow row : rows) {
      RowHistory history = row.getHistory();
      builder.getColumn(columnCount).addValue(Messages.encodeCell(history.encodeHistory()));
      changePosition = Math.max(changePosition, history.getChangePosition());
    }
    if (builder.isFull()) {
      writeSegment();
    }
  }

  private void writeSegment() {
    segmentWriter.accept(changePosition);
    changePosition = 0;
  }
}
