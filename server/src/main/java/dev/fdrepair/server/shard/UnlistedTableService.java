package dev.fdrepair.server.shard;

import com.google.common.collect.Sets;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.UnlistedTables;
import dev.fdrepair.server.shard.proto.UnlistedTablesRequest;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Tells the controller, after a promotion, which tables a shard has that the catalog lacks. */
public record UnlistedTableService(IntFunction<ShardReplica> replicas) {
  public static final Method<UnlistedTablesRequest, UnlistedTables> LIST_TABLES =
      Method.of(
          "shard.listUnlistedTables",
          Role.NODE,
          UnlistedTablesRequest.parser(),
          UnlistedTables.parser());

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(LIST_TABLES, this::listTables);
  }

  private CompletableFuture<UnlistedTables> listTables(UnlistedTablesRequest request) {
    ShardReplica replica = replicas.apply(request.getShard());
    Set<Long> listedIds = Set.copyOf(request.getListedTableIdsList());
    return replica
        .getGroup()
        .readLinearizably(
            () -> List.copyOf(Sets.difference(replica.getStoresByTableId().keySet(), listedIds)))
        .thenCompose(tableIds ->
            Futures.collectResults(
                tableIds.stream()
                    .map(id ->
                        replica.readLocalTable(id, table -> Optional.of(describeTable(id, table))))
                    .toList()))
        .thenApply(tables ->
            UnlistedTables.newBuilder()
                .addAllTables(tables.stream().flatMap(Optional::stream).toList())
                .build());
  }

  private static UnlistedTables.Table describeTable(long tableId, ShardTable table) {
    OperationProgress latest = table.participant().getLatest();
    boolean isStaged =
        table.participant().isOperationOpen()
            && latest.getOperation().getKind() == OperationKind.RESTORE;
    return UnlistedTables.Table.newBuilder()
        .setLatestOperationId(latest.getOperation().getOperationId())
        .setTable(
            TableDescriptor.newBuilder()
                .setTableId(tableId)
                .setName(latest.getTableName())
                .setSchema(
                    Schemas.toMessage(table.getCommittedSchema()).toBuilder()
                        .setRowHashSeed(table.schemaSeed()))
                .setVersion(isStaged ? 0 : table.store().getVersion())
                .setShardCount(latest.getShardCount())
                .setTimeOffsetMillis(latest.getTimeOffsetMillis()))
        .build();
  }
}
