package dev.fdrepair.server.load;

import com.google.common.primitives.Ints;
import dev.fdrepair.client.load.RowPartitioner;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.server.shard.state.RowSizeLimit;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.load.LoadWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Checks one shard's rows, and passes them to a writer whose heap it reserves. It takes source tags
 * as positions. Confined to one thread at a time.
 */
final class ShardRowSink implements RowSink {
  static final int MIN_RESERVATION_BYTES = 4 << 20;

  /** What an upload without the lock holds while it waits for its turn to be read. */
  static final int IDLE_RESERVATION_BYTES = 1 << 20;

  private static final int ROW_OVERHEAD_BYTES = 32;
  private static final int CELL_OVERHEAD_BYTES = 8;

  /**
   * One column of long cells can make up a whole segment. Encoding copies it to a dictionary, a
   * compressed dictionary and a section, each with spare capacity.
   */
  private static final long LONG_CELL_EXTRA_COPY_COUNT = 5;

  private static final int MIN_LONG_CELL_BYTES = 128;

  /**
   * A compaction holds several copies of a row, so a load may grow one to this part of the heap.
   */
  private static final int ROW_HEAP_DIVISOR = 32;

  private final LoadPlan plan;
  private final int shardNumber;
  private final TableStore store;
  private final LoadWriter writer;
  private final MemoryAccount memory;
  private final BooleanSupplier isCancelled;
  private final RowPartitioner partitioner;
  private final long maxRowBytes;

  /** Other threads read it. */
  private final AtomicLong rowCount = new AtomicLong();

  /** The estimated size of the rows since the last early flush. */
  private long segmentBytes;

  /** What encoding their long cells needs in addition. */
  private long encodingBytes;

  private boolean dependsOnStoredRows;

  /** Takes ownership of {@code memory}. */
  ShardRowSink(
      LoadContext context,
      OpenShardRequest request,
      TableStore store,
      LoadWriter writer,
      MemoryAccount memory,
      BooleanSupplier isCancelled) {
    this.plan = request.getPlan();
    this.shardNumber = request.getShard();
    this.store = store;
    this.writer = writer;
    this.memory = memory;
    this.isCancelled = isCancelled;
    partitioner = new RowPartitioner(plan, plan.getShardCount());
    maxRowBytes = getMaxRowBytes(context);
  }

  /** Returns the size to which a load may grow a row. */
  static long getMaxRowBytes(LoadContext context) {
    return Math.max(RowLimits.MAX_ROW_BYTES, context.memory().getHeapBytes() / ROW_HEAP_DIVISOR);
  }

  @Override
  public void addRow(byte[] buffer, int[] offsets, int[] lengths, long sourceTag) {
    if (isCancelled.getAsBoolean()) {
      throw ShardLoad.createCancellation();
    }
    checkInputRowSize(lengths);
    reserveRow(lengths);
    if (lengths.length > plan.getColumnsCount()
        && lengths[plan.getColumnsCount()] != RowSink.NULL_LENGTH) {
      writer.addDeletion(buffer, offsets, lengths, sourceTag);
    } else {
      writer.addRow(buffer, offsets, lengths, sourceTag);
    }
    if (partitioner.getShard(buffer, offsets, lengths) != shardNumber) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "a row of another shard was passed to shard " + shardNumber);
    }
    checkRowSize(buffer, offsets, lengths);
    rowCount.setRelease(rowCount.getPlain() + 1);
  }

  /** Sizes the buffers for {@code factor} times the rows that they have. */
  void expectGrowth(double factor) {
    writer.expectGrowth(factor);
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Whether the size of some row was accepted because of its stored cells. */
  boolean dependsOnStoredRows() {
    return dependsOnStoredRows;
  }

  /** Writes the last segment, unless the load has failed, and frees the buffers. */
  void flushRows() {
    if (isCancelled.getAsBoolean()) {
      writer.discardRows();
    }
    writer.releaseBuffers();
  }

  void releaseMemory() {
    memory.close();
  }

  private List<Value> copyKey(byte[] buffer, int[] offsets, int[] lengths) {
    return store.getFiles().getSchema().keyColumns().stream()
        .map(plan.getColumnsList()::indexOf)
        .map(cell ->
            Value.wrap(Arrays.copyOfRange(buffer, offsets[cell], offsets[cell] + lengths[cell])))
        .toList();
  }

  /** An export must load again, and writes can grow a row to twice their {@link RowSizeLimit}. */
  private void checkInputRowSize(int[] lengths) {
    long rowBytes = 0;
    for (int length : lengths) {
      rowBytes += Math.max(length, 0);
    }
    long limitBytes = Math.max(2L * RowLimits.MAX_ROW_BYTES, maxRowBytes);
    if (rowBytes > limitBytes) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the byte count of an input row is %d; the limit is %d, and a node with %d times the row's size as --memory can load it"
              .formatted(rowBytes, limitBytes, ROW_HEAP_DIVISOR));
    }
  }

  private void checkRowSize(byte[] buffer, int[] offsets, int[] lengths) {
    Schema schema = store.getFiles().getSchema();
    if (plan.getColumnsCount() == schema.getColumnCount()
        && Ints.min(lengths) != RowSink.KEPT_LENGTH) {
      return;
    }
    dependsOnStoredRows |= RowSizeLimit.requiresRead(lengths, schema.getColumnCount(), maxRowBytes);
    List<Integer> columns = plan.getColumnsList();
    Supplier<List<Value>> key = () -> copyKey(buffer, offsets, lengths);
    if (RowSizeLimit.isExceededByLoad(
        store, schema.getColumnCount(), key, columns, lengths, maxRowBytes)) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the load would grow the row with the key %s beyond the limit of %d bytes"
              .formatted(key.get(), maxRowBytes));
    }
  }

  /** Grows the writer's reservation, or ends its segment early if the budget has no room. */
  private void reserveRow(int[] lengths) {
    if (segmentBytes >= writer.getMaxHeapBytes()) {
      return;
    }
    long rowBytes = ROW_OVERHEAD_BYTES;
    int maxLength = 0;
    for (int length : lengths) {
      rowBytes += CELL_OVERHEAD_BYTES + 2L * Math.max(0, length);
      maxLength = Math.max(maxLength, length);
    }
    long rowEncodingBytes =
        maxLength < MIN_LONG_CELL_BYTES ? 0 : LONG_CELL_EXTRA_COPY_COUNT * maxLength;
    encodingBytes += rowEncodingBytes;
    segmentBytes += rowBytes;
    long missingBytes = segmentBytes + encodingBytes - memory.getReservedBytes();
    long growthBytes = Math.max(missingBytes, MIN_RESERVATION_BYTES);
    // Growing writers leave room for the first reservations of other loads.
    if (missingBytes > 0
        && segmentBytes > rowBytes
        && (memory.isPoolNearlyFull() || !memory.tryReserveBytes(growthBytes))) {
      writer.flushSegment();
      segmentBytes = rowBytes;
      encodingBytes = rowEncodingBytes;
    }
  }
}
