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
    long[] maxBytesByColumn = new long[schema.getColumnCount()];
    long maxKeyBytes =
        schema.keyColumns().stream()
            .mapToLong(column -> batch.getColumn(column).getMaxCellBytes())
            .sum();
    int end = 0;
    for (int start = 0; start < sorted.length; start = end) {
      for (long maxBytes = 0; end < sorted.length && maxBytes < MAX_READ_BYTES; end++) {
        int column = sorted[end].column();
        if (maxBytesByColumn[column] == 0) {
          maxBytesByColumn[column] = maxKeyBytes + batch.getColumn(column).getMaxCellBytes();
        }
        maxBytes += maxBytesByColumn[column];
      }
      addSortedRewrites(batch, Arrays.copyOfRange(sorted, start, end));
    }
  }

  private void addSortedRewrites(RowBatch batch, Rewrite[] sorted) {
    // Each rewrite needs its key and then its old value.
    int keyLength = schema.keyColumns().size();
    int[] rows = new int[sorted.length * (keyLength + 1)];
    int[] columns = new int[rows.length];
    for (int i = 0, cell = 0; i < sorted.length; i++) {
      for (int field = 0; field <= keyLength; field++, cell++) {
        rows[cell] = sorted[i].row();
        columns[cell] = field < keyLength ? schema.keyColumns().get(field) : sorted[i].column();
      }
    }
    List<@Nullable Value> cells = Arrays.asList(batch.getValues(rows, columns));
    for (int i = 0; i < sorted.length; i++) {
      Rewrite rewrite = sorted[i];
      checkArgument(
          !schema.isKeyColumn(rewrite.column()), "rewrite of key column %s", rewrite.column());
      checkArgument(
          !batch.getDeletedRows().get(rewrite.row()), "rewrite of deleted row %s", rewrite.row());
      int firstCell = i * (keyLength + 1);
      var key = new Value[keyLength];
      for (int field = 0; field < keyLength; field++) {
        key[field] = requireNonNull(cells.get(firstCell + field));
      }
      addRewrite(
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
