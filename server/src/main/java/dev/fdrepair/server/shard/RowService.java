package dev.fdrepair.server.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.fdrepair.client.filter.ColumnIndexes;
import dev.fdrepair.client.recovery.PartialTransactionFinder;
import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.proto.GetResponse;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.shard.scan.LookupService;
import dev.fdrepair.server.shard.state.RequestMemory;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.server.shard.state.TransactionFinisher;
import dev.fdrepair.server.shard.state.ViewReader;
import dev.fdrepair.server.time.LogicalClock;
import dev.fdrepair.storage.row.RowCells;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves reads by key and writes. Handlers run on network threads. */
final class RowService {
  /** A cell of a response is in a growing buffer, and then in a frame. */
  private static final long RESPONSE_COPY_COUNT = 3;

  /** Bounds the cells that are decoded before their size is known and reserved. */
  private static final int COLUMNS_PER_READ = 32;

  private final LogicalClock clock;
  private final IntFunction<ShardReplica> replicas;
  private final RowPrefetcher prefetcher;

  RowService(Scheduler scheduler, LogicalClock clock, IntFunction<ShardReplica> replicas) {
    prefetcher = new RowPrefetcher(scheduler);
    this.clock = clock;
    this.replicas = replicas;
  }

  void registerHandlers(Dispatcher dispatcher, RequestMemory memory) {
    dispatcher.register(
        RowMethods.LOOK_UP_ROWS, memory.wrapHandler(new LookupService(replicas)::lookUpRows));
    dispatcher.register(RowMethods.GET_ROWS, memory.wrapHandler(this::getRows));
    dispatcher.register(
        RowMethods.WRITE_ROWS, memory.wrapHandler((request, _) -> writeRows(request)));
    dispatcher.register(
        RowMethods.ABORT_TRANSACTION,
        request ->
            replicas
                .apply(request.getShard())
                .abortParts(request.getCommitId())
                .thenApply(_ -> Empty.getDefaultInstance()));
    dispatcher.register(
        PartialTransactionFinder.LIST_RECENT_PARTS,
        request ->
            CompletableFuture.completedFuture(
                replicas
                    .apply(request.getShard())
                    .listRecentParts(Set.copyOf(request.getPeerShardsList()))));
    dispatcher.register(
        TransactionFinisher.APPEND_STEP,
        request ->
            replicas
                .apply(request.getShard())
                .getTransactionFinisher()
                .appendStep(request.getCommand()));
  }

  private CompletableFuture<GetResponse> getRows(GetRequest request, MemoryAccount memory) {
    RowLimits.checkLimit(
        "the number of keys in the request",
        request.getKeysCount(),
        RowLimits.MAX_KEYS_PER_REQUEST);
    ShardReplica replica = replicas.apply(request.getShard());
    MemoryAccount responseMemory = memory.openChild();
    Function<ShardTable, GetResponse> reader =
        table -> {
          responseMemory.resizeTo(0);
          ViewSelector view = request.getView();
          Optional<ViewReader.Rows> rows =
              replica
                  .getViews()
                  .findEarlierRows(
                      table,
                      view,
                      ColumnIndexes.countRequiredColumns(
                          request.getColumnsList(), FilterExpression.getDefaultInstance()));
          GetResponse response =
              readRows(
                  table, rows.map(ViewReader.Rows::snapshot).orElse(null), request, responseMemory);
          return view.getPreferredWritePositionsCount() == 0
              ? response
              : response.toBuilder()
                  .setMultiRowWriteCount(
                      rows.map(ViewReader.Rows::multiRowWriteCount)
                          .orElseGet(table.multiRowWriteCount()::get))
                  .build();
        };
    return prefetcher
        .prefetchRows(replica, request)
        .thenCompose(_ -> replica.readRows(request.getView(), request.getKeysList(), reader));
  }

  private CompletableFuture<WriteResponse> writeRows(WriteRequest request) {
    RowLimits.checkLimit(
        "the number of mutations in the write",
        request.getMutationsCount(),
        RowLimits.MAX_MUTATIONS_PER_WRITE);
    RowLimits.checkLimit(
        "the size of the write in bytes", request.getSerializedSize(), RowLimits.MAX_WRITE_BYTES);
    return replicas.apply(request.getShard()).writeRows(request, clock.getTime());
  }

  /**
   * A null {@code snapshot} selects the live rows, whose snapshot would have to freeze the
   * memtable.
   */
  static GetResponse readRows(
      ShardTable table,
      @Nullable TableSnapshot snapshot,
      GetRequest request,
      MemoryAccount memory) {
    Schema schema = table.getSchema();
    List<Integer> columns = request.getColumnsList();
    ColumnIndexes.checkColumns(schema, columns);
    GetResponse.Builder response =
        GetResponse.newBuilder().setTableColumnCount(table.getCommittedSchema().getColumnCount());
    var cells = new CellWriter();
    Function<RowCells, CellWriter> reader =
        row -> {
          for (List<Integer> range : Lists.partition(columns, COLUMNS_PER_READ)) {
            appendCells(row.getValues(range), cells, memory);
          }
          return cells;
        };
    for (ByteString encodedKey : request.getKeysList()) {
      List<Value> key = CellReader.decodeKey(encodedKey, schema.keyColumns().size());
      CellWriter result =
          snapshot == null ? table.store().readRow(key, reader) : snapshot.readRow(key, reader);
      response.addFound(result != null);
    }
    return response.setCells(cells.finish()).build();
  }

  private static void appendCells(
      List<@Nullable Value> row, CellWriter cells, MemoryAccount memory) {
    long byteCount = row.size();
    for (Value cell : row) {
      byteCount += cell == null ? 0 : cell.getLength();
    }
    RowLimits.checkLimit(
        "the size of the response in bytes",
        cells.getByteCount() + byteCount,
        Transport.MAX_MESSAGE_BYTES);
    memory.reserveBytes(RESPONSE_COPY_COUNT * byteCount);
    row.forEach(cells::writeCell);
  }
}
