package dev.fdrepair.server.shard;

import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.handler.OperationHandler;
import dev.fdrepair.server.shard.proto.CommandRequest;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.RecoveredTable;
import dev.fdrepair.server.shard.proto.StageUndoRequest;
import dev.fdrepair.server.shard.state.CommandResult;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.log.RewriteLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Serves the calls of {@link ShardOperations}. Handlers run on network threads. */
final class ParticipantService {
  /** Covers the leadership transfer from a replica whose disk has just filled. */
  private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofSeconds(15);

  private final Scheduler scheduler;
  private final IntFunction<ShardReplica> replicas;
  private final LoadUndoService loadUndos;

  ParticipantService(
      Scheduler scheduler, IntFunction<ShardReplica> replicas, ControllerClient controller) {
    this.loadUndos = new LoadUndoService(scheduler, replicas, controller);
    this.scheduler = scheduler;
    this.replicas = replicas;
  }

  void registerHandlers(Dispatcher dispatcher) {
    loadUndos.registerHandlers(dispatcher);
    new UnlistedTableService(replicas).registerHandlers(dispatcher);
    new MissedChangeService(replicas).registerHandlers(dispatcher);
    dispatcher.register(
        ShardOperations.APPEND_COMMAND, new SharedRequests<>(this::appendCommand)::handleRequest);
    dispatcher.register(
        ShardOperations.STAGE_UNDO, new SharedRequests<>(this::stageUndoWithRetry)::handleRequest);
  }

  /**
   * Retries once if the disk is full. During the delay, the caller's router sends {@code request}
   * to any new leader. A replica that still leads with a full disk fails with ABORTED, because a
   * retryable failure would keep the table locked, and so prevent its drop.
   */
  private CompletableFuture<Empty> stageUndoWithRetry(StageUndoRequest request) {
    return stageUndo(request)
        .exceptionallyCompose(failure -> {
          if (!(FdRepairException.from(failure) instanceof DiskReserve.DiskFullException)) {
            return CompletableFuture.failedFuture(failure);
          }
          var delay = new CompletableFuture<Boolean>();
          scheduler.schedule(FULL_DISK_RETRY_DELAY, () -> delay.complete(true));
          return delay.thenCompose(_ -> stageUndo(request));
        })
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                FdRepairException.from(failure) instanceof DiskReserve.DiskFullException cause
                    ? new FdRepairException(ErrorCode.ABORTED, cause.getMessage(), cause)
                    : failure));
  }

  private CompletableFuture<Empty> stageUndo(StageUndoRequest request) {
    OperationAttempt undo = request.getOperation();
    return new LocalShard(replicas.apply(request.getShard()))
        .stageUndo(
            undo,
            table ->
                undo.getReview().hasLoadUndo()
                    ? loadUndos.createTask(table, undo)
                    : UndoTasks.createTask(table, undo))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<OperationCounts> appendCommand(CommandRequest request) {
    ShardReplica replica = replicas.apply(request.getShard());
    OperationCommand step = request.getCommand().getOperation();
    Supplier<CompletableFuture<CommandResult>> proposal =
        () -> replica.proposeCommand(request.getCommand().toBuilder(), List.of());
    if (step.hasBegin() && step.getOperation().getKind() == OperationKind.RECOVER) {
      long tableId = step.getOperation().getTableId();
      return resolvePreparedOperation(replica, tableId)
          .thenCompose(_ -> proposal.get())
          .thenCompose(_ -> describeRecoveredTable(replica, request.getShard(), tableId))
          .thenApply(table -> OperationCounts.newBuilder().setRecoveredTable(table).build());
    }
    if (step.hasPrepare() && step.getOperation().getKind() == OperationKind.BACKUP) {
      replica.checkSpaceForCut();
    }
    CompletableFuture<CommandResult> applied = proposal.get();
    if (!hasCounts(step) || step.getFinish().getPrecedesRecovery()) {
      return applied.thenApply(_ -> OperationCounts.getDefaultInstance());
    }
    OperationAttempt operation = step.getOperation();
    return applied.thenCompose(_ ->
        replica.readLocallyInTask(
            operation.getTableId(), table -> createCountTask(table, operation)));
  }

  /**
   * A read applies a decision that a survivor has missed, if it can. Otherwise the RECOVER aborts
   * it.
   */
  private static CompletableFuture<Boolean> resolvePreparedOperation(
      ShardReplica replica, long tableId) {
    return replica.readLiveTable(tableId, _ -> true).exceptionally(_ -> false);
  }

  /** The marker creates a missing table, unless the shard has dropped it. */
  private static CompletableFuture<RecoveredTable> describeRecoveredTable(
      ShardReplica replica, int shard, long tableId) {
    return replica
        .readLiveTable(
            tableId,
            table -> {
              RecoveredTable.Builder result =
                  RecoveredTable.newBuilder()
                      .addAllColumnNames(table.getCommittedSchema().columnNames());
              if (table.store().getVersion() > 0) {
                result.putPurgeOperationIdsByShard(
                    shard, table.participant().getRetained().getPurgeOperationId());
              }
              return result.build();
            })
        .exceptionallyCompose(failure ->
            FdRepairException.from(failure).getCode() == ErrorCode.TABLE_NOT_FOUND
                ? CompletableFuture.completedFuture(
                    RecoveredTable.newBuilder().setIsDropped(true).build())
                : CompletableFuture.failedFuture(failure));
  }

  private static boolean hasCounts(OperationCommand step) {
    Outcome outcome = step.getFinish().getDecision().getOutcome();
    return outcome == Outcome.COMMITTED
        ? OperationHandler.of(step.getOperation()).commitsPatch()
        : outcome == Outcome.DRY_RUN && step.getOperation().getReview().hasLoadUndo();
  }

  private static Callable<OperationCounts> createCountTask(
      ShardTable table, OperationAttempt operation) {
    OperationProgress latest = table.participant().getLatest();
    if (latest.getOperation().getOperationId() != operation.getOperationId()) {
      throw new FdRepairException(
          ErrorCode.FENCED,
          "another coordinator has completed operation " + operation.getOperationId());
    }
    Optional<RewriteLog> log =
        table
            .store()
            .findRewriteLog(OperationHandler.of(operation).getStagingOperationId(operation));
    OperationCounts.Builder counts = OperationCounts.newBuilder();
    if (latest.getStagedFile().hasLoadUndo()) {
      counts.setLoadUndo(latest.getStagedFile().getLoadUndo());
    }
    return () -> {
      OperationCounts.Builder result =
          counts
              .clone()
              .setSupersededRewrites(log.map(RewriteLog::getSupersededCount).orElse(0))
              .setRestoredCells(latest.getStagedFile().getRestoredCells())
              .setSkippedCells(latest.getStagedFile().getSkippedCells());
      if (result.hasLoadUndo() && log.isPresent()) {
        LoadUndoCounter.countSupersededEntries(log.get(), result);
      }
      return result.build();
    };
  }
}
