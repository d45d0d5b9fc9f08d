package dev.fdrepair.server.operation;

import dev.fdrepair.client.load.proto.LoadUndoCounts;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.operation.proto.StepRequest;
import dev.fdrepair.server.shard.ShardOperations;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.RecoveredTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a step on a batch of shards for an operation's coordinator. It has no state. */
public final class DelegateService {
  static final Method<StepRequest, OperationCounts> RUN_STEP =
      Method.of("operation.runStep", Role.NODE, StepRequest.parser(), OperationCounts.parser());

  private final LeaderRouter router;

  public DelegateService(LeaderRouter router) {
    this.router = router;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(RUN_STEP, this::runStep);
  }

  static OperationCounts sumCounts(List<OperationCounts> counts) {
    OperationCounts.Builder sum = OperationCounts.newBuilder();
    for (OperationCounts shard : counts) {
      if (shard.hasRecoveredTable()) {
        mergeRecoveredTable(sum.getRecoveredTableBuilder(), shard.getRecoveredTable());
      }
      if (shard.hasLoadUndo()) {
        LoadUndoCounts rows = shard.getLoadUndo();
        LoadUndoCounts.Builder total = sum.getLoadUndoBuilder();
        total
            .setRevertedRewrites(total.getRevertedRewrites() + rows.getRevertedRewrites())
            .setDeletedRows(total.getDeletedRows() + rows.getDeletedRows())
            .setRestoredRows(total.getRestoredRows() + rows.getRestoredRows())
            .setSkippedRows(total.getSkippedRows() + rows.getSkippedRows());
      }
    }
    return sum.setSupersededRewrites(
            counts.stream().mapToLong(OperationCounts::getSupersededRewrites).sum())
        .addAllLaggingNodes(
            counts.stream()
                .flatMap(shard -> shard.getLaggingNodesList().stream())
                .distinct()
                .sorted()
                .toList())
        .setLacksPurgedKey(counts.stream().anyMatch(OperationCounts::getLacksPurgedKey))
        .setRestoredCells(counts.stream().mapToLong(OperationCounts::getRestoredCells).sum())
        .setSkippedCells(counts.stream().mapToLong(OperationCounts::getSkippedCells).sum())
        .build();
  }

  private static void mergeRecoveredTable(RecoveredTable.Builder merged, RecoveredTable shard) {
    if (shard.getColumnNamesCount() > merged.getColumnNamesCount()) {
      merged.clearColumnNames().addAllColumnNames(shard.getColumnNamesList());
    }
    merged
        .setIsDropped(merged.getIsDropped() || shard.getIsDropped())
        .putAllPurgeOperationIdsByShard(shard.getPurgeOperationIdsByShardMap());
  }

  private CompletableFuture<OperationCounts> runStep(StepRequest request) {
    List<CompletableFuture<OperationCounts>> calls =
        request.getShardsList().stream().map(shard -> callShard(shard, request)).toList();
    return Futures.collectResults(calls).thenApply(DelegateService::sumCounts);
  }

  private CompletableFuture<OperationCounts> callShard(int shard, StepRequest request) {
    var shards = new ShardOperations(router, Duration.ofMillis(request.getTimeoutMillis()));
    return switch (request.getStepCase()) {
      case STAGE_UNDO ->
          shards
              .stageUndo(shard, request.getStageUndo())
              .thenApply(_ -> OperationCounts.getDefaultInstance());
      case SPLIT -> shards.splitShard(shard, request.getSplit());
      case COMMAND, STEP_NOT_SET -> shards.appendCommand(shard, request.getCommand());
    };
  }
}
