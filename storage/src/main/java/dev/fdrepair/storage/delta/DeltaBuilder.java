package dev.fdrepair.storage.delta;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.column.CodedColumn;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.proto.DeltaReference;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the cells of one delta after another. Confined to one thread. */
public final class DeltaBuilder {
  /** Training a symbol table takes milliseconds, which a smaller column does not repay. */
  private static final int MIN_COMPRESSED_COLUMN_BYTES = 128 << 10;

  private final Int2ObjectMap<Cells> cellsByColumn = new Int2ObjectOpenHashMap<>();
  private final CodedColumn codedColumn = new CodedColumn();
  private final SectionBuffer buffer = new SectionBuffer();
  private long byteCount;
  private long writePosition;

  /** A superset of the feature bits of the added histories. */
  private int featureBits;

  private record Cells(IntArrayList rows, ColumnBuilder values) {}

  /** A delta's section, and its reference without a file. */
  public record EncodedDelta(MemorySegment section, DeltaReference reference) {}

  /** Adds a cell whose row is above those that {@code column} has so far. */
  public void addCell(int column, int row, @Nullable Value value) {
    addCell(getCells(column), row, value);
    if (column == SegmentDelta.HISTORY_COLUMN && value != null) {
      featureBits |=
          HistoryColumn.readSummary(value.getBytes(), 0, value.getLength()).featureBits();
    }
  }

  /** Notes that an added row was written at {@code position}. */
  public void recordWritePosition(long position) {
    writePosition = Math.max(writePosition, position);
  }

  /** Returns about the heap that the cells occupy. */
  public long estimateByteCount() {
    return byteCount;
  }

  /** Adds the combined effect of {@code deltas}, the oldest first, to an empty builder. */
  public void addDeltas(List<SegmentDelta> deltas) {
    deltas.stream()
        .flatMapToInt(SegmentDelta::streamColumns)
        .distinct()
        .forEach(column ->
            addLatestCells(
                deltas.stream()
                    .flatMap(delta -> Stream.ofNullable(delta.findCells(column)))
                    .toList(),
                getCells(column)));
    deltas.forEach(this::recordSource);
  }

  /**
   * Adds the cells of {@code delta} in the ascending {@code rows} to an empty builder. Each row's
   * index becomes its number.
   */
  public void addRows(SegmentDelta delta, int[] rows) {
    for (int column : delta.streamColumns().toArray()) {
      Cells target = getCells(column);
      for (var cursor = new CellCursor(requireNonNull(delta.findCells(column)));
          cursor.getRow() != Integer.MAX_VALUE;
          cursor.advance()) {
        int index = Arrays.binarySearch(rows, cursor.getRow());
        if (index >= 0) {
          target.rows().add(index);
          byteCount += (long) Long.BYTES + cursor.copyValue(target.values());
        }
      }
    }
    recordSource(delta);
  }

  /** Empties the builder and returns the delta, whose section is valid until the next call. */
  public EncodedDelta encodeDelta() {
    return encodeDelta(Compression.NONE);
  }

  /** Like {@link #encodeDelta()}, with {@code compression} for the large columns. */
  public EncodedDelta encodeDelta(Compression compression) {
    buffer.clear();
    int[] columns =
        cellsByColumn
            .keySet()
            .intStream()
            .filter(column -> !getCells(column).rows().isEmpty())
            .toArray();
    buffer.appendInt(columns.length);
    long historyByteCount = 0;
    for (int column : columns) {
      long startOffset = buffer.getContent().byteSize();
      Cells cells = getCells(column);
      buffer.appendInt(column);
      DeltaRows.writeRows(cells.rows(), buffer);
      codedColumn.codeCells(cells.values());
      Compression columnCompression =
          cells.values().getByteCount() < MIN_COMPRESSED_COLUMN_BYTES
              ? Compression.NONE
              : compression;
      if (column == SegmentDelta.HISTORY_COLUMN && compression != Compression.NONE) {
        codedColumn.writePrefixedColumn(HistoryColumn::findSharedLength, columnCompression, buffer);
      } else {
        codedColumn.writeColumn(columnCompression, buffer);
      }
      if (column == SegmentDelta.HISTORY_COLUMN) {
        historyByteCount = buffer.getContent().byteSize() - startOffset;
      }
      cells.rows().clear();
      cells.values().clear();
    }
    MemorySegment section = buffer.getContent();
    DeltaReference reference =
        DeltaReference.newBuilder()
            .setByteCount(section.byteSize())
            .setHistoryByteCount(historyByteCount)
            .setCellByteCount(byteCount)
            .setWritePosition(writePosition)
            .setAbsentFeatureBits(~featureBits)
            .build();
    byteCount = 0;
    writePosition = 0;
    featureBits = 0;
    return new EncodedDelta(section, reference);
  }

  private void recordSource(SegmentDelta delta) {
    recordWritePosition(delta.getReference().getWritePosition());
    featureBits |= ~delta.getReference().getAbsentFeatureBits();
  }

  private void addCell(Cells cells, int row, @Nullable Value value) {
    cells.rows().add(row);
    cells.values().addValue(value);
    byteCount += (long) Long.BYTES + (value == null ? 0 : value.getLength());
  }

  private Cells getCells(int column) {
    return cellsByColumn.computeIfAbsent(
        column,
        _ -> new Cells(new IntArrayList(), new ColumnBuilder(cellsByColumn.size() + 1, _ -> {})));
  }

  private void addLatestCells(List<ChangedCells> sources, Cells target) {
    CellCursor[] cursors = sources.stream().map(CellCursor::new).toArray(CellCursor[]::new);
    while (true) {
      CellCursor latest = cursors[0];
      for (CellCursor cursor : cursors) {
        if (cursor.getRow() <= latest.getRow()) {
          latest = cursor;
        }
      }
      int row = latest.getRow();
      if (row == Integer.MAX_VALUE) {
        return;
      }
      if (target.rows().isEmpty() || target.rows().topInt() != row) {
        target.rows().add(row);
        byteCount += (long) Long.BYTES + latest.copyValue(target.values());
      }
      latest.advance();
    }
  }
}
