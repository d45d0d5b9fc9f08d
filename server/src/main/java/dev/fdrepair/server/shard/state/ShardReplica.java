package dev.fdrepair.server.shard.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.recovery.proto.RecentParts;
import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.PositionRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.shard.proto.Announcement;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.file.ReadScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
 * <p>A transaction's prepared part may likewise have committed elsewhere. A request for its rows
 * waits until this shard has finished it.
 *
 * <p>Methods are thread-safe and do not block.
 */
public final class ShardReplica {
  private static final long NO_OPERATION = 0;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** After this wait for a transaction, a request is refused, and its sender repeats it. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(1);

  private static final WriteResponse HELD =
      WriteResponse.newBuilder().setStatus(WriteResponse.Status.CONFLICT).build();

  private static final WriteResponse OVERLOADED = HELD.toBuilder().setIsOverloaded(true).build();

  private final Scheduler scheduler;
  private final MappingReclaimer mappings;
  private final RaftGroup<CommandResult> group;
  private final ShardStateMachine stateMachine;
  private final DecisionFetcher decisions;
  private final TransactionHolds holds;
  private final TransactionAdmission admission;
  private final BlockedRequests blockedRequests;
  private final LogSpace logSpace;
  private final TransactionFinisher finisher;
  private final Announcer announcer;
  private final ViewReader views;

  /** {@code keys} are those whose locks the read waits for, or null for all of the table. */
  private record Read<T>(
      ViewSelector view, @Nullable List<ByteString> keys, Function<ShardTable, T> reader) {}

  public ShardReplica(
      Scheduler scheduler,
      MappingReclaimer mappings,
      RaftGroup<CommandResult> group,
      ShardStateMachine stateMachine,
      DecisionFetcher decisions,
      ControllerClient controller) {
    this.scheduler = scheduler;
    this.mappings = mappings;
    this.group = group;
    this.stateMachine = stateMachine;
    this.decisions = decisions;
    this.views = new ViewReader(group.getId().value(), stateMachine);
    this.holds = new TransactionHolds(scheduler);
    this.admission = new TransactionAdmission(scheduler::getNanoTime, stateMachine.getMemory());
    this.blockedRequests = new BlockedRequests(scheduler);
    this.logSpace = new LogSpace(group);
    this.finisher = new TransactionFinisher(scheduler, controller, this);
    this.announcer = new Announcer(scheduler, controller, this);
    stateMachine.setPendingWorkListener(() -> {
      finisher.scheduleCheck();
      announcer.scheduleCheck();
    });
  }

  public static ViewSelector selectLiveTable(long tableId) {
    return ViewSelector.newBuilder().setTableId(tableId).build();
  }

  /** See {@link ShardTable#checkShardCount(int)}. */
  public static ViewSelector selectLiveTable(long tableId, int shardCount) {
    return ViewSelector.newBuilder().setTableId(tableId).setShardCount(shardCount).build();
  }

  public long estimateMaxRowCount() {
    return stateMachine.getState().estimateMaxRowCount();
  }

  /** Returns the stores of all tables, or none unless this replica leads. */
  public List<TableStore> listLedStores() {
    return group.getStatus().isLeader() ? listStores() : List.of();
  }

  public List<TableStore> listStores() {
    return stateMachine.getState().listStores();
  }

  public Map<Long, TableStore> getStoresByTableId() {
    return stateMachine.getState().getStoresByTableId();
  }

  public boolean isCompacting() {
    return stateMachine.getState().isCompacting();
  }

  public RaftGroup<CommandResult> getGroup() {
    return group;
  }

  public TransactionFinisher getTransactionFinisher() {
    return finisher;
  }

  ShardTransactions getTransactions() {
    return stateMachine.getState().getTransactions();
  }

  /** Returns what this replica has applied, which needs no leader. */
  public RecentParts listRecentParts(Set<Integer> peerShards) {
    return getTransactions()
        .getRecentParts()
        .toMessage(peer -> peerShards.isEmpty() || peerShards.contains(peer));
  }

  Announcements getAnnouncements() {
    return stateMachine.getState().getAnnouncements();
  }

  Announcer getAnnouncer() {
    return announcer;
  }

  /**
   * Passes to {@code listener} the values that {@code table} gets after the calling reader, until
   * the result is run. The reader must run on the Raft executor.
   */
  public Runnable watchValues(ShardTable table, long tableId, Consumer<Announcement> listener) {
    for (ShardTransactions.Part part : getTransactions().listParts(tableId)) {
      listener.accept(Announcements.collectValues(table, part.getRequest()).build());
    }
    return getAnnouncements()
        .addListener(announcement -> {
          if (announcement.getTableId() == tableId) {
            listener.accept(announcement);
          }
        });
  }

  boolean isClosed() {
    return stateMachine.isClosed();
  }

  /** Returns the table if this replica acts as the leader. It may be outdated. */
  public Optional<ShardTable> findLeaderTable(long tableId) {
    return stateMachine.getState().findTable(tableId).filter(_ -> group.getStatus().isLeader());
  }

  /** Calls {@code reader} on the Raft executor, at a time when {@code view} is up to date. */
  public <T> CompletableFuture<T> readTable(ViewSelector view, Function<ShardTable, T> reader) {
    return startRead(new Read<>(view, null, reader));
  }

  /**
   * Like {@link #readTable}, for a {@code reader} of only the rows with the encoded {@code keys}.
   * That of one row uses only the thread-safe parts of the table. It may be called on any thread,
   * and more than once.
   */
  public <T> CompletableFuture<T> readRows(
      ViewSelector view, List<ByteString> keys, Function<ShardTable, T> reader) {
    var read = new Read<>(view, keys, reader);
    // A write must not come between the choice of a cut's rows and their read.
    return keys.size() == 1 && !views.isCut(view) ? startConcurrentRead(read) : startRead(read);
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

  /**
   * Like {@link #readTable}, and keeps the files mapped until the future of {@code reader} has
   * completed.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  public <T> CompletableFuture<T> readInLease(
      ViewSelector view, Function<ShardTable, CompletableFuture<T>> reader) {
    return withLease(() -> readTable(view, reader).thenCompose(Function.identity()));
  }

  /** Like {@link #readTable} for a long read: {@code taskFactory} returns a background task. */
  public <T> CompletableFuture<T> readInTask(
      ViewSelector view, Function<ShardTable, Callable<T>> taskFactory) {
    return withLease(() -> readTable(view, taskFactory).thenCompose(this::startReadTask));
  }

  /**
   * Like {@link #readInTask}, but asks no other replica. It sees at least the commands whose
   * proposals have completed on this one.
   */
  public <T> CompletableFuture<T> readLocallyInTask(
      long tableId, Function<ShardTable, Callable<T>> taskFactory) {
    return withLease(() ->
        pollLocalTable(tableId, taskFactory.andThen(Optional::of), Duration.ZERO)
            .thenCompose(this::startReadTask));
  }

  /**
   * Like {@link #readInTask}, for a short task that must not wait for a pass's threads. {@code
   * taskFactory} uses only the thread-safe parts of the table, and may be called more than once.
   */
  public <T> CompletableFuture<T> readInForegroundTask(
      ViewSelector view, Function<ShardTable, Callable<T>> taskFactory) {
    return withLease(() ->
        startConcurrentRead(new Read<>(view, null, taskFactory))
            .thenCompose(task ->
                runRead(() ->
                    scheduler.startTask("shard-lookup", () -> ReadScope.readVerified(task)))));
  }

  /** Runs {@code task}, which reads this replica's files, in the background. */
  public <T> CompletableFuture<T> startReadTask(Callable<T> task) {
    return runRead(
        () -> scheduler.startBackgroundTask("shard-read", () -> ReadScope.readVerified(task)));
  }

  /** Yields the cut of a closed BACKUP, or fails with VERSION_EXPIRED. */
  public CompletableFuture<BackupCuts.Cut> readBackupCut(OperationAttempt backup) {
    return group.readLinearizably(() -> stateMachine.getState().getBackupCuts().getCut(backup));
  }

  /** Throws ABORTED if the disks have no space for the files that a backup's cut would write. */
  public void checkSpaceForCut() {
    logSpace.checkFlush(listStores().stream().mapToLong(TableStore::estimateUnflushedBytes).sum());
  }

  /**
   * Yields the table as it is now, if {@code check} accepts it. Its files stay until the next call.
   */
  public CompletableFuture<BackupCuts.Cut> captureSplitCut(
      OperationAttempt split, Consumer<ShardTable> check) {
    return readLiveTable(
        split.getTableId(),
        table -> {
          check.accept(table);
          return stateMachine.getState().captureSplitCut(split, stateMachine.getAppliedPosition());
        });
  }

  /** Yields positions that cover every acknowledged change of the table, and retains their cut. */
  public CompletableFuture<CutState> openCut(PositionRequest request) {
    long tableId = request.getView().getTableId();
    if (request.getHoldId() != 0) {
      holds.addHold(new TransactionHolds.Hold(tableId, request.getHoldId(), true));
    }
    return readTable(request.getView(), table -> views.openCut(table, request));
  }

  /** Ends the request's hold, or else extends the lease of its view's cut. */
  public void renewCut(PositionRequest request) {
    holds.removeHold(
        new TransactionHolds.Hold(request.getView().getTableId(), request.getHoldId(), true));
    views.renewCut(request);
  }

  public ViewReader getViews() {
    return views;
  }

  /** Returns the position of the table's latest transaction, or 0. A reader calls it. */
  public long getTransactionPosition(long tableId) {
    return getTransactions().getAppliedPosition(tableId);
  }

  /** Validates, replicates and executes a write. */
  public CompletableFuture<WriteResponse> writeRows(WriteRequest request, long timeMillis) {
    if (holds.isHeld(request)) {
      return CompletableFuture.completedFuture(HELD);
    }
    if (request.hasPrepare()) {
      boolean isPrepared =
          request.getId().getRetry()
              && !getTransactions().listParts(request.getPrepare().getCommitId()).isEmpty();
      return switch (admission.admitPart(request, isPrepared)) {
        case TransactionAdmission.Permit permit -> preparePart(request, timeMillis, permit);
        case TransactionAdmission.Refusal refusal ->
            CompletableFuture.completedFuture(
                refusal == TransactionAdmission.Refusal.OVERLOADED ? OVERLOADED : HELD);
      };
    }
    CompletableFuture<WriteResponse> response = executeWrite(request, timeMillis);
    return request.hasCommit()
        ? response.thenCompose(
            result -> finisher.publishCommit(request.getId()).thenApply(_ -> result))
        : response;
  }

  /** Discards the parts of a transaction whose client knows that it cannot commit. */
  public CompletableFuture<?> abortParts(WriteId commitId) {
    return admission.awaitSteps(commitId).thenCompose(_ -> finisher.abortParts(commitId));
  }

  /** Releases {@code permit} once the step has failed or its part has been finished. */
  private CompletableFuture<WriteResponse> preparePart(
      WriteRequest request, long timeMillis, TransactionAdmission.Permit permit) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> executeWrite(request, timeMillis))
        .whenComplete((_, _) -> {
          permit.endStep();
          List<ShardTransactions.Part> parts =
              getTransactions().listParts(request.getPrepare().getCommitId());
          if (parts.isEmpty()) {
            permit.release();
          } else {
            Futures.onCompletion(parts.getLast().release(), (_, _) -> permit.release());
          }
        });
  }

  private CompletableFuture<WriteResponse> executeWrite(WriteRequest request, long timeMillis) {
    long tableId = request.getTableId();
    // This replica may lag behind the table's creation or a new column, which only a read can tell.
    return stateMachine
        .getState()
        .findTable(tableId)
        .filter(table -> table.getSchema().startsWithColumns(request.getColumnNamesHash()))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() ->
            readTable(
                selectLiveTable(tableId).toBuilder()
                    .setColumnNamesHash(request.getColumnNamesHash())
                    .build(),
                Function.identity()))
        .thenAccept(table -> admitWrite(table, request))
        .thenCompose(_ -> resolveKnownOperation(selectLiveTable(tableId)))
        .thenCompose(operationId ->
            logSpace.admitWrite(
                request,
                () ->
                    proposeWrite(
                        WriteCommand.newBuilder()
                            .setRequest(request)
                            .setTimeMillis(timeMillis)
                            .setMaxRowBytes(RowLimits.MAX_ROW_BYTES),
                        operationId)))
        .exceptionallyCompose(failure -> answerRefusedRetry(request.getId(), failure));
  }

  /**
   * The first copy of a write may be what has filled the shard, and its client must learn of it.
   */
  private CompletableFuture<WriteResponse> answerRefusedRetry(WriteId id, Throwable failure) {
    if (!id.getRetry() || FdRepairException.from(failure).getCode() != ErrorCode.OVERLOADED) {
      return CompletableFuture.failedFuture(failure);
    }
    return group
        .readLinearizably(() -> stateMachine.getState().getDeduplicator().findRecordedResponse(id))
        .thenCompose(response ->
            response
                .map(this::announceWrite)
                .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  /** Appends {@code command}. The future fails if the state machine rejects it. */
  public CompletableFuture<CommandResult> proposeCommand(
      ShardCommand.Builder command, List<String> files) {
    List<Long> committedTableIds = getTransactions().listCommittedTables(command);
    if (!committedTableIds.isEmpty()) {
      // A reader can then continue on the next leader.
      command.setRetainsCut(committedTableIds.stream().anyMatch(views::hasCurrentCut));
    }
    ByteString entry =
        command.setFormatVersion(FormatVersion.SHARD_STATE.getCurrent()).build().toByteString();
    return group
        .propose(entry, files)
        .thenCompose(result ->
            switch (result) {
              case CommandResult.Rejected rejected -> throw rejected.toException();
              case CommandResult.Blocked blocked -> repeatCommand(command, files, blocked);
              default -> CompletableFuture.completedFuture(result);
            });
  }

  private CompletableFuture<CommandResult> repeatCommand(
      ShardCommand.Builder command, List<String> files, CommandResult.Blocked blocked) {
    Supplier<CompletableFuture<CommandResult>> repetition =
        () ->
            awaitRelease(blocked.release(), LOCK_TIMEOUT)
                .thenCompose(_ -> proposeCommand(command, files));
    if (!command.hasOperation()) {
      return repetition.get();
    }
    OperationAttempt operation = command.getOperation().getOperation();
    var hold = new TransactionHolds.Hold(operation.getTableId(), operation.getOperationId(), false);
    holds.addHold(hold);
    return repetition
        .get()
        .thenApply(result -> {
          holds.removeHold(hold);
          return result;
        });
  }

  /** Fails with UNAVAILABLE, because the waiting request has not been executed. */
  private CompletableFuture<?> awaitRelease(Blocker blocker, Duration timeout) {
    return blockedRequests
        .awaitRelease(blocker, timeout)
        .thenAccept(isReleased -> {
          if (!isReleased) {
            throw new FdRepairException(
                ErrorCode.UNAVAILABLE,
                group.getId() + " is waiting for the outcome of a transaction or a split");
          }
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

  private <T> CompletableFuture<T> startRead(Read<T> read) {
    return runRead(() ->
        resolveKnownOperation(read.view())
            .thenCompose(operationId -> readAfterBarrier(read, operationId)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  private <T> CompletableFuture<T> startConcurrentRead(Read<T> read) {
    return runRead(() ->
        resolveKnownOperation(read.view())
            .thenCompose(operationId ->
                group
                    .readLinearizably(
                        () -> tryRead(read, operationId), () -> readOrResolve(read, operationId))
                    .thenCompose(Function.identity())));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  private <T> CompletableFuture<T> readAfterBarrier(Read<T> read, long undecidedOperationId) {
    return group
        .readLinearizably(() -> readOrResolve(read, undecidedOperationId))
        .thenCompose(Function.identity());
  }

  /** Returns null for everything but a plain success, so that the executor repeats the read. */
  private <T> @Nullable CompletableFuture<T> tryRead(Read<T> read, long undecidedOperationId) {
    CompletableFuture<T> result =
        stateMachine
            .getState()
            .findTable(read.view().getTableId())
            .filter(table -> table.findInDoubtChange(read.view(), undecidedOperationId).isEmpty())
            .map(table ->
                CompletableFuture.completedFuture(table)
                    .thenApply(_ -> {
                      table.checkShardCount(read.view());
                      checkState(findLocks(table, read).isEmpty());
                      return UnreadablePageException.checkResult(read.reader().apply(table));
                    }))
            .orElse(null);
    return result == null || result.isCompletedExceptionally() ? null : result;
  }

  private <T> CompletableFuture<T> readOrResolve(Read<T> read, long undecidedOperationId) {
    ShardTable table = stateMachine.getState().getTable(read.view().getTableId());
    Optional<OperationAttempt> inDoubt = table.findInDoubtChange(read.view(), undecidedOperationId);
    if (inDoubt.isPresent()) {
      return resolveOperation(inDoubt.get())
          .thenCompose(operationId -> readAfterBarrier(read, operationId));
    }
    table.checkShardCount(read.view());
    Optional<Blocker> locks = findLocks(table, read);
    if (locks.isEmpty()) {
      return CompletableFuture.completedFuture(read.reader().apply(table));
    }
    // The retry of a table's read would wait for newer parts too, and so might never succeed.
    Duration timeout = read.keys() == null ? TransactionFinisher.MAX_PART_LIFETIME : LOCK_TIMEOUT;
    // A part that is prepared later had not committed when the read arrived.
    return awaitRelease(locks.get(), timeout)
        .thenCompose(_ ->
            readAfterBarrier(
                new Read<>(read.view(), List.of(), read.reader()), undecidedOperationId));
  }

  private Optional<Blocker> findLocks(ShardTable table, Read<?> read) {
    ShardTransactions transactions = getTransactions();
    long tableId = read.view().getTableId();
    if (transactions.isEmpty() || !table.isLive(read.view()) || views.isCut(read.view())) {
      return Optional.empty();
    }
    List<ByteString> keys = read.keys();
    Blocker locks =
        keys == null
            ? transactions.combineTableReleases(tableId)
            : ShardTransactions.combineReleases(
                transactions.findLockHolders(tableId, table.getSchema(), keys));
    return locks.findPendingFuture().map(_ -> locks);
  }

  private void admitWrite(ShardTable table, WriteRequest request) {
    DecodedMutation.checkMutations(request, table.getSchema());
    if (request.hasPrepare() || request.hasCommit()) {
      finisher.checkShards(request);
    }
    if (stateMachine.isMemoryExhausted() && group.getStatus().isLeader()) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "the memory budget for memtables and Raft logs is exhausted");
    }
    if (getAnnouncements().isFull()
        && group.getStatus().isLeader()
        && Announcements.collectValues(table, request).getValuesCount() > 0) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "the indexes are behind the writes of " + group.getId());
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
          return announceWrite(((CommandResult.Written) result).response());
        });
  }

  private CompletableFuture<WriteResponse> announceWrite(WriteResponse response) {
    return getAnnouncements().isEmpty()
        ? CompletableFuture.completedFuture(response)
        : announcer.announceWrite(response.getPosition()).thenApply(_ -> response);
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
