package dev.fdrepair.storage.delta;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.column.CodedColumn;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.file.SectionBuffer;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the cells of one delta after another. Confined to one thread. */
public final class DeltaBuilder {
  private static final int SIZE_RATIO = 4;

  private final Int2ObjectMap<Cells> cellsByColumn = new Int2ObjectOpenHashMap<>();
  private final CodedColumn codedColumn = new CodedColumn();
  private final SectionBuffer buffer = new SectionBuffer();
  private long byteCount;

  private record Cells(IntArrayList rows, ColumnBuilder values) {}

  /** Adds a cell whose row is above those that {@code column} has so far. */
  public void addCell(int column, int row, @Nullable Value value) {
    Cells cells = getCells(column);
    cells.rows().add(row);
    cells.values().addValue(value);
    byteCount += Long.BYTES + (value == null ? 0 : value.getLength());
  }

  /** Returns about the encoded size of what {@link #addCell} has added. */
  public long estimateByteCount() {
    return byteCount;
  }

  /**
   * Returns how many of a segment's oldest {@code deltas}, at most {@code maxCount}, stay when the
   * others are combined. Their sizes then fall geometrically, which keeps them few.
   */
  public static int countKeptDeltas(List<SegmentDelta> deltas, int maxCount) {
    long combinedBytes = deltas.stream().skip(maxCount).mapToLong(SegmentDelta::getByteCount).sum();
    int count = maxCount;
    while (count > 0 && deltas.get(count - 1).getByteCount() <= SIZE_RATIO * combinedBytes) {
      combinedBytes += deltas.get(--count).getByteCount();
    }
    return count;
  }

  /**
   * Adds the combined effect of {@code deltas}, the oldest first, to an empty builder. Returns
   * their last write position.
   */
  public long addDeltas(List<SegmentDelta> deltas) {
    deltas.stream()
        .flatMapToInt(SegmentDelta::streamColumns)
        .distinct()
        .forEach(column ->
            addLatestCells(
                deltas.stream()
                    .flatMap(delta -> Stream.ofNullable(delta.findCells(column)))
                    .toList(),
                getCells(column)));
    return deltas.stream()
        .mapToLong(delta -> delta.getReference().getWritePosition())
        .max()
        .orElse(0);
  }

  /** Empties the builder and returns the section, which is valid until the next call. */
  public MemorySegment encodeDelta() {
    buffer.clear();
    int[] columns =
        cellsByColumn
            .keySet()
            .intStream()
            .filter(column -> !getCells(column).rows().isEmpty())
            .toArray();
    buffer.appendInt(columns.length);
    for (int column : columns) {
      Cells cells = getCells(column);
      buffer.appendInt(column);
      buffer.appendInt(cells.rows().size());
      cells.rows().forEach(buffer::appendInt);
      codedColumn.codeCells(cells.values());
      codedColumn.writeColumn(Compression.NONE, buffer);
      cells.rows().clear();
      cells.values().clear();
    }
    byteCount = 0;
    return buffer.getContent();
  }

  private Cells getCells(int column) {
    return cellsByColumn.computeIfAbsent(
        column, _ -> new Cells(new IntArrayList(), new ColumnBuilder()));
  }

  private static void addLatestCells(List<ChangedCells> sources, Cells target) {
    int[] cursors = new int[sources.size()];
    while (true) {
      int row = Integer.MAX_VALUE;
      int latest = 0;
      for (int i = 0; i < cursors.length; i++) {
        int nextRow = sources.get(i).getRow(cursors[i]);
        if (nextRow <= row) {
          row = nextRow;
          latest = i;
        }
      }
      if (row == Integer.MAX_VALUE) {
        return;
      }
      int cell = cursors[latest]++;
      if (target.rows().isEmpty() || target.rows().topInt() != row) {
        target.rows().add(row);
        target.values().addValue(sources.get(latest).getValues().getValue(cell));
      }
    }
  }
}
