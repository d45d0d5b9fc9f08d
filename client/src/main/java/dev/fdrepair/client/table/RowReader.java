package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.proto.GetResponse;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Reads rows by key from one view of a table. Immutable. */
final class RowReader {
  private final TableContext table;
  private final ViewSelector view;

  RowReader(TableContext table, ViewSelector view) {
    this.table = table;
    this.view = view;
  }

  CompletableFuture<Optional<Row>> getRow(Key key, List<String> columns) {
    return TableContext.startOperation(() ->
            readShard(
                table.getShard(key), List.of(key), Projection.resolve(table.schema(), columns)))
        .thenApply(rows -> Optional.ofNullable(rows.get(key)));
  }

  /** Yields the rows that exist, in the order of {@code keys}. */
  CompletableFuture<Map<Key, Row>> getRows(List<Key> keys, List<String> columns) {
    return TableContext.startOperation(
        () -> readShards(List.copyOf(keys), Projection.resolve(table.schema(), columns)));
  }

  private CompletableFuture<Map<Key, Row>> readShards(List<Key> keys, Projection projection) {
    Map<Integer, List<Key>> keysByShard =
        keys.stream()
            .collect(Collectors.groupingBy(table::getShard, TreeMap::new, Collectors.toList()));
    Map<Key, Row> foundRows = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    keysByShard.forEach((shard, shardKeys) -> {
      for (List<Key> chunk : Lists.partition(shardKeys, RowLimits.MAX_KEYS_PER_REQUEST)) {
        reads.add(readShard(shard, chunk, projection).thenAccept(foundRows::putAll));
      }
    });
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> orderRows(keys, foundRows));
  }

  private CompletableFuture<Map<Key, Row>> readShard(
      int shard, List<Key> keys, Projection projection) {
    var request =
        GetRequest.newBuilder().setShard(shard).setView(view).addAllColumns(projection.columns());
    keys.forEach(key -> request.addKeys(CellWriter.encodeCells(key.values())));
    return table
        .getRouter()
        .callLeader(shard, RowMethods.GET_ROWS, request.build(), table.timeout())
        .thenApply(response -> decodeRows(keys, projection, response));
  }

  private static Map<Key, Row> decodeRows(
      List<Key> keys, Projection projection, GetResponse response) {
    var reader = new CellReader(response.getCells());
    Map<Key, Row> rows = HashMap.newHashMap(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      if (response.getFound(i)) {
        rows.put(keys.get(i), projection.readRow(reader));
      }
    }
    return rows;
  }

  private static Map<Key, Row> orderRows(List<Key> keys, Map<Key, Row> rows) {
    Map<Key, Row> orderedRows = new LinkedHashMap<>();
    for (Key key : keys) {
      Row row = rows.get(key);
      if (row != null) {
        orderedRows.put(key, row);
      }
    }
    return orderedRows;
  }
}
