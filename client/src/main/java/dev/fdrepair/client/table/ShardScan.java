package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.PageToken;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one shard's scan. One page is always requested ahead of the consumer. The first page
 * fails over to a new leader; later pages come from the same node, because replicas order their
 * rows differently. Not thread-safe.
 */
final class ShardScan {
  private static final int MAX_PAGE_ATTEMPTS = 2;
  private static final int FIRST_PAGE_TIMEOUT_FACTOR = 15;
  private static final Duration OVERLOAD_RETRY_DELAY = Duration.ofMillis(50);

  /** The page that is being read, the next one, and the keys or the encoded rows. */
  private static final long PAGE_COPY_COUNT = 3;

  private final TableContext table;
  private final int shard;
  private final MemoryAccount memory;
  private @Nullable CompletableFuture<ScanPage> nextPage;
  private @Nullable PageToken lastToken;
  private volatile boolean isClosed;

  ShardScan(TableContext table, ScanRequest request, MemoryAccount scanMemory) {
    this.memory = scanMemory.openChild();
    this.table = table;
    this.shard = request.getShard();
    this.nextPage = fetchFirstPage(table, request, () -> isClosed).thenApply(this::reservePage);
  }

  /** Waits while the leader reports that it is computing the page, unless the scan is closed. */
  static CompletableFuture<ScanPage> fetchFirstPage(
      TableContext table, ScanRequest request, BooleanSupplier isClosed) {
    return pollFirstPage(
        table,
        request.toBuilder().setAcceptsPendingId(true).build(),
        isClosed,
        table.client().getScheduler().getNanoTime());
  }

  private static CompletableFuture<ScanPage> pollFirstPage(
      TableContext table, ScanRequest request, BooleanSupplier isClosed, long startNanos) {
    return table
        .getRouter()
        .callLeader(request.getShard(), RowMethods.START_SCAN, request, table.getPageTimeout())
        .thenCompose(page -> {
          if (page.getPendingId() == 0) {
            table.validateRead(request.getShard(), page.getMultiRowWriteCount());
            return CompletableFuture.completedFuture(page);
          }
          Duration timeout = table.getPageTimeout().multipliedBy(FIRST_PAGE_TIMEOUT_FACTOR);
          if (isClosed.getAsBoolean()
              || table.client().getScheduler().getNanoTime() - startNanos > timeout.toNanos()) {
            throw new FdRepairException(
                ErrorCode.UNAVAILABLE,
                "shard %d has not computed the first page of a scan in %d s"
                    .formatted(request.getShard(), timeout.toSeconds()));
          }
          return pollFirstPage(
              table,
              request.toBuilder().setPendingId(page.getPendingId()).build(),
              isClosed,
              startNanos);
        });
  }

  /** Blocks until the next page of complete rows has arrived. Returns null after the last page. */
  @Nullable ScanPage readPage(long startNanos) {
    ScanPage page = receivePage(startNanos);
    while (page != null
        && page.getChunksCount() > 0
        && page.getChunksList().getLast().getIsIncomplete()) {
      page = reservePage(joinPages(page, Objects.requireNonNull(receivePage(startNanos))));
    }
    return page;
  }

  /** Joins two pages, of which the second begins with further columns of the first's last row. */
  private static ScanPage joinPages(ScanPage first, ScanPage second) {
    RowChunk continuation = second.getChunks(0);
    RowChunk.Builder row =
        first.getChunksList().getLast().toBuilder()
            .addAllColumns(continuation.getColumnsList())
            .setIsIncomplete(continuation.getIsIncomplete());
    return first.toBuilder()
        .setChunks(first.getChunksCount() - 1, row)
        .addAllChunks(second.getChunksList().subList(1, second.getChunksCount()))
        .build();
  }

  private ScanPage reservePage(ScanPage page) {
    return TableContext.reservePage(memory, page, PAGE_COPY_COUNT);
  }

  private @Nullable ScanPage receivePage(long startNanos) {
    if (nextPage == null) {
      return null;
    }
    ScanPage page = table.awaitPage(nextPage, startNanos);
    if (page.hasNextPage()) {
      lastToken = page.getNextPage();
      nextPage =
          fetchPage(page.getNextPage(), 1, table.client().getScheduler().getNanoTime())
              .thenApply(this::reservePage);
    } else {
      nextPage = null;
    }
    return page;
  }

  /** Returns whether a node has opened a cursor for the pages after the first. */
  boolean hasStarted() {
    return lastToken != null;
  }

  /** Releases the node's cursor. */
  void close() {
    isClosed = true;
    memory.close();
    if (lastToken != null) {
      closeCursor(lastToken);
    } else if (nextPage != null) {
      Futures.onCompletion(
          nextPage,
          (page, failure) -> {
            if (failure == null && page.hasNextPage()) {
              closeCursor(page.getNextPage());
            }
          });
    }
  }

  private void closeCursor(PageToken token) {
    table.client().getTransport().send(token.getNodeId(), RowMethods.CLOSE_SCAN, token);
  }

  private CompletableFuture<ScanPage> fetchPage(PageToken token, int attempt, long startNanos) {
    return table
        .client()
        .getTransport()
        .call(
            token.getNodeId(),
            RowMethods.CONTINUE_SCAN,
            token,
            table.getPageTimeout().dividedBy(MAX_PAGE_ATTEMPTS))
        .exceptionallyCompose(
            failure -> retryPage(token, attempt, startNanos, FdRepairException.from(failure)));
  }

  private CompletableFuture<ScanPage> retryPage(
      PageToken token, int attempt, long startNanos, FdRepairException failure) {
    if (!failure.getCode().isRetryable()) {
      throw failure;
    }
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      Scheduler scheduler = table.client().getScheduler();
      if (scheduler.getNanoTime() - startNanos > table.getPageTimeout().toNanos()) {
        throw failure;
      }
      var delay = new CompletableFuture<PageToken>();
      scheduler.schedule(OVERLOAD_RETRY_DELAY, () -> delay.complete(token));
      return delay.thenCompose(_ -> fetchPage(token, attempt, startNanos));
    }
    if (attempt < MAX_PAGE_ATTEMPTS) {
      return fetchPage(token, attempt + 1, startNanos);
    }
    throw new FdRepairException(
        ErrorCode.UNAVAILABLE,
        "the scan of shard %d on node %d was interrupted and must be repeated: %s"
            .formatted(shard, token.getNodeId(), failure.getMessage()),
        failure);
  }
}
