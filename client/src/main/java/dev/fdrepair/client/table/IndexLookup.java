package dev.fdrepair.client.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.table.proto.LookupRequest;
import dev.fdrepair.client.table.proto.LookupResponse;
import dev.fdrepair.client.table.proto.LookupResponse.ShardRows;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads the few rows that an index finds, with one request per node and no pin. Each shard reads
 * its live rows linearizably, so if all report one table version and their positions are a cut, the
 * result is that of a pinned scan.
 */
final class IndexLookup {
  private static final int MAX_VALUE_COUNT = 16;

  private IndexLookup() {}

  /** Yields nothing if the scan needs a cursor and a pinned version. */
  static CompletableFuture<Optional<List<Row>>> findRows(TableContext table, Scan scan) {
    if (!hasFewValues(scan.filter(), table.schema())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Projection projection = Projection.resolve(table.schema(), scan.columns());
    ScanRequest.Builder shardScan =
        ScanRequest.newBuilder()
            .setView(table.createSelector())
            .addAllColumns(projection.columns())
            .setFilter(scan.filter().toMessage(table.schema()))
            .setLimit(scan.limit());
    List<Integer> shards =
        ShardPruner.selectShards(table.schema(), table.partitioner(), scan.filter());
    MemoryAccount memory = table.resultMemory().get();
    List<Long> earlierPositions = table.getCuts().copyKnownPositions(shards);
    LeaderRouter router = table.getRouter();
    List<CompletableFuture<LookupResponse>> responses = new ArrayList<>();
    for (List<Integer> nodeShards :
        Multimaps.asMap(Multimaps.index(shards, router::getPresumedLeader)).values()) {
      LookupRequest request =
          LookupRequest.newBuilder()
              .setScan(shardScan.setShard(nodeShards.getFirst()))
              .addAllOtherShards(nodeShards.subList(1, nodeShards.size()))
              .build();
      responses.add(
          router.callLeader(
              nodeShards.getFirst(), RowMethods.LOOK_UP_ROWS, request, table.getPageTimeout()));
    }
    return Futures.collectResults(responses)
        .thenCompose(results -> {
          List<ShardRows> shardRows =
              results.stream()
                  .flatMap(result -> result.getShardsList().stream())
                  .sorted(Comparator.comparingInt(ShardRows::getShard))
                  .toList();
          shardRows.forEach(rows -> table.recordColumnCount(rows.getTableColumnCount()));
          if (shardRows.size() != shards.size() || !hasOneVersion(shardRows)) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          return table
              .getCuts()
              .confirmCut(
                  table,
                  shards,
                  earlierPositions,
                  Lists.transform(shardRows, ShardRows::getTransactionPosition))
              .thenApply(isCut ->
                  isCut
                      ? Optional.of(decodeRows(shardRows, projection, scan.limit(), memory))
                      : Optional.empty());
        });
  }

  private static boolean hasFewValues(Filter filter, Schema schema) {
    return IntStream.range(0, schema.getColumnCount())
        .mapToObj(column -> filter.findPossibleValues(schema.getColumnName(column)))
        .anyMatch(values -> values.isPresent() && values.get().size() <= MAX_VALUE_COUNT);
  }

  private static boolean hasOneVersion(List<ShardRows> shardRows) {
    return shardRows.stream().mapToLong(ShardRows::getTableVersion).distinct().count() == 1;
  }

  private static List<Row> decodeRows(
      List<ShardRows> shardRows, Projection projection, long limit, MemoryAccount memory) {
    List<Row> rows = new ArrayList<>();
    for (RowChunk chunk : Iterables.concat(Lists.transform(shardRows, ShardRows::getChunksList))) {
      int rowCount = (int) Math.min(chunk.getRowCount(), limit - rows.size());
      memory.reserveBytes(
          RowReader.estimateHeapBytes(chunk.getSerializedSize(), rowCount, projection));
      Iterables.addAll(rows, Iterables.limit(projection.decodeChunk(chunk), rowCount));
    }
    return rows;
  }
}
