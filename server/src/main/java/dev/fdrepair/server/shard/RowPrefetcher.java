package dev.fdrepair.server.shard;

import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.filter.ColumnIndexes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.MappedPages;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * While the node reads pages from the disk, brings the rows of a request into memory on a thread of
 * its own. The read itself runs on a network thread or the Raft executor, where a wait for the disk
 * would delay heartbeats and writes. Thread-safe.
 */
final class RowPrefetcher {
  private static final int MAX_TASKS_PER_CORE = 32;

  /** A task decodes at most 1 MiB at a time. */
  private static final long HEAP_BYTES_PER_TASK = 8 << 20;

  private final Scheduler scheduler;
  private final Semaphore permits =
      new Semaphore((int) Math.min((long) MAX_TASKS_PER_CORE * Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TASK));

  RowPrefetcher(Scheduler scheduler) {
    this.scheduler = scheduler;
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
    return scheduler
        .startTask("row-prefetch", Executors.callable(() -> readStoredRows(table.get(), request)))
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
