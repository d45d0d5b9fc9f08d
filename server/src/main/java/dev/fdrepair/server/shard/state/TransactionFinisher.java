package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.table.proto.PrepareStep;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.StoredTransactions.CommitRecord;
import dev.fdrepair.server.shard.proto.TransactionCommand;
import dev.fdrepair.server.shard.proto.TransactionOutcome;
import dev.fdrepair.server.shard.proto.TransactionRequest;
import dev.fdrepair.server.shard.state.ShardTransactions.TransactionKey;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Takes the open transactions of one replica to their end, while it leads. As the primary it sends
 * each commit to the prepared shards. For a part that stays prepared it asks the primary, which
 * aborts an undecided transaction, so no client can keep a lock. Thread-safe.
 */
public final class TransactionFinisher {
  public static final Method<TransactionRequest, TransactionOutcome> APPEND_STEP =
      Method.of(
          "shard.appendTransactionStep",
          Role.NODE,
          TransactionRequest.parser(),
          TransactionOutcome.parser());

  /** A transaction that is open at two successive checks is overdue. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Within this time, the parts of a client that has failed are finished. */
  static final Duration MAX_PART_LIFETIME = CHECK_INTERVAL.multipliedBy(3);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** How long the response to a commit waits for the prepared shards. */
  private static final Duration MAX_RESPONSE_DELAY = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final ShardReplica replica;
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
  private final Set<TransactionKey> activeTransactions = ConcurrentHashMap.newKeySet();
  private volatile Set<TransactionKey> lastOpenTransactions = Set.of();

  TransactionFinisher(Scheduler scheduler, ControllerClient controller, ShardReplica replica) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.replica = replica;
  }

  /** Appends {@code command} to this shard's log. Only a decision has an outcome. */
  public CompletableFuture<TransactionOutcome> appendStep(TransactionCommand command) {
    return replica
        .proposeCommand(ShardCommand.newBuilder().setTransaction(command), List.of())
        .thenCompose(result ->
            result instanceof CommandResult.Decided decided
                ? announceCommit(command.getCommitId()).thenApply(_ -> decided.outcome())
                : CompletableFuture.completedFuture(TransactionOutcome.getDefaultInstance()));
  }

  /** A lookup that sees the commit on another shard must find this shard in the global index. */
  private CompletableFuture<?> announceCommit(WriteId commitId) {
    return replica
        .getAnnouncer()
        .announceWrite(
            replica
                .getTransactions()
                .findCommitRecord(commitId)
                .map(CommitRecord::getPosition)
                .orElse(0L));
  }

  /** Discards the prepared parts of a transaction that cannot commit. */
  CompletableFuture<TransactionOutcome> abortParts(WriteId commitId) {
    // A refused transaction must cost no log entry. A part that arrives later becomes overdue.
    if (replica.getTransactions().listParts(commitId).isEmpty()
        && replica.getGroup().getStatus().isLeader()) {
      return CompletableFuture.completedFuture(TransactionOutcome.getDefaultInstance());
    }
    return appendStep(createFinishStep(commitId, TransactionOutcome.getDefaultInstance()));
  }

  /**
   * Sends the commit, if there is one, to the prepared shards. The result never fails. A client
   * that awaits it does not meet its own locks in its next transaction.
   */
  CompletableFuture<?> publishCommit(WriteId commitId) {
    return replica
        .getTransactions()
        .findCommitRecord(commitId)
        .<CompletableFuture<?>>map(record ->
            scheduler
                .withTimeout(finishPreparedShards(record), MAX_RESPONSE_DELAY, "the commit")
                .handle((_, _) -> true))
        .orElseGet(() -> CompletableFuture.completedFuture(true));
  }

  void scheduleCheck() {
    if (!isCheckScheduled.getAndSet(true)) {
      scheduler.schedule(CHECK_INTERVAL, this::checkTransactions);
    }
  }

  private void checkTransactions() {
    isCheckScheduled.set(false);
    ShardTransactions transactions = replica.getTransactions();
    Map<TransactionKey, Supplier<CompletableFuture<?>>> actions = new LinkedHashMap<>();
    for (ShardTransactions.Part part : transactions.listParts()) {
      PrepareStep step = part.getRequest().getPrepare();
      actions.put(TransactionKey.of(step.getCommitId()), () -> resolveParts(step));
    }
    for (CommitRecord record : transactions.listCommitRecords()) {
      actions.put(TransactionKey.of(record.getCommitId()), () -> finishPreparedShards(record));
    }
    Set<TransactionKey> overdueTransactions = lastOpenTransactions;
    lastOpenTransactions = Set.copyOf(actions.keySet());
    if (replica.getGroup().getStatus().isLeader()) {
      actions.forEach((key, action) -> {
        if (overdueTransactions.contains(key) && activeTransactions.add(key)) {
          // The next check repeats a failed action.
          Futures.onCompletion(action.get(), (_, _) -> activeTransactions.remove(key));
        }
      });
    }
    if (!actions.isEmpty() && !replica.isClosed()) {
      scheduleCheck();
    }
  }

  private CompletableFuture<?> resolveParts(PrepareStep step) {
    TransactionCommand decide =
        TransactionCommand.newBuilder().setCommitId(step.getCommitId()).setDecide(true).build();
    return callShard(step.getPrimaryShard(), decide)
        .thenCompose(outcome -> appendStep(createFinishStep(step.getCommitId(), outcome)));
  }

  private CompletableFuture<?> finishPreparedShards(CommitRecord record) {
    TransactionCommand finish =
        createFinishStep(
            record.getCommitId(),
            TransactionOutcome.newBuilder().setCommitTime(record.getCommitTime()).build());
    CompletableFuture<?> finished =
        announceCommit(record.getCommitId())
            .thenCompose(_ ->
                Futures.collectResults(
                    record.getPreparedShardsList().stream()
                        .map(shard -> callShard(shard, finish))
                        .toList()));
    var _ =
        finished.thenCompose(_ ->
            appendStep(
                TransactionCommand.newBuilder()
                    .setCommitId(record.getCommitId())
                    .setForget(true)
                    .build()));
    return finished;
  }

  private CompletableFuture<TransactionOutcome> callShard(int shard, TransactionCommand command) {
    var request = TransactionRequest.newBuilder().setShard(shard).setCommand(command);
    return controller.getRouter().callLeader(shard, APPEND_STEP, request.build(), CALL_TIMEOUT);
  }

  /** Throws INVALID_INPUT if {@code request} names a shard that could never answer. */
  void checkShards(WriteRequest request) {
    int shardCount = controller.getShardMap().getGroupCount();
    for (int shard :
        request.hasPrepare()
            ? List.of(request.getPrepare().getPrimaryShard())
            : request.getCommit().getPreparedShardsList()) {
      if (shard < 0 || shard >= shardCount) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "the transaction names shard %d, but the cluster has %d shards"
                .formatted(shard, shardCount));
      }
    }
  }

  private static TransactionCommand createFinishStep(WriteId commitId, TransactionOutcome outcome) {
    return TransactionCommand.newBuilder().setCommitId(commitId).setFinish(outcome).build();
  }
}
