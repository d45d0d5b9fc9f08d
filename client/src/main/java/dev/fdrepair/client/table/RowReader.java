package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.proto.GetResponse;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Collections;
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
  /** A cell is in the response, in a row, and in what the caller encodes. */
  private static final long CELL_COPY_COUNT = 3;

  private static final long CELL_OVERHEAD_BYTES = 48;

  private final TableContext table;
  private final ViewSelector view;

  /** The keys of one request. */
  private record KeyBatch(int shard, List<Key> keys) {}

  RowReader(TableContext table, ViewSelector view) {
    this.table = table;
    this.view = view;
  }

  static long estimateHeapBytes(int encodedBytes, int rowCount, Projection projection) {
    return CELL_COPY_COUNT * encodedBytes
        + CELL_OVERHEAD_BYTES * rowCount * projection.columns().size();
  }

  CompletableFuture<Optional<Row>> getRow(Key key, List<String> requestedColumns) {
    List<String> columns = List.copyOf(requestedColumns);
    MemoryAccount memory = table.resultMemory().get();
    return TableContext.startOperation(() ->
            readShard(
                table.getShard(key),
                List.of(key),
                Projection.resolve(table.schema(), columns),
                memory))
        .thenApply(rows -> Optional.ofNullable(rows.get(key)))
        .exceptionallyCompose(failure ->
            FdRepairException.from(failure).getCode() == ErrorCode.LIMIT_EXCEEDED
                ? table
                    .client()
                    .getScheduler()
                    .startTask("read-large-row", () -> scanRow(key, columns, memory))
                : CompletableFuture.failedFuture(failure));
  }

  /** Yields the rows that exist, in the order of {@code keys}. */
  CompletableFuture<Map<Key, Row>> getRows(List<Key> keys, List<String> columns) {
    return TableContext.startOperation(
        () -> readShards(List.copyOf(keys), Projection.resolve(table.schema(), columns)));
  }

  /** Returns the shard of each request that {@link #getRows} sends for {@code keys}. */
  List<Integer> listRequestShards(List<Key> keys) {
    return Lists.transform(partitionKeys(keys), KeyBatch::shard);
  }

  private List<KeyBatch> partitionKeys(List<Key> keys) {
    List<KeyBatch> batches = new ArrayList<>();
    keys.stream()
        .collect(Collectors.groupingBy(table::getShard, TreeMap::new, Collectors.toList()))
        .forEach((shard, shardKeys) -> {
          for (List<Key> batchKeys : Lists.partition(shardKeys, RowLimits.MAX_KEYS_PER_REQUEST)) {
            batches.add(new KeyBatch(shard, batchKeys));
          }
        });
    return batches;
  }

  /** Reads a row that is too large for one response. A scan spreads it over several pages. */
  private Optional<Row> scanRow(Key key, List<String> columns, MemoryAccount memory) {
    Filter filter = Filter.matchCells(table.schema().getKeyNames(), key.values());
    return new TableView(table.withResultMemory(() -> memory), view, null)
        .scan(new Scan(columns, filter, 1)).toList().stream().findFirst();
  }

  private CompletableFuture<Map<Key, Row>> readShards(List<Key> keys, Projection projection) {
    MemoryAccount memory = table.resultMemory().get();
    Map<Key, Row> foundRows = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (KeyBatch batch : partitionKeys(keys)) {
      reads.add(
          readShard(batch.shard(), batch.keys(), projection, memory).thenAccept(foundRows::putAll));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> orderRows(keys, foundRows));
  }

  private CompletableFuture<Map<Key, Row>> readShard(
      int shard, List<Key> keys, Projection projection, MemoryAccount memory) {
    var request =
        GetRequest.newBuilder()
            .setShard(shard)
            .setView(TransactionCuts.selectShard(view, shard))
            .addAllColumns(projection.columns());
    keys.forEach(key -> request.addKeys(CellWriter.encodeCells(key.values())));
    return table
        .getRouter()
        .callLeader(shard, RowMethods.GET_ROWS, request.build(), table.timeout())
        .thenApply(response -> {
          table.recordColumnCount(response.getTableColumnCount());
          if (response.hasMultiRowWriteCount()) {
            table.validateRead(shard, response.getMultiRowWriteCount());
          }
          memory.reserveBytes(
              estimateHeapBytes(
                  response.getCells().size(),
                  Collections.frequency(response.getFoundList(), true),
                  projection));
          return decodeRows(keys, projection, response);
        });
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
