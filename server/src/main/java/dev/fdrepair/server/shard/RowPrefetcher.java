package dev.fdrepair.server.shard;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.filter.ColumnIndexes;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.MappedPages;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * While the node reads pages from the disk, brings the rows of a request into memory on separate
 * threads. The read itself runs on a network thread or the Raft executor, where a wait for the disk
 * would delay heartbeats and writes. Thread-safe.
 */
final class RowPrefetcher {
  /** The pages of one row are already read in parallel, and more threads would starve Raft's. */
  private static final int THREADS_PER_CORE = 2;

  private static final int MAX_REQUESTS_PER_THREAD = 32;

  /** A thread decodes at most 1 MiB at a time. */
  private static final long HEAP_BYTES_PER_THREAD = 16 << 20;

  private final List<Executor> executors;
  private final Semaphore permits;
  private final AtomicInteger requestCount = new AtomicInteger();

  RowPrefetcher(Scheduler scheduler) {
    Runtime runtime = Runtime.getRuntime();
    executors =
        Stream.generate(() -> scheduler.createSerialExecutor("row-prefetch"))
            .limit(
                Math.clamp(
                    runtime.maxMemory() / HEAP_BYTES_PER_THREAD,
                    1,
                    THREADS_PER_CORE * runtime.availableProcessors()))
            .toList();
    permits = new Semaphore(MAX_REQUESTS_PER_THREAD * executors.size());
  }

  /** Fails only with OVERLOADED. The read that follows reports every other problem. */
  CompletableFuture<?> prefetchRows(ShardReplica replica, GetRequest request) {
    Optional<ShardTable> table =
        MappedPages.getFaultEpoch() == MappedPages.NO_FAULTS
            ? Optional.empty()
            : replica.findLeaderTable(request.getView().getTableId());
    if (table.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    if (!permits.tryAcquire()) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "too many reads are waiting for the node's disk");
    }
    return CompletableFuture.runAsync(
            () -> readStoredRows(table.get(), request),
            executors.get(Math.floorMod(requestCount.getAndIncrement(), executors.size())))
        .handle((_, _) -> {
          permits.release();
          return true;
        });
  }

  private static void readStoredRows(ShardTable table, GetRequest request) {
    ColumnIndexes.checkColumns(table.getSchema(), request.getColumnsList());
    for (ByteString key : request.getKeysList()) {
      table
          .store()
          .prefetchRow(
              CellReader.decodeKey(key, table.getSchema().keyColumns().size()),
              request.getColumnsList());
    }
  }
}
