package dev.fdrepair.server.shard.scan;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.filter.ColumnIndexes;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.proto.LookupRequest;
import dev.fdrepair.client.table.proto.LookupResponse;
import dev.fdrepair.client.table.proto.LookupResponse.ShardRows;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntFunction;

/** Serves scans that an index reduces to a few rows, in one response and without a cursor. */
public final class LookupService {
  private static final int MAX_SHARD_COUNT = 64;
  private static final int MAX_ROWS_PER_SHARD = 64;
  private static final int MAX_BYTES_PER_SHARD = 32 << 10;

  /** The size of the rows is known only after a page has been encoded. */
  private static final long PAGE_HEAP_BYTES = 2 << 20;

  /** A batch of this size needs no index. */
  private static final int MAX_UNINDEXED_ROW_COUNT = 4_096;

  private final IntFunction<ShardReplica> replicas;

  public LookupService(IntFunction<ShardReplica> replicas) {
    this.replicas = replicas;
  }

  public CompletableFuture<LookupResponse> lookUpRows(LookupRequest request, MemoryAccount memory) {
    ScanRequest scan = request.getScan();
    List<CompletableFuture<Optional<ShardRows>>> results = new ArrayList<>();
    results.add(readShard(scan.getShard(), scan, memory));
    Set<Integer> unreadShards = new ConcurrentSkipListSet<>();
    Iterables.addAll(unreadShards, Iterables.skip(request.getOtherShardsList(), MAX_SHARD_COUNT));
    for (int shard : Iterables.limit(request.getOtherShardsList(), MAX_SHARD_COUNT)) {
      results.add(
          CompletableFuture.completedFuture(shard)
              .thenCompose(_ -> readShard(shard, scan, memory))
              .exceptionally(_ -> {
                unreadShards.add(shard);
                return Optional.empty();
              }));
    }
    return Futures.collectResults(results)
        .thenApply(shards ->
            LookupResponse.newBuilder()
                .addAllGlobalIndexes(
                    replicas
                        .apply(scan.getShard())
                        .findLeaderTable(scan.getView().getTableId())
                        .map(table -> table.participant().getRetained().getGlobalIndexes())
                        .orElse(List.of()))
                .addAllShards(shards.stream().flatMap(Optional::stream).toList())
                .addAllUnreadShards(unreadShards)
                .build());
  }

  private CompletableFuture<Optional<ShardRows>> readShard(
      int shard, ScanRequest scan, MemoryAccount memory) {
    ShardReplica replica = replicas.apply(shard);
    return replica.readInForegroundTask(
        ShardReplica.selectLiveTable(scan.getView().getTableId(), scan.getView().getShardCount())
            .toBuilder()
            .setColumnNamesHash(scan.getView().getColumnNamesHash())
            .build(),
        table -> {
          ShardRows header =
              ShardRows.newBuilder()
                  .setShard(shard)
                  .setTableColumnCount(table.getCommittedSchema().getColumnCount())
                  .setVersion(table.selectCurrentVersion(scan.getView().getTableId()))
                  .setTransactionPosition(
                      replica.getTransactionPosition(scan.getView().getTableId()))
                  .build();
          TableSnapshot snapshot = table.store().openLive();
          return () -> readRows(snapshot, table.getSchema(), scan, header, memory);
        });
  }

  private static Optional<ShardRows> readRows(
      TableSnapshot snapshot,
      Schema schema,
      ScanRequest scan,
      ShardRows header,
      MemoryAccount memory) {
    RowFilter filter = RowFilter.compile(scan.getFilter(), schema);
    ColumnIndexes.checkColumns(schema, scan.getColumnsList());
    List<RowBatch> matchingBatches = new ArrayList<>();
    int rowCount = 0;
    for (RowBatch batch :
        SnapshotScanner.findUnmergedRows(filter, snapshot, scan.getColumnsList())
            .orElseGet(snapshot::getBatches)) {
      BitSet rows = filter.findCandidateRows(batch);
      if (rows == null && batch.getRowCount() <= MAX_UNINDEXED_ROW_COUNT) {
        rows = filter.findMatchingRows(batch);
      }
      if (rows == null) {
        return Optional.empty();
      }
      rowCount += rows.cardinality();
      if (rowCount > MAX_ROWS_PER_SHARD) {
        return Optional.empty();
      }
      if (!rows.isEmpty()) {
        matchingBatches.add(batch);
      }
    }
    ShardRows.Builder result = header.toBuilder();
    if (matchingBatches.isEmpty()) {
      return Optional.of(result.build());
    }
    memory.reserveBytes(PAGE_HEAP_BYTES);
    var scanner = new SnapshotScanner(matchingBatches, filter, scan);
    return Optional.of(
            result.addAllChunks(scanner.readPage(MAX_BYTES_PER_SHARD).getChunksList()).build())
        .filter(rows -> !scanner.advanceToRow() && rows.getSerializedSize() <= MAX_BYTES_PER_SHARD);
  }
}
