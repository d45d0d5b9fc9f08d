package dev.fdrepair.client.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.AwaitCompactionRequest;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Upserts many rows atomically. Methods block, and throw FdRepairException after aborting the load.
 * Their {@code progressListener} receives the number of rows read so far, on any thread.
 */
public final class BulkLoader {
  private final ControllerClient controller;
  private final AdminClient admin;
  private final NodeCalls calls;
  private final ExpectedTable expectedTable;

  public BulkLoader(Environment environment, Transport transport, ControllerClient controller) {
    this.controller = controller;
    this.admin = new AdminClient(environment, transport, controller);
    this.calls = new NodeCalls(environment.scheduler(), transport);
    this.expectedTable = ExpectedTable.ANY;
  }

  private BulkLoader(BulkLoader loader, ExpectedTable expectedTable) {
    this.controller = loader.controller;
    this.admin = loader.admin;
    this.calls = loader.calls;
    this.expectedTable = expectedTable;
  }

  /** Returns a loader that loads only into {@code table}. */
  public BulkLoader withExpectedTable(ExpectedTable table) {
    return new BulkLoader(this, table);
  }

  /** Loads rows that this process reads. */
  @CanIgnoreReturnValue
  public LoadResult loadRows(LoadRequest request, RowSource source, LongConsumer progressListener) {
    return loadInput(
        request, new ClientInput(calls, getShardMap().getShardCount(), source), progressListener);
  }

  /** Loads rows that the nodes read. This requires the admin role. */
  @CanIgnoreReturnValue
  public LoadResult loadRows(
      LoadRequest request, NodeSource source, LongConsumer progressListener) {
    return loadInput(request, new NodeInput(calls, getShardMap(), source), progressListener);
  }

  private LoadResult loadInput(
      LoadRequest request, LoadInput input, LongConsumer progressListener) {

    long tableId =
        expectedTable.tableId() != 0
            ? expectedTable.tableId()
            : admin.findTable(request.table()).map(TableDescriptor::getTableId).orElse(0L);
    boolean tableExists = tableId != 0;
    SourceDescription header = input.describeHeader();
    try (LoadOperation operation =
        tableExists
            ? admin
                .withExpectedTable(new ExpectedTable(tableId, expectedTable.version()))
                .beginLoad(request.table())
            : admin.beginFirstLoad(
                request.table(), request.createSchema(header.getColumnNamesList()))) {
      TableDescriptor table = operation.getTable();
      LoadPlan.Builder plan = request.createPlan(Schemas.fromTable(table), header);
      plan.setChecksKeys(tableExists)
          .getIdBuilder()
          .setTableId(table.getTableId())
          .setOperationId(operation.getOperationId())
          .setLoadToken(operation.getLoadToken());
      var stager = new ShardStager(calls, controller, input, progressListener);
      Collection<FinishShardResponse> shards = stager.stageAllShards(plan.build());
      List<String> notices =
          tableExists
              ? new KeySpellingCheck(
                      calls,
                      controller,
                      plan.getId(),
                      Schemas.fromTable(table),
                      header.getLocation(),
                      key -> stager.locateKey(plan.build(), key))
                  .checkKeys(shards)
              : List.of();
      long rowCount = shards.stream().mapToLong(FinishShardResponse::getRowCount).sum();
      long keyCount = shards.stream().mapToLong(FinishShardResponse::getStagedRowCount).sum();
      boolean canSkipRows = tableExists && plan.hasIfNewerColumn();
      if (canSkipRows) {
        var _ =
            calls
                .scheduler()
                .await(controller.pinVersion(request.table(), ControllerClient.DEFAULT_TIMEOUT));
      }
      TableDescriptor committedTable = operation.commit();
      ShardStager.SkippedRows skipped =
          canSkipRows
              ? stager.recountSkippedRows(table.getVersion())
              : new ShardStager.SkippedRows(0, true);
      if (tableExists) {
        awaitCompaction(committedTable);
      }
      return new LoadResult(
          committedTable,
          rowCount,
          rowCount - keyCount,
          skipped.count(),
          skipped.isExact(),
          notices);
    }
  }

  /**
   * Spares the caller's next pass or scan the merge of the load. The load has committed, so a shard
   * that fails or needs longer is ignored.
   */
  private void awaitCompaction(TableDescriptor table) {
    var request =
        AwaitCompactionRequest.newBuilder()
            .setTableId(table.getTableId())
            .setTableVersion(table.getVersion());
    List<CompletableFuture<Empty>> responses = new ArrayList<>();
    for (int shard = 0; shard < getShardMap().getShardCount(); shard++) {
      responses.add(
          controller
              .getRouter()
              .callLeader(
                  shard,
                  LoadMethods.AWAIT_COMPACTION,
                  request.setShard(shard).build(),
                  LoadMethods.COMPACTION_TIMEOUT)
              .exceptionally(_ -> Empty.getDefaultInstance()));
    }
    try {
      var _ = calls.awaitAll(responses);
    } catch (FdRepairException _) {
      // An interrupt ends only the wait. The thread keeps its interrupt status.
    }
  }

  private ShardMap getShardMap() {
    return controller.getShardMap();
  }
}
