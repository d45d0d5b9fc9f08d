package dev.fdrepair.server.shard;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.shard.state.ShardReplica;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Refuses a split before it fills this node's disk. Thread-safe. */
record SplitSpaceCheck(Environment environment, int nodeId, Collection<ShardReplica> replicas) {
  /** The new replicas, and the parts that the leaders of a third of the old ones write. */
  private static final double NEW_BYTES_PER_TABLE_BYTE = 4 / 3.0;

  /** Fails with ABORTED unless the disk of {@code directory} has space for the table's split. */
  CompletableFuture<?> checkSpace(long tableId, Path directory) {
    return Futures.collectResults(
            replicas.stream().map(replica -> measureTable(replica, tableId)).toList())
        .thenAccept(byteCounts -> {
          long neededBytes =
              Math.round(
                  NEW_BYTES_PER_TABLE_BYTE * byteCounts.stream().mapToLong(Long::longValue).sum());
          long usableBytes = environment.disk().getUsableBytes(directory);
          if (DiskReserve.isNearlyFull(usableBytes - neededBytes)) {
            throw new FdRepairException(
                ErrorCode.ABORTED,
                "the disk of node %d is too full: the split needs %d bytes beyond a reserve of 128 MiB, but %d are free"
                    .formatted(nodeId, neededBytes, usableBytes));
          }
        });
  }

  /** A replica that is not running, or a memtable without a file, counts as empty. */
  private CompletableFuture<Long> measureTable(ShardReplica replica, long tableId) {
    Disk disk = environment.disk();
    return replica
        .readLocalTable(tableId, table -> Optional.of(table.store().getLiveFiles()))
        .thenCompose(names ->
            environment
                .scheduler()
                .startTask(
                    "measure-table",
                    () ->
                        names.orElse(List.of()).stream()
                            .distinct()
                            .map(replica.getGroup().getFiles().getDirectory()::resolve)
                            .filter(disk::exists)
                            .mapToLong(disk::getFileSize)
                            .sum()))
        .exceptionally(_ -> 0L);
  }
}
