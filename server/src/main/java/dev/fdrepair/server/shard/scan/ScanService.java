package dev.fdrepair.server.shard.scan;

import com.google.protobuf.Empty;
import dev.fdrepair.client.filter.ColumnIndexes;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.proto.PageToken;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.shard.state.RequestMemory;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ViewReader;
import dev.fdrepair.storage.change.ChangedRows;
import dev.fdrepair.storage.change.RowChangeLog;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves scans and counts. A scan opens its snapshot on the leader, and the client pulls one page
 * at a time, so a slow client holds one page of memory. Pages are computed in background tasks.
 */
public final class ScanService {
  /** A cursor's row set and buffers, and its share of the snapshot that it keeps on the heap. */
  private static final long CURSOR_OVERHEAD_BYTES = 256 << 10;

  /** Pages double from this size, so a cursor whose client reads little holds little. */
  private static final int FIRST_PAGE_BYTES = 16 << 10;

  /** Cursors leave the rest of their pool to requests. */
  private static final double MAX_POOL_SHARE = 0.5;

  /** How far admitted cursors can exceed their share when they reach larger rows. */
  private static final double MAX_GROWTH_FACTOR = 1.5;

  /** After this time without a request, a cursor is closed if a new one needs its memory. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  private static final FileCache.Pin NO_PIN = () -> {};

  private final Environment environment;
  private final int nodeId;
  private final MemoryAccount cursorMemory;
  private final long maxCursorBytes;
  private final IntFunction<ShardReplica> replicas;

  /** By id, from the least to the most recently used. Guarded by this service. */
  private final SequencedMap<Long, Cursor> cursors = new LinkedHashMap<>();

  public ScanService(Environment environment, int nodeId, IntFunction<ShardReplica> replicas) {
    this.environment = environment;
    this.nodeId = nodeId;
    this.cursorMemory = environment.memory().openAccount(MemoryPool.REQUESTS);
    this.maxCursorBytes = (long) (MAX_POOL_SHARE * cursorMemory.getLimitBytes());
    this.replicas = replicas;
  }

  public void registerHandlers(Dispatcher dispatcher, RequestMemory memory) {
    dispatcher.register(
        RowMethods.START_SCAN,
        memory.wrapPageHandler(new ScanStarts(environment, this::startScan)::startScan));
    dispatcher.register(
        RowMethods.CONTINUE_SCAN,
        memory.wrapPageHandler(
            token -> getCursor(token.getCursorId()).getPage(token.getPageIndex())));
    dispatcher.register(
        RowMethods.OPEN_CUT,
        memory.wrapHandler((request, _) -> replicas.apply(request.getShard()).openCut(request)));
    dispatcher.register(
        RowMethods.RENEW_CUT,
        request -> {
          replicas.apply(request.getShard()).renewCut(request);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    dispatcher.register(
        RowMethods.CLOSE_CUT,
        request -> {
          replicas.apply(request.getShard()).getViews().closeCut(request);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    dispatcher.register(
        RowMethods.CLOSE_SCAN,
        token -> {
          removeCursor(token.getCursorId());
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  private CompletableFuture<ScanPage> startScan(ScanRequest request, Runnable onSnapshot) {
    ShardReplica replica = replicas.apply(request.getShard());
    return replica.readInTask(
        request.getView(),
        table -> {
          ViewReader.Rows viewRows =
              replica
                  .getViews()
                  .openRows(
                      table,
                      request.getView(),
                      ColumnIndexes.countRequiredColumns(
                          request.getColumnsList(), request.getFilter()));
          TableSnapshot snapshot = viewRows.snapshot();
          long writeCount = viewRows.multiRowWriteCount();
          if (request.hasChangedKeys()) {
            // An earlier version keeps its rows through a split, but not its changes.
            table.checkShardCount(request.getView().getShardCount());
          }
          RowChangeLog changes = request.hasChangedKeys() ? table.store().openChangeLog() : null;
          onSnapshot.run();
          return () -> {
            Schema schema = table.getSchema();
            ColumnIndexes.checkColumns(schema, request.getColumnsList());
            RowFilter filter = RowFilter.compile(request.getFilter(), schema);
            if (changes != null) {
              long position = request.getChangedKeys().getPosition();
              List<RowBatch> rows =
                  request.getChangedKeys().getDeleted()
                      ? ChangedRows.findDeletedKeys(table.files(), changes, position, snapshot)
                      : ChangedRows.findLiveRows(changes, position, snapshot);
              return readFirstPage(
                  new Cursor(replica, new SnapshotScanner(rows, filter, request), writeCount),
                  snapshot::pinFiles,
                  request);
            }
            Optional<List<RowBatch>> unmergedRows =
                SnapshotScanner.findUnmergedRows(filter, snapshot, request.getColumnsList());
            var scanner =
                new SnapshotScanner(unmergedRows.orElseGet(snapshot::getBatches), filter, request);
            return readFirstPage(
                new Cursor(replica, scanner, writeCount),
                unmergedRows.isPresent() ? () -> NO_PIN : snapshot::pinFiles,
                request);
          };
        });
  }

  private ScanPage readFirstPage(
      Cursor cursor, Supplier<FileCache.Pin> pinner, ScanRequest request) {
    ScanPage page = cursor.readPage(0);
    cursor.retainedPageBytes = page.getSerializedSize();
    if (page.hasNextPage()) {
      admitCursor(
          cursor,
          pinner,
          CURSOR_OVERHEAD_BYTES
              + RequestMemory.estimateHeapBytes(request)
              + page.getSerializedSize());
    }
    return page;
  }

  /** Evicts idle cursors until {@code byteCount} fits, so abandoned scans block nobody. */
  private synchronized void admitCursor(
      Cursor cursor, Supplier<FileCache.Pin> pinner, long byteCount) {

    while (!cursors.isEmpty() && cursorMemory.getReservedBytes() + byteCount > maxCursorBytes) {
      Cursor oldest = cursors.sequencedValues().getFirst();
      if (environment.scheduler().getNanoTime() - oldest.lastUseNanos
          < EVICTION_TIMEOUT.toNanos()) {
        throw new FdRepairException(
            ErrorCode.OVERLOADED,
            "the memory budget is exhausted: node %d has %d active scans"
                .formatted(nodeId, cursors.size()));
      }
      removeCursor(oldest.id);
    }
    cursor.memory.forceReserveBytes(byteCount);
    cursor.pin = pinner.get();
    cursor.scanner.enableDictionaries(cursor.dictionaryMemory);
    retainCursor(cursor);
  }

  /**
   * Charges {@code page} in place of the cursor's previous page. It has been computed, so the least
   * recently used cursors make room, and their clients resume.
   */
  private synchronized ScanPage retainPage(Cursor cursor, ScanPage page) {
    cursor.memory.forceReserveBytes(page.getSerializedSize() - cursor.retainedPageBytes);
    cursor.retainedPageBytes = page.getSerializedSize();
    while (cursors.size() > 1
        && cursorMemory.getReservedBytes() > MAX_GROWTH_FACTOR * maxCursorBytes) {
      removeCursor(cursors.firstEntry().getKey());
    }
    return page;
  }

  /** Restarts the cursor's idle timeout. */
  private synchronized void retainCursor(Cursor cursor) {
    cursors.putLast(cursor.id, cursor);
    cursor.idleTimer.cancel();
    cursor.idleTimer =
        environment.scheduler().schedule(IDLE_TIMEOUT, () -> removeCursor(cursor.id));
    cursor.dictionaryTimer.cancel();
    cursor.dictionaryTimer =
        environment.scheduler().schedule(EVICTION_TIMEOUT, cursor.scanner::releaseDictionaries);
    cursor.lastUseNanos = environment.scheduler().getNanoTime();
  }

  private synchronized Cursor getCursor(long cursorId) {
    Cursor cursor = cursors.get(cursorId);
    if (cursor == null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the cursor is closed: the node restarted, needed its memory or saw no request for %d minutes"
              .formatted(IDLE_TIMEOUT.toMinutes()));
    }
    retainCursor(cursor);
    return cursor;
  }

  private synchronized void removeCursor(long cursorId) {
    Cursor cursor = cursors.remove(cursorId);
    if (cursor != null) {
      cursor.memory.close();
      cursor.dictionaryMemory.close();
      cursor.pin.close();
      cursor.idleTimer.cancel();
      cursor.dictionaryTimer.cancel();
    }
  }

  /** An open scan. It keeps its latest page, so that a repeated request gets the same rows. */
  private final class Cursor {
    private final long id = environment.random().nextLong();
    private final MemoryAccount memory = cursorMemory.openChild();
    private final MemoryAccount dictionaryMemory =
        environment.memory().openAccount(MemoryPool.SCAN_DICTIONARIES);
    private final ShardReplica replica;
    private final SnapshotScanner scanner;
    private final long multiRowWriteCount;
    private Scheduler.Timer idleTimer = () -> {};
    private Scheduler.Timer dictionaryTimer = () -> {};
    private FileCache.Pin pin = NO_PIN;
    private long lastUseNanos;
    private long retainedPageBytes;
    private int pageBytes = FIRST_PAGE_BYTES;
    private int latestPageIndex;
    private @Nullable CompletableFuture<ScanPage> latestPage;

    Cursor(ShardReplica replica, SnapshotScanner scanner, long multiRowWriteCount) {
      this.replica = replica;
      this.scanner = scanner;
      this.multiRowWriteCount = multiRowWriteCount;
    }

    synchronized CompletableFuture<ScanPage> getPage(int pageIndex) {
      if (latestPage != null && pageIndex == latestPageIndex) {
        return latestPage;
      }
      if (pageIndex != latestPageIndex + 1 || (latestPage != null && !latestPage.isDone())) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "cannot read page %d of a scan that is at page %d"
                .formatted(pageIndex, latestPageIndex));
      }
      latestPageIndex = pageIndex;
      // A cursor that is open after the task's lease has started still has its files.
      latestPage = replica.startReadTask(() -> retainPage(this, getCursor(id).readPage(pageIndex)));
      return latestPage;
    }

    ScanPage readPage(int pageIndex) {
      if (pageIndex > 0 && cursorMemory.getReservedBytes() + pageBytes < maxCursorBytes) {
        pageBytes = Math.min(2 * pageBytes, SnapshotScanner.MAX_PAGE_BYTES);
      }
      ScanPage.Builder page = scanner.readPage(pageBytes).setMultiRowWriteCount(multiRowWriteCount);
      if (scanner.advanceToRow()) {
        page.setNextPage(
            PageToken.newBuilder().setNodeId(nodeId).setCursorId(id).setPageIndex(pageIndex + 1));
      }
      return page.build();
    }
  }
}
