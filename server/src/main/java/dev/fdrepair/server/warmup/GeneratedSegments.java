package dev.fdrepair.server.warmup;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.index.HashIndex;
import dev.fdrepair.storage.segment.RowHashLayout;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the dirty rows of a workload as segments, outside any table. */
public final class GeneratedSegments {
  private static final long ROW_HASH_SEED = 1;

  /** As in a table, a column with fewer values has no index. */
  private static final int MIN_INDEXED_VALUE_COUNT = 1_000;

  private static final class SegmentBatch implements RowBatch {
    private static final BitSet NO_ROWS = new BitSet();

    private final Segment segment;
    private final Map<Integer, ColumnIndex> indexes = new ConcurrentHashMap<>();

    SegmentBatch(Segment segment) {
      this.segment = segment;
    }

    @Override
    public int getRowCount() {
      return segment.getRowCount();
    }

    @Override
    public BitSet getDeletedRows() {
      return NO_ROWS;
    }

    @Override
    public ColumnVector getColumn(int column) {
      return segment.getColumn(column);
    }

    @Override
    public @Nullable RowHashes getRowHashes() {
      return segment.getRowHashes();
    }

    @Override
    public int[] findRowsByKeyHash(long maxKeyHash) {
      return segment.findRowsByKeyHash(maxKeyHash);
    }

    @Override
    public BitSet findRowsWithHistory(RowHistory.Feature feature) {
      return NO_ROWS;
    }

    /** Builds the index on first use. */
    @Override
    public @Nullable ColumnIndex findIndex(int column) {
      return getColumn(column).getDictionarySize() < MIN_INDEXED_VALUE_COUNT
          ? null
          : indexes.computeIfAbsent(
              column, _ -> HashIndex.buildInMemory(getColumn(column), getRowCount()));
    }
  }

  private GeneratedSegments() {}

  /**
   * Returns the rows {@code ids}. {@code encoder} turns the content of a full builder into a
   * segment.
   */
  public static List<RowBatch> buildBatches(
      Workload workload,
      IntStream ids,
      SegmentLimits limits,
      Function<SegmentBuilder, Segment> encoder) {
    var builder = new SegmentBuilder(createLayout(workload.getSchema()), limits);
    List<RowBatch> batches = new ArrayList<>();
    var row = new RowBuffer();
    ids.forEachOrdered(id -> {
      workload.generateDirtyRow(id, row);
      appendRow(row, builder);
      if (builder.isFull()) {
        batches.add(new SegmentBatch(encoder.apply(builder)));
      }
    });
    if (builder.getRowCount() > 0) {
      batches.add(new SegmentBatch(encoder.apply(builder)));
    }
    return batches;
  }

  static SegmentLayout createLayout(Schema schema) {
    return new SegmentLayout(
        schema.getColumnCount(), schema.keyColumns(), RowHashLayout.ofTable(schema, ROW_HASH_SEED));
  }

  private static void appendRow(RowBuffer row, SegmentBuilder builder) {
    for (int column = 0; column < row.getCellCount(); column++) {
      if (row.getLength(column) == 0) {
        builder.getColumn(column).addNull();
      } else {
        builder
            .getColumn(column)
            .addBytes(row.getBytes(), row.getOffset(column), row.getLength(column));
      }
    }
  }
}
