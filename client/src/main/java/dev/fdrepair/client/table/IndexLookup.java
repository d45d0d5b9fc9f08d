package dev.fdrepair.client.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.fdrepair.client.table.proto.LookupRequest;
import dev.fdrepair.client.table.proto.LookupResponse;
import dev.fdrepair.client.table.proto.LookupResponse.ShardRows;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the few rows that an index finds, with one request per node and no pin. It asks only the
 * shards that a global index names, if there is one. Each shard reads its live rows linearizably,
 * so if all report one table version and their positions are a cut, the result is that of a pinned
 * scan.
 */
record IndexLookup(
    TableContext table, Scan scan, Projection projection, MemoryAccount memory, long round) {
  private static final int MAX_VALUE_COUNT = 16;

  /** Yields nothing if the scan needs a cursor and a pinned version. */
  static CompletableFuture<Optional<LookupResult>> findRows(TableContext table, Scan scan) {
    List<Integer> shards =
        ShardPruner.selectShards(table.schema(), table.partitioner(), scan.filter());
    if (shards.isEmpty() || !hasFewValues(scan.filter(), table.schema())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var lookup =
        new IndexLookup(
            table,
            scan,
            Projection.resolve(table.schema(), scan.columns()),
            table.resultMemory().get(),
            table.getCuts().startRound());
    return GlobalIndexQuery.findQuery(table, scan.filter(), MAX_VALUE_COUNT)
        .filter(_ -> shards.size() == table.partitioner().getShardCount())
        .map(query -> lookup.readThroughGlobalIndex(query, shards))
        .orElseGet(
            () -> lookup.readShards(shards, null, () -> CompletableFuture.completedFuture(true)));
  }

  private CompletableFuture<Optional<LookupResult>> readThroughGlobalIndex(
      GlobalIndexQuery query, List<Integer> allShards) {
    return query
        .fetchShards()
        .thenCompose(found -> {
          if (found.isEmpty()) {
            return readShards(allShards, null, () -> CompletableFuture.completedFuture(true));
          }
          GlobalIndexQuery.Result result = found.get();
          // A transaction that one of the shards shows may have given the value to another shard.
          Supplier<CompletableFuture<Boolean>> confirmer =
              () -> query.fetchShards().thenApply(found::equals);
          return result.shards().isEmpty()
              ? CompletableFuture.completedFuture(
                  Optional.of(new LookupResult(List.of(), result.version())))
              : readShards(result.shards(), result.version(), confirmer);
        });
  }

  /** {@code confirmer} yields whether {@code shards} still have all matching rows. */
  private CompletableFuture<Optional<LookupResult>> readShards(
      List<Integer> shards,
      @Nullable ViewSelector expectedVersion,
      Supplier<CompletableFuture<Boolean>> confirmer) {
    TransactionCuts cuts = table.getCuts();

    return fetchRows(shards)
        .thenCompose(shardRows -> {
          boolean arePositionsKnown = true;
          for (ShardRows rows : shardRows) {
            table.recordColumnCount(rows.getTableColumnCount());
            arePositionsKnown &=
                cuts.recordPosition(rows.getShard(), rows.getTransactionPosition(), round);
          }
          if (shardRows.size() != shards.size()) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          ViewSelector version =
              requireNonNullElse(expectedVersion, shardRows.getFirst().getVersion());
          if (shardRows.stream()
              .anyMatch(rows -> rows.getVersion().getVersion() != version.getVersion())) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          List<Long> positions = Lists.transform(shardRows, ShardRows::getTransactionPosition);
          CompletableFuture<Boolean> confirmation =
              arePositionsKnown
                  ? CompletableFuture.completedFuture(true)
                  : cuts.confirmCut(table, shards, positions)
                      .thenCombine(confirmer.get(), Boolean::logicalAnd);
          return confirmation.thenApply(isCut ->
              isCut
                  ? Optional.of(new LookupResult(decodeRows(shardRows), version))
                  : Optional.empty());
        });
  }

  /** Yields the rows by ascending shard, without the shards whose indexes do not suffice. */
  private CompletableFuture<List<ShardRows>> fetchRows(List<Integer> shards) {
    ScanRequest shardScan =
        ScanRequest.newBuilder()
            .setView(table.createSelector())
            .addAllColumns(projection.columns())
            .setFilter(scan.filter().toMessage(table.schema()))
            .setLimit(scan.limit())
            .build();
    return fetchGroups(
            shardScan,
            Multimaps.asMap(Multimaps.index(shards, table.getRouter()::getPresumedLeader)).values())
        .thenApply(
            rows -> rows.stream().sorted(Comparator.comparingInt(ShardRows::getShard)).toList());
  }

  /**
   * Sends one request for each of {@code shardGroups}, to the leader of its first shard. A shard
   * that this node has not read gets a request of its own, which follows a change of its leader.
   */
  private CompletableFuture<List<ShardRows>> fetchGroups(
      ScanRequest shardScan, Collection<List<Integer>> shardGroups) {
    List<CompletableFuture<LookupResponse>> responses = new ArrayList<>();
    for (List<Integer> shards : shardGroups) {
      LookupRequest request =
          LookupRequest.newBuilder()
              .setScan(shardScan.toBuilder().setShard(shards.getFirst()))
              .addAllOtherShards(shards.subList(1, shards.size()))
              .build();
      responses.add(
          table
              .getRouter()
              .callLeader(
                  shards.getFirst(), RowMethods.LOOK_UP_ROWS, request, table.getPageTimeout()));
    }
    return Futures.collectResults(responses)
        .thenCompose(results -> {
          table
              .client()
              .recordGlobalIndexes(table.getTableId(), results.getFirst().getGlobalIndexesList());
          List<ShardRows> rows = new ArrayList<>();
          List<List<Integer>> unreadShards = new ArrayList<>();
          for (LookupResponse result : results) {
            rows.addAll(result.getShardsList());
            unreadShards.addAll(Lists.partition(result.getUnreadShardsList(), 1));
          }
          return unreadShards.isEmpty()
              ? CompletableFuture.completedFuture(rows)
              : fetchGroups(shardScan, unreadShards)
                  .thenApply(otherRows -> ImmutableList.copyOf(Iterables.concat(rows, otherRows)));
        });
  }

  private static boolean hasFewValues(Filter filter, Schema schema) {
    return IntStream.range(0, schema.getColumnCount())
        .mapToObj(column -> filter.findPossibleValues(schema.getColumnName(column)))
        .anyMatch(values -> values.isPresent() && values.get().size() <= MAX_VALUE_COUNT);
  }

  private List<Row> decodeRows(List<ShardRows> shardRows) {
    List<Row> rows = new ArrayList<>();
    for (RowChunk chunk : Iterables.concat(Lists.transform(shardRows, ShardRows::getChunksList))) {
      int rowCount = (int) Math.min(chunk.getRowCount(), scan.limit() - rows.size());
      memory.reserveBytes(
          RowReader.estimateHeapBytes(chunk.getSerializedSize(), rowCount, projection));
      Iterables.addAll(rows, Iterables.limit(projection.decodeChunk(chunk), rowCount));
    }
    return rows;
  }
}
