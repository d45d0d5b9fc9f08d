package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.PageToken;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one shard's scan. One page is always requested ahead of the consumer. The first page
 * fails over to a new leader; later pages come from the same node, because replicas order their
 * rows differently. Not thread-safe.
 */
final class ShardScan {
  private static final int MAX_PAGE_ATTEMPTS = 2;

  private final TableContext table;
  private final int shard;
  private @Nullable CompletableFuture<ScanPage> nextPage;
  private @Nullable PageToken lastToken;

  ShardScan(TableContext table, ScanRequest request) {
    this.table = table;
    this.shard = request.getShard();
    this.nextPage =
        table.getRouter().callLeader(shard, RowMethods.START_SCAN, request, table.getPageTimeout());
  }

  /** Blocks until the next page has arrived. Returns null after the last page. */
  @Nullable ScanPage readPage() {
    if (nextPage == null) {
      return null;
    }
    ScanPage page = table.await(nextPage);
    if (page.hasNextPage()) {
      lastToken = page.getNextPage();
      nextPage = fetchPage(page.getNextPage(), 1);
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

  private CompletableFuture<ScanPage> fetchPage(PageToken token, int attempt) {
    return table
        .client()
        .getTransport()
        .call(
            token.getNodeId(),
            RowMethods.CONTINUE_SCAN,
            token,
            table.getPageTimeout().dividedBy(MAX_PAGE_ATTEMPTS))
        .exceptionallyCompose(
            failure -> retryPage(token, attempt, FdRepairException.from(failure)));
  }

  private CompletableFuture<ScanPage> retryPage(
      PageToken token, int attempt, FdRepairException failure) {
    if (!failure.getCode().isRetryable()) {
      throw failure;
    }
    if (attempt < MAX_PAGE_ATTEMPTS) {
      return fetchPage(token, attempt + 1);
    }
    throw new FdRepairException(
        ErrorCode.UNAVAILABLE,
        "the scan of shard %d on node %d was interrupted and must be repeated: %s"
            .formatted(shard, token.getNodeId(), failure.getMessage()),
        failure);
  }
}
