package dev.fdrepair.server.shard.state;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.file.ReadScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads and writes on the local replica of a shard, which must be the leader.
 *
 * <p>A prepared shard does not know whether its operation has committed, while another shard may
 * already show the result. Before such a shard reads or writes it asks the controller: it applies a
 * decision first, and proceeds at the old version if there is none. A write learns that the shard
 * is prepared when it is applied, so a new leader cannot miss a prepare command.
 *
 * <p>Methods are thread-safe and do not block.
 */
public final class ShardReplica {
  private static final long NO_OPERATION = 0;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final Scheduler scheduler;
  private final MappingReclaimer mappings;
  private final RaftGroup<CommandResult> group;
  private final ShardStateMachine stateMachine;
  private final DecisionFetcher decisions;

  public ShardReplica(
      Scheduler scheduler,
      MappingReclaimer mappings,
      RaftGroup<CommandResult> group,
      ShardStateMachine stateMachine,
      DecisionFetcher decisions) {
    this.scheduler = scheduler;
    this.mappings = mappings;
    this.group = group;
    this.stateMachine = stateMachine;
    this.decisions = decisions;
  }

  public static ViewSelector selectLiveTable(long tableId) {
    return ViewSelector.newBuilder().setTableId(tableId).build();
  }

  public long estimateMaxRowCount() {
    return stateMachine.getState().estimateMaxRowCount();
  }

  public boolean isCompacting() {
    return stateMachine.getState().isCompacting();
  }

  public RaftGroup<CommandResult> getGroup() {
    return group;
  }

  /** Returns the table if this replica acts as the leader. It may be outdated. */
  public Optional<ShardTable> findLeaderTable(long tableId) {
    return stateMachine.getState().findTable(tableId).filter(_ -> group.getStatus().isLeader());
  }

  /** Calls {@code reader} on the Raft executor, at a time when {@code view} is up to date. */
  public <T> CompletableFuture<T> readTable(ViewSelector view, Function<ShardTable, T> reader) {
    return runRead(() ->
        resolveKnownOperation(view)
            .thenCompose(operationId -> readAfterBarrier(view, reader, operationId)));
  }

  /**
   * Like {@link #readTable}, for a short {@code reader} that uses only the thread-safe parts of the
   * table. It may be called on any thread, and more than once.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public // The nested future is unwrapped.
  <T> CompletableFuture<T> readTableConcurrently(
      ViewSelector view, Function<ShardTable, T> reader) {
    return runRead(() ->
        resolveKnownOperation(view)
            .thenCompose(operationId ->
                group
                    .readLinearizably(
                        () -> tryRead(view, reader, operationId),
                        () -> readOrResolve(view, reader, operationId))
                    .thenCompose(Function.identity())));
  }

  /** Like {@link #readTable}, for the live table. */
  public <T> CompletableFuture<T> readLiveTable(long tableId, Function<ShardTable, T> reader) {
    return readTable(selectLiveTable(tableId), reader);
  }

  /**
   * Calls {@code reader} on the Raft executor, if this replica has the table. It may be outdated.
   */
  public <T> CompletableFuture<Optional<T>> readLocalTable(
      long tableId, Function<ShardTable, Optional<T>> reader) {
    return runRead(() ->
        CompletableFuture.supplyAsync(
            () -> stateMachine.getState().findTable(tableId).flatMap(reader), group.getExecutor()));
  }

  /** Repeats {@link #readLocalTable} until it has a result, or fails with NOT_LEADER. */
  public <T> CompletableFuture<T> pollLocalTable(
      long tableId, Function<ShardTable, Optional<T>> reader, Duration timeout) {
    return readLocalTable(tableId, reader)
        .thenCompose(result -> {
          if (result.isPresent()) {
            return CompletableFuture.completedFuture(result.get());
          }
          if (!timeout.isPositive()) {
            throw new FdRepairException(
                ErrorCode.NOT_LEADER,
                "the replica of " + group.getId() + " lags behind its leader");
          }
          var delay = new CompletableFuture<Boolean>();
          scheduler.schedule(POLL_INTERVAL, () -> delay.complete(true));
          return delay.thenCompose(
              _ -> pollLocalTable(tableId, reader, timeout.minus(POLL_INTERVAL)));
        });
  }

  /** Like {@link #readTable} for a long read: {@code taskFactory} returns a background task. */
  public <T> CompletableFuture<T> readInTask(
      ViewSelector view, Function<ShardTable, Callable<T>> taskFactory) {
    return withLease(() -> readTable(view, taskFactory).thenCompose(this::startReadTask));
  }

  /**
   * Like {@link #readInTask}, for a short task that must not wait for a pass's threads. {@code
   * taskFactory} is a reader of {@link #readTableConcurrently}.
   */
  public <T> CompletableFuture<T> readInForegroundTask(
      ViewSelector view, Function<ShardTable, Callable<T>> taskFactory) {
    return withLease(() ->
        readTableConcurrently(view, taskFactory)
            .thenCompose(task ->
                runRead(() ->
                    scheduler.startTask("shard-lookup", () -> ReadScope.readVerified(task)))));
  }

  /** Runs {@code task}, which reads this replica's files, in the background. */
  public <T> CompletableFuture<T> startReadTask(Callable<T> task) {
    return runRead(
        () -> scheduler.startBackgroundTask("shard-read", () -> ReadScope.readVerified(task)));
  }

  /** Yields the cut of a committed BACKUP, or fails with VERSION_EXPIRED. */
  public CompletableFuture<BackupCuts.Cut> readBackupCut(OperationAttempt backup) {
    return readLiveTable(
        backup.getTableId(), _ -> stateMachine.getState().getBackupCuts().getCut(backup));
  }

  /** Yields a log position that covers every acknowledged change of the table. */
  public CompletableFuture<Long> readPosition(long tableId) {
    return readLiveTable(tableId, _ -> stateMachine.getAppliedPosition());
  }

  /** Validates, replicates and executes a write. */
  public CompletableFuture<WriteResponse> writeRows(WriteRequest request, long timeMillis) {
    long tableId = request.getTableId();
    return stateMachine
        .getState()
        .findTable(tableId)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> readLiveTable(tableId, Function.identity()))
        .thenAccept(table -> admitWrite(table, request))
        .thenCompose(_ -> resolveKnownOperation(selectLiveTable(tableId)))
        .thenCompose(operationId ->
            proposeWrite(
                WriteCommand.newBuilder()
                    .setRequest(request)
                    .setTimeMillis(timeMillis)
                    .setMaxRowBytes(RowLimits.MAX_ROW_BYTES),
                operationId));
  }

  /** Appends {@code command}. The future fails if the state machine rejects it. */
  public CompletableFuture<CommandResult> proposeCommand(
      ShardCommand.Builder command, List<String> files) {
    ByteString entry = command.setFormatVersion(ShardState.FORMAT_VERSION).build().toByteString();
    return group
        .propose(entry, files)
        .thenApply(result -> {
          if (result instanceof CommandResult.Rejected rejected) {
            throw rejected.toException();
          }
          return result;
        });
  }

  /** Keeps the files mapped until the future of {@code starter} has completed. */
  private <T> CompletableFuture<T> withLease(Supplier<CompletableFuture<T>> starter) {
    MappingReclaimer.Lease lease = mappings.openLease();
    return CompletableFuture.completedFuture(starter)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> lease.close());
  }

  /** Like {@link #withLease}, and has a corrupt file that the read finds replaced. */
  private <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> starter) {
    CompletableFuture<T> read = withLease(starter);
    Futures.onCompletion(
        read,
        (_, failure) ->
            CorruptFileException.findFileName(failure).ifPresent(group::reportCorruptFile));
    return read;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  private <T> CompletableFuture<T> readAfterBarrier(
      ViewSelector view, Function<ShardTable, T> reader, long undecidedOperationId) {
    return group
        .readLinearizably(() -> readOrResolve(view, reader, undecidedOperationId))
        .thenCompose(Function.identity());
  }

  /** Returns null for everything but a plain success, so that the executor repeats the read. */
  private <T> @Nullable CompletableFuture<T> tryRead(
      ViewSelector view, Function<ShardTable, T> reader, long undecidedOperationId) {
    CompletableFuture<T> result =
        stateMachine
            .getState()
            .findTable(view.getTableId())
            .filter(table -> table.findInDoubtOperation(view, undecidedOperationId).isEmpty())
            .map(table ->
                CompletableFuture.completedFuture(table)
                    .thenApply(reader.andThen(UnreadablePageException::checkResult)))
            .orElse(null);
    return result == null || result.isCompletedExceptionally() ? null : result;
  }

  private <T> CompletableFuture<T> readOrResolve(
      ViewSelector view, Function<ShardTable, T> reader, long undecidedOperationId) {
    ShardTable table = stateMachine.getState().getTable(view.getTableId());
    Optional<OperationAttempt> inDoubt = table.findInDoubtOperation(view, undecidedOperationId);
    if (inDoubt.isEmpty()) {
      return CompletableFuture.completedFuture(reader.apply(table));
    }
    return resolveOperation(inDoubt.get())
        .thenCompose(operationId -> readAfterBarrier(view, reader, operationId));
  }

  private void admitWrite(ShardTable table, WriteRequest request) {
    DecodedMutation.checkMutations(request, table.getSchema());
    if (stateMachine.isMemoryExhausted() && group.getStatus().isLeader()) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "the memory budget for memtables and Raft logs is exhausted");
    }
    if (table.store().isWriteBacklogFull() && group.getStatus().isLeader()) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "compaction of " + group.getId() + " is behind its writes");
    }
  }

  private CompletableFuture<WriteResponse> proposeWrite(
      WriteCommand.Builder write, long undecidedOperationId) {
    write.setUndecidedOperationId(undecidedOperationId);
    return proposeCommand(ShardCommand.newBuilder().setWrite(write), List.of())
        .thenCompose(result -> {
          if (result instanceof CommandResult.DecisionRequired required) {
            return resolveOperation(required.operation())
                .thenCompose(operationId -> proposeWrite(write, operationId));
          }
          return CompletableFuture.completedFuture(((CommandResult.Written) result).response());
        });
  }

  /** Saves a Raft round trip if the leader already knows that it is prepared. */
  private CompletableFuture<Long> resolveKnownOperation(ViewSelector view) {
    return stateMachine
        .getState()
        .findTable(view.getTableId())
        .flatMap(table -> table.findInDoubtOperation(view, NO_OPERATION))
        .filter(_ -> group.getStatus().isLeader())
        .map(this::resolveOperation)
        .orElseGet(() -> CompletableFuture.completedFuture(NO_OPERATION));
  }

  /** Applies the operation's decision if there is one, and yields the operation's id. */
  private CompletableFuture<Long> resolveOperation(OperationAttempt operation) {
    return decisions
        .fetchDecision(operation.getOperationId())
        .thenCompose(decision -> applyDecision(operation, decision))
        .handle((_, failure) -> {
          if (failure != null) {
            throw new FdRepairException(
                ErrorCode.UNAVAILABLE,
                "%s cannot resolve prepared operation %d: %s"
                    .formatted(
                        group.getId(),
                        operation.getOperationId(),
                        FdRepairException.from(failure).getMessage()),
                failure);
          }
          return operation.getOperationId();
        });
  }

  private CompletableFuture<CommandResult> applyDecision(
      OperationAttempt operation, OperationDecision decision) {
    if (decision.getOutcome() == Outcome.UNDECIDED) {
      return CompletableFuture.completedFuture(CommandResult.ACCEPTED);
    }
    var finish =
        OperationCommand.newBuilder()
            .setOperation(operation)
            .setFinish(FinishStep.newBuilder().setDecision(decision));
    return proposeCommand(ShardCommand.newBuilder().setOperation(finish), List.of());
  }
}
