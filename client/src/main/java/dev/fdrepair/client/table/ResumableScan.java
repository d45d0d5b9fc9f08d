package dev.fdrepair.client.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard's scan, through the loss of the node that serves it. Not thread-safe.
 *
 * <p>Replicas order their rows differently, so an interrupted scan starts again on the shard's
 * leader and skips the keys that it has returned. If those keys do not fit in memory, it reads the
 * shard once for each hash partition of the keys.
 */
final class ResumableScan {
  private static final int MAX_RESUME_COUNT = 5;
  private static final int KEY_BUFFER_BYTES = 1 << 20;
  private static final long MAX_KEY_SET_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** A key cell's objects and its share of a hash set's entry. */
  private static final int KEY_CELL_OVERHEAD_BYTES = 112;

  private final TableContext table;
  private final MemoryAccount memory;
  private final Projection projection;
  private final Projection keyProjection;

  /** Selects the projection's columns, and then the other key columns. */
  private final ScanRequest request;

  private final MemoryAccount keySetMemory;
  private final KeyLog returnedKeys;
  private final Set<List<Value>> skippedKeys = new HashSet<>();
  private SplitFollowingScan scan;
  private long multiRowWriteCount;
  private int resumeCount;
  private int partition;
  private int partitionCount = 1;

  ResumableScan(
      TableContext table,
      Projection projection,
      ScanRequest projectionRequest,
      MemoryAccount memory) {
    this.memory = memory.openChild();
    this.keySetMemory = this.memory.openChild();
    this.table = table;
    this.projection = projection;
    returnedKeys = new KeyLog(table.client().getDisk(), KEY_BUFFER_BYTES);
    List<Integer> keyColumns = table.schema().keyColumns();
    keyProjection =
        new Projection(Lists.transform(keyColumns, table.schema()::getColumnName), keyColumns);
    request =
        projectionRequest.toBuilder()
            .addAllColumns(Iterables.filter(keyColumns, key -> !projection.columns().contains(key)))
            .build();
    scan = new SplitFollowingScan(table, request, this.memory);
  }

  /**
   * Blocks until the next page has arrived, and returns its new rows, or null at the end. A chunk
   * can have further columns after the projection's.
   */
  @Nullable List<RowChunk> readChunks() {
    ScanPage page = readPage();
    if (page == null) {
      return null;
    }
    checkAtomicity(page);
    return page.getChunksList().stream()
        .map(resumeCount == 0 ? this::recordKeys : this::selectNewRows)
        .toList();
  }

  void close() {
    scan.close();
    returnedKeys.close();
    memory.close();
  }

  private @Nullable ScanPage readPage() {
    long startNanos = table.client().getScheduler().getNanoTime();
    while (true) {
      try {
        ScanPage page = scan.readPage(startNanos);
        if (page != null || partition + 1 == partitionCount) {
          return page;
        }
        startPartition(partition + 1);
      } catch (FdRepairException failure) {
        if (!canResumeAfter(failure) || table.hasExplicitTimeoutElapsed(startNanos)) {
          throw failure;
        }
        resumeCount++;
        long keySetBytes =
            returnedKeys.getByteCount() + KEY_CELL_OVERHEAD_BYTES * returnedKeys.getCellCount();
        partitionCount = Math.toIntExact(keySetBytes / MAX_KEY_SET_BYTES + 1);
        keySetMemory.resizeTo(keySetBytes / partitionCount);
        startPartition(0);
      }
    }
  }

  /** A write of several rows between two reads of the shard could be returned in part. */
  private void checkAtomicity(ScanPage page) {
    if (resumeCount > 0 && page.getMultiRowWriteCount() != multiRowWriteCount) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the scan of shard %d was interrupted and must be repeated, because the shard has since received a write of several rows"
              .formatted(request.getShard()));
    }
    multiRowWriteCount = page.getMultiRowWriteCount();
  }

  /** A first page has already been retried until its timeout. */
  private boolean canResumeAfter(FdRepairException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE
        && scan.hasStarted()
        && returnedKeys.isComplete()
        && resumeCount < MAX_RESUME_COUNT;
  }

  private void startPartition(int newPartition) {
    partition = newPartition;
    scan.close();
    scan =
        new SplitFollowingScan(table, request.toBuilder().setLimit(Long.MAX_VALUE).build(), memory);
    skippedKeys.clear();
    returnedKeys.forEachChunk(
        chunk -> decodeKeys(chunk).stream().filter(this::isInPartition).forEach(skippedKeys::add));
  }

  private boolean isInPartition(List<Value> key) {
    return Hashes.getBucket(Hashes.mixBits(key.hashCode()), partitionCount) == partition;
  }

  private RowChunk recordKeys(RowChunk chunk) {
    returnedKeys.appendChunk(selectKeyColumns(chunk));
    return chunk;
  }

  private RowChunk selectNewRows(RowChunk chunk) {
    List<Row> rows = Lists.newArrayList(projection.decodeChunk(chunk));
    List<List<Value>> keys = decodeKeys(selectKeyColumns(chunk));
    List<Row> newRows = new ArrayList<>();
    List<List<Value>> newKeys = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      if (isInPartition(keys.get(i)) && !skippedKeys.contains(keys.get(i))) {
        newRows.add(rows.get(i));
        newKeys.add(keys.get(i));
      }
    }
    returnedKeys.appendChunk(encodeRows(newKeys, keyProjection));
    return encodeRows(Lists.transform(newRows, Row::values), projection);
  }

  private RowChunk selectKeyColumns(RowChunk chunk) {
    RowChunk.Builder keys = RowChunk.newBuilder().setRowCount(chunk.getRowCount());
    for (int column : keyProjection.columns()) {
      keys.addColumns(chunk.getColumns(request.getColumnsList().indexOf(column)));
    }
    return keys.build();
  }

  private List<List<Value>> decodeKeys(RowChunk keys) {
    return Streams.stream(keyProjection.decodeChunk(keys))
        .map(row -> List.<Value>copyOf(row.values()))
        .toList();
  }

  static RowChunk encodeRows(
      List<? extends List<? extends @Nullable Value>> rows, Projection columns) {
    RowChunk.Builder chunk = RowChunk.newBuilder().setRowCount(rows.size());
    for (int column = 0; column < columns.columns().size(); column++) {
      var cells = new CellWriter();
      for (List<? extends @Nullable Value> row : rows) {
        cells.writeCell(row.get(column));
      }
      chunk.addColumnsBuilder().setCellCount(rows.size()).setCells(cells.finish());
    }
    return chunk.build();
  }
}
