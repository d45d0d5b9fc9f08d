package dev.fdrepair.storage.patch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.proto.EncodedSegment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.nio.ByteBuffer;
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

  /**
   * Bounds the keys and old values that are read at once. Ordinary cells are far below their bound.
   */
  private static final long MAX_READ_BYTES = 2 << 20;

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
    readRewrites(batch, sorted, this::addRewrite);
  }

  /**
   * Passes the row of each of some {@code rewrites} of {@code batch} to {@code rowConsumer}, in
   * their order, and adds none of them.
   */
  public void encodeRows(RowBatch batch, List<Rewrite> rewrites, Consumer<byte[]> rowConsumer) {
    readRewrites(
        batch,
        rewrites.toArray(Rewrite[]::new),
        rewrite -> rowConsumer.accept(format.encodeRow(rewrite)));
  }

  /**
   * Adds a {@code row} of {@link #encodeRows}, with the {@code confidence} of its decision. The
   * rewrites of one key must be added consecutively.
   */
  public void addEncodedRow(ByteBuffer row, float confidence) {
    format.writeEncodedRow(row, confidence, builder);
    flushIfFull();
  }

  private void readRewrites(RowBatch batch, Rewrite[] rewrites, Consumer<CellRewrite> consumer) {
    long[] maxBytesByColumn = new long[schema.getColumnCount()];
    long maxKeyBytes =
        schema.keyColumns().stream()
            .mapToLong(column -> batch.getColumn(column).getMaxCellBytes())
            .sum();
    int end = 0;
    for (int start = 0; start < rewrites.length; start = end) {
      for (long maxBytes = 0; end < rewrites.length && maxBytes < MAX_READ_BYTES; end++) {
        int column = rewrites[end].column();
        if (maxBytesByColumn[column] == 0) {
          maxBytesByColumn[column] = maxKeyBytes + batch.getColumn(column).getMaxCellBytes();
        }
        maxBytes += maxBytesByColumn[column];
      }
      readCells(batch, Arrays.copyOfRange(rewrites, start, end), consumer);
    }
  }

  private void readCells(RowBatch batch, Rewrite[] rewrites, Consumer<CellRewrite> consumer) {
    // Each rewrite needs its key and then its old value.
    int keyLength = schema.keyColumns().size();
    int[] rows = new int[rewrites.length * (keyLength + 1)];
    int[] columns = new int[rows.length];
    for (int i = 0, cell = 0; i < rewrites.length; i++) {
      for (int field = 0; field <= keyLength; field++, cell++) {
        rows[cell] = rewrites[i].row();
        columns[cell] = field < keyLength ? schema.keyColumns().get(field) : rewrites[i].column();
      }
    }
    List<@Nullable Value> cells = Arrays.asList(batch.getValues(rows, columns));
    for (int i = 0; i < rewrites.length; i++) {
      Rewrite rewrite = rewrites[i];
      checkArgument(
          !schema.isKeyColumn(rewrite.column()), "rewrite of key column %s", rewrite.column());
      checkArgument(
          !batch.getDeletedRows().get(rewrite.row()), "rewrite of deleted row %s", rewrite.row());
      int firstCell = i * (keyLength + 1);
      var key = new Value[keyLength];
      for (int field = 0; field < keyLength; field++) {
        key[field] = requireNonNull(cells.get(firstCell + field));
      }
      consumer.accept(
          new CellRewrite(
              Arrays.asList(key),
              rewrite.column(),
              cells.get(firstCell + keyLength),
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
    flushIfFull();
  }

  private void flushIfFull() {
    if (builder.isFull()) {
      flush();
    }
  }

  long estimateHeapBytes() {
    return builder.estimateHeapBytes();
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
}
