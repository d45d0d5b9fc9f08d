package dev.fdrepair.server.shard;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.proto.GetResponse;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.time.LogicalClock;
import dev.fdrepair.storage.TableSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves reads by key and writes. Handlers run on network threads. */
final class RowService {
  private static final int MAX_PENDING_REQUESTS = 32_768;

  private final LogicalClock clock;
  private final IntFunction<ShardReplica> replicas;

  RowService(LogicalClock clock, IntFunction<ShardReplica> replicas) {
    this.clock = clock;
    this.replicas = replicas;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        RowMethods.GET_ROWS,
        new RequestLimiter("reads", MAX_PENDING_REQUESTS).limitHandler(this::getRows));
    dispatcher.register(
        RowMethods.WRITE_ROWS,
        new RequestLimiter("writes", MAX_PENDING_REQUESTS).limitHandler(this::writeRows));
  }

  private CompletableFuture<GetResponse> getRows(GetRequest request) {
    RowLimits.checkLimit(
        "the number of keys in the request",
        request.getKeysCount(),
        RowLimits.MAX_KEYS_PER_REQUEST);
    return replicas
        .apply(request.getShard())
        .readTable(request.getView(), table -> readRows(table, request));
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

  private static GetResponse readRows(ShardTable table, GetRequest request) {
    Schema schema = table.getSchema();
    List<Integer> columns = request.getColumnsList();
    ColumnIndexes.checkColumns(schema, columns);
    // Live reads avoid a snapshot, which would have to freeze the memtable.
    TableSnapshot snapshot =
        table.isLive(request.getView()) ? null : table.openSnapshot(request.getView());
    GetResponse.Builder response = GetResponse.newBuilder();
    var cells = new CellWriter();
    for (ByteString encodedKey : request.getKeysList()) {
      List<Value> key = CellReader.decodeKey(encodedKey, schema.keyColumns().size());
      List<@Nullable Value> row =
          snapshot == null ? table.store().getRow(key, columns) : snapshot.getRow(key, columns);
      response.addFound(row != null);
      if (row != null) {
        row.forEach(cells::writeCell);
        RowLimits.checkLimit(
            "the size of the response in bytes", cells.getByteCount(), Transport.MAX_MESSAGE_BYTES);
      }
    }
    return response.setCells(cells.finish()).build();
  }
}
