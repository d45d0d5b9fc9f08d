package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.table.proto.GlobalIndexRequest;
import dev.fdrepair.client.table.proto.GlobalIndexResponse;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the global index of one column which shards may have some values. */
record GlobalIndexQuery(TableContext table, GlobalIndexKey key, List<Value> values) {
  /** Ascending {@code shards} that include all with one of the values in {@code version}. */
  record Result(ViewSelector version, List<Integer> shards) {}

  /**
   * Returns the query for a column in which {@code filter} allows at most {@code maxValueCount}
   * values.
   */
  static Optional<GlobalIndexQuery> findQuery(
      TableContext table, Filter filter, int maxValueCount) {
    ShardMap shardMap = table.client().getController().getShardMap();
    return table.client().getGlobalIndexes(table.descriptor()).stream()
        .filter(key ->
            key.getColumn() < table.schema().getColumnCount()
                && GlobalIndexes.getPartCount(key, shardMap) == table.partitioner().getShardCount())
        .flatMap(key ->
            filter
                .findPossibleValues(table.schema().getColumnName(key.getColumn()))
                .filter(values -> !values.isEmpty() && values.size() <= maxValueCount)
                .map(values -> new GlobalIndexQuery(table, key, values))
                .stream())
        .min(Comparator.comparingInt(query -> query.values().size()));
  }

  /** Yields nothing while a part is being built, or if the parts have different versions. */
  CompletableFuture<Optional<Result>> fetchShards() {
    List<CompletableFuture<GlobalIndexResponse>> responses = new ArrayList<>();
    GlobalIndexes.groupHashes(
            Lists.transform(values, GlobalIndexes::hashValue), table.partitioner().getShardCount())
        .forEach((shard, hashes) -> {
          var request =
              GlobalIndexRequest.newBuilder()
                  .setShard(shard)
                  .setView(table.createSelector())
                  .setKey(key)
                  .addAllHashes(hashes);
          responses.add(
              table
                  .getRouter()
                  .callLeader(
                      shard, RowMethods.FIND_SHARDS, request.build(), table.getPageTimeout()));
        });
    return Futures.collectResults(responses).thenApply(this::combineResponses);
  }

  private Optional<Result> combineResponses(List<GlobalIndexResponse> responses) {
    responses.forEach(part -> table.recordColumnCount(part.getTableColumnCount()));
    ViewSelector version = responses.getFirst().getVersion();
    if (responses.stream()
        .anyMatch(part ->
            part.getState() != GlobalIndexResponse.State.READY
                || !part.getVersion().equals(version))) {
      return Optional.empty();
    }
    return Optional.of(
        new Result(
            version,
            responses.stream()
                .flatMap(part -> part.getShardsList().stream())
                .distinct()
                .sorted()
                .toList()));
  }
}
