package dev.fdrepair.client.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan, in no particular order. It holds a few pages in memory, can be iterated once,
 * and must be closed. Iteration blocks and throws FdRepairException. Not thread-safe.
 */
public final class RowCursor implements Iterable<Row>, AutoCloseable {
  /** The shards that compute pages in parallel. The cursor reads their pages in turn. */
  private static final int MAX_OPEN_SHARDS = 8;

  /**
   * If the first shard to finish shows that the scan is a lookup, many more shards are asked at
   * once.
   */
  private static final int MAX_OPEN_LOOKUP_SHARDS = 128;

  private static final int MAX_LOOKUP_ROW_COUNT = 64;

  private final TableContext table;
  private final MemoryAccount memory;
  private final Projection projection;
  private final Iterator<ScanRequest> requests;
  private final Deque<ResumableScan> openScans = new ArrayDeque<>();
  private final Iterator<Row> rows = new RowIterator();
  private final List<Runnable> closeActions = new ArrayList<>();
  private Iterator<Row> chunkRows = Collections.emptyIterator();
  private Iterator<RowChunk> pageChunks = Collections.emptyIterator();
  private long remainingLimit;
  private long returnedRowCount;
  private boolean hasFinishedShard;
  private boolean closed;

  RowCursor(TableContext table, Projection projection, List<ScanRequest> requests, long limit) {
    this.table = table;
    this.memory = table.resultMemory().get();
    this.projection = projection;
    this.requests = requests.iterator();
    this.remainingLimit = limit;
  }

  /** Returns a cursor over rows that have already been read. */
  static RowCursor ofRows(TableContext table, Projection projection, List<Row> rows) {
    var cursor = new RowCursor(table, projection, List.of(), rows.size());
    cursor.chunkRows = rows.iterator();
    return cursor;
  }

  @Override
  public Iterator<Row> iterator() {
    return rows;
  }

  /**
   * Returns the next rows by column, or null at the end. That is faster for a consumer that needs
   * no object per cell.
   */
  public @Nullable CellBatch readBatch() {
    checkState(!closed, "the cursor is closed");
    RowChunk chunk;
    if (chunkRows.hasNext()) {
      chunk =
          ResumableScan.encodeRows(Streams.stream(chunkRows).map(Row::values).toList(), projection);
    } else {
      chunk = remainingLimit == 0 ? null : readChunk();
    }
    if (chunk == null) {
      close();
      return null;
    }
    int rowCount = (int) Math.min(chunk.getRowCount(), remainingLimit);
    remainingLimit -= rowCount;
    returnedRowCount += rowCount;
    return new CellBatch(chunk.toBuilder().setRowCount(rowCount).build(), projection.names());
  }

  /** Returns the remaining rows. Closing the stream closes the cursor. */
  public Stream<Row> stream() {
    return Streams.stream(rows).onClose(this::close);
  }

  /**
   * Passes the rows to {@code consumer} by column, one shard after another, and closes the cursor.
   * The scan must have no limit, and no row must have been read.
   */
  public void forEachBatch(Consumer<CellBatch> consumer) {
    try (this) {
      checkState(!closed && returnedRowCount == 0, "the cursor has been read");
      Consumer<RowChunk> sink = chunk -> consumer.accept(new CellBatch(chunk, projection.names()));
      if (chunkRows.hasNext()) {
        sink.accept(
            ResumableScan.encodeRows(
                Streams.stream(chunkRows).map(Row::values).toList(), projection));
      }
      while (requests.hasNext()) {
        checkState(remainingLimit == Long.MAX_VALUE, "the scan has the limit %s", remainingLimit);
        var scan =
            new ResumableScan(
                table,
                projection,
                requests.next().toBuilder().setLimit(remainingLimit).build(),
                memory);
        openScans.add(scan);
        for (List<RowChunk> chunks = scan.readChunks();
            chunks != null;
            chunks = scan.readChunks()) {
          chunks.forEach(sink);
        }
        openScans.removeFirst().close();
      }
    }
  }

  /** Reads the remaining rows into memory and closes the cursor. */
  public List<Row> toList() {
    try (this) {
      return Lists.newArrayList(rows);
    }
  }

  @Override
  public void close() {
    closed = true;
    openScans.forEach(ResumableScan::close);
    openScans.clear();
    closeActions.forEach(Runnable::run);
  }

  void addCloseAction(Runnable action) {
    closeActions.add(action);
  }

  /** Advances to a page that has unread rows, and returns false if there is none. */
  private boolean advanceToRow() {
    while (!chunkRows.hasNext()) {
      RowChunk chunk = readChunk();
      if (chunk == null) {
        return false;
      }
      chunkRows = projection.decodeChunk(chunk).iterator();
    }
    return true;
  }

  /** Returns null at the end. */
  private @Nullable RowChunk readChunk() {
    while (!pageChunks.hasNext()) {
      boolean isLookup = hasFinishedShard && returnedRowCount <= MAX_LOOKUP_ROW_COUNT;
      int maxOpenCount = isLookup ? MAX_OPEN_LOOKUP_SHARDS : MAX_OPEN_SHARDS;
      while (openScans.size() < maxOpenCount && requests.hasNext()) {
        openScans.add(
            new ResumableScan(
                table,
                projection,
                requests.next().toBuilder().setLimit(remainingLimit).build(),
                memory));
      }
      if (openScans.isEmpty()) {
        return null;
      }
      List<RowChunk> page = openScans.getFirst().readChunks();
      if (page == null) {
        openScans.removeFirst().close();
        hasFinishedShard = true;
      } else {
        openScans.addLast(openScans.removeFirst());
        pageChunks = page.iterator();
      }
    }
    return pageChunks.next();
  }

  private final class RowIterator extends AbstractIterator<Row> {
    @Override
    protected @Nullable Row computeNext() {
      checkState(!closed, "the cursor is closed");
      if (remainingLimit == 0 || !advanceToRow()) {
        close();
        return endOfData();
      }

      remainingLimit--;
      returnedRowCount++;
      return chunkRows.next();
    }
  }
}
