package dev.fdrepair.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.proto.EncodedSegment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rewrites as the segments of a patch, on one thread at a time. A pass waits for its patch,
 * so the dictionaries are not compressed.
 */
public final class PatchEncoder {
  private static final Comparator<Rewrite> CELL_ORDER =
      Comparator.comparingInt(Rewrite::row).thenComparingInt(Rewrite::column);

  private final Schema schema;
  private final SegmentBuilder builder;
  private final PatchFormat format = new PatchFormat();
  private final Consumer<EncodedSegment> output;

  public PatchEncoder(TableFiles files, Consumer<EncodedSegment> output) {
    this.output = output;
    schema = files.getSchema();
    builder =
        new SegmentBuilder(PatchFormat.createLayout(schema), files.getLimits().otherSegments());
  }

  /** Adds all rewrites of {@code batch}, in any order. */
  public void addRewrites(RowBatch batch, List<Rewrite> rewrites) {
    Rewrite[] sorted = rewrites.toArray(Rewrite[]::new);
    Arrays.sort(sorted, CELL_ORDER);
    int[] rows = Arrays.stream(sorted).mapToInt(Rewrite::row).toArray();
    List<@Nullable Value[]> keyCells =
        schema.keyColumns().stream().map(column -> readCells(batch, column, rows)).toList();
    @Nullable Value[] oldValues = readOldValues(batch, sorted);
    for (int i = 0; i < sorted.length; i++) {
      Rewrite rewrite = sorted[i];
      checkArgument(
          !schema.isKeyColumn(rewrite.column()), "rewrite of key column %s", rewrite.column());
      checkArgument(
          !batch.getDeletedRows().get(rewrite.row()), "rewrite of deleted row %s", rewrite.row());
      List<Value> key = new ArrayList<>(keyCells.size());
      for (@Nullable Value[] cells : keyCells) {
        key.add(requireNonNull(cells[i]));
      }
      addRewrite(
          new CellRewrite(
              key,
              rewrite.column(),
              oldValues[i],
              rewrite.newValue(),
              rewrite.classId(),
              rewrite.ruleIndex(),
              rewrite.reason(),
              rewrite.explanation(),
              rewrite.decision().id(),
              rewrite.decision().confidence(),
              rewrite.spreadEditTime(),
              null));
    }
  }

  /** Adds one rewrite. The rewrites of one key must be added consecutively. */
  void addRewrite(CellRewrite rewrite) {
    format.writeRewrite(rewrite, builder);
    if (builder.isFull()) {
      flush();
    }
  }

  /** Passes the buffered rewrites, if there are any, to the output. */
  public void flush() {
    if (builder.getRowCount() > 0) {
      var segment = EncodedSegment.newBuilder().setRowCount(builder.getRowCount());
      builder.encodeSections(
          Compression.NONE,
          section -> segment.addSections(ByteString.copyFrom(section.asByteBuffer())));
      output.accept(segment.build());
    }
  }

  /** Reads one column at a time, so that the cache misses of its cells overlap. */
  private static @Nullable Value[] readOldValues(RowBatch batch, Rewrite[] rewrites) {
    Int2ObjectMap<IntList> indexesByColumn = new Int2ObjectOpenHashMap<>();
    for (int i = 0; i < rewrites.length; i++) {
      indexesByColumn.computeIfAbsent(rewrites[i].column(), _ -> new IntArrayList()).add(i);
    }
    @Nullable Value[] oldValues = new Value[rewrites.length];
    indexesByColumn.forEach((column, indexes) -> {
      int[] rows = indexes.intStream().map(i -> rewrites[i].row()).toArray();
      @Nullable Value[] cells = readCells(batch, column, rows);
      for (int i = 0; i < cells.length; i++) {
        oldValues[indexes.getInt(i)] = cells[i];
      }
    });
    return oldValues;
  }

  private static @Nullable Value[] readCells(RowBatch batch, int column, int[] rows) {
    ColumnVector vector = batch.getColumn(column);
    int[] codes = new int[rows.length];
    vector.gatherCodes(rows, rows.length, codes);
    @Nullable Value[] cells = new Value[rows.length];
    vector.visitValues(
        codes,
        codes.length,
        (i, bytes, offset, length) -> {
          if (codes[i] != ColumnVector.NULL_CODE) {
            cells[i] = Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
          }
        });
    return cells;
  }
}
