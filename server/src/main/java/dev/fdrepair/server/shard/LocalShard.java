package dev.fdrepair.server.shard;

import dev.fdrepair.client.admin.MemberTokens;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.StagedFile;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.load.StagedLoad;
import dev.fdrepair.storage.load.StagingBase;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What pass workers and loads do on the node that leads a shard. Futures fail with NOT_LEADER on a
 * follower, and staging fails with FENCED once the operation has finished or has a later attempt.
 * Methods are thread-safe and do not block.
 */
public final class LocalShard {

  private final ShardReplica replica;

  LocalShard(ShardReplica replica) {

    this.replica = replica;
  }

  public boolean isLeader() {
    return replica.getGroup().getStatus().isLeader();
  }

  /**
   * Keeps the directory of {@link #getFiles} until the result is run, also if the replica moves.
   */
  public Runnable retainDirectory() {
    return replica.getGroup().retainDirectory();
  }

  public ReplicatedFiles getFiles() {
    return replica.getGroup().getFiles();
  }

  /** Yields the store, for its files and for reads of its current rows. */
  public CompletableFuture<TableStore> getTableStore(long tableId) {
    return replica.readLiveTable(tableId, ShardTable::store);
  }

  /** Like {@link #getTableStore}, if {@code load} has the id and the token of an open load. */
  public CompletableFuture<TableStore> getStoreForLoad(AttemptId load) {
    return replica.readLiveTable(
        load.getTableId(),
        table -> {
          checkLoad(table.participant().getLatest(), load);
          return table.store();
        });
  }

  /**
   * Like {@link #getStoreForLoad}, once the loads that commit before {@code load} have staged. It
   * yields nothing if that takes longer than {@code timeout}.
   */
  public CompletableFuture<Optional<StagingBase>> awaitStagingBase(
      Scheduler scheduler, AttemptId load, Duration timeout) {
    var result = new CompletableFuture<Optional<StagingBase>>();
    Scheduler.Timer timer = scheduler.schedule(timeout, () -> result.complete(Optional.empty()));
    Futures.onCompletion(result, (_, _) -> timer.cancel());
    Futures.onCompletion(
        replica.readLiveTable(
            load.getTableId(),
            table -> {
              watchStagings(table, load, result);
              return true;
            }),
        (_, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Runs on the Raft executor. */
  private static void watchStagings(
      ShardTable table, AttemptId load, CompletableFuture<Optional<StagingBase>> result) {
    OperationProgress latest = table.participant().getLatest();
    checkLoad(latest, load);
    List<Long> stagedIds = new ArrayList<>();
    if (latest.hasStagedFile()) {
      stagedIds.add(latest.getOperation().getOperationId());
      stagedIds.addAll(latest.getStagedMemberIdsList());
    }
    int precedingCount = stagedIds.indexOf(load.getPreviousOperationId()) + 1;
    if (precedingCount > 0 || load.getFirstOperationId() == 0) {
      result.complete(
          Optional.of(new StagingBase(table.store(), stagedIds.subList(0, precedingCount))));
    } else if (!result.isDone()) {
      Futures.onCompletion(
          table.participant().getNextStep().thenRun(() -> watchStagings(table, load, result)),
          (_, failure) -> {
            if (failure != null) {
              result.completeExceptionally(failure);
            }
          });
    }
  }

  private static void checkLoad(OperationProgress latest, AttemptId load) {
    OperationAttempt operation = latest.getOperation();
    boolean isMember = load.getFirstOperationId() != 0;
    if (operation.getOperationId()
            != (isMember ? load.getFirstOperationId() : load.getOperationId())
        || operation.getKind() != OperationKind.LOAD
        || (isMember && latest.getPhase() == OperationProgress.Phase.FINISHED)) {
      throw new FdRepairException(ErrorCode.ABORTED, "the controller has aborted the load");
    }
    long expectedToken =
        isMember
            ? MemberTokens.deriveToken(
                operation.getLoadToken(), load.getOperationId(), load.getPreviousOperationId())
            : operation.getLoadToken();
    if (load.getLoadToken() != expectedToken) {
      throw new FdRepairException(
          ErrorCode.PERMISSION_DENIED,
          "operation " + load.getOperationId() + " is the load of another client");
    }
  }

  /** Yields the shard's rows in {@code view}, with at least {@code columnCount} columns. */
  public CompletableFuture<TableSnapshot> openSnapshot(ViewSelector view, int columnCount) {
    return replica.readTable(
        view, table -> replica.getViews().openRows(table, view, columnCount).snapshot());
  }

  /**
   * Like {@link #openSnapshot}, but also works on a follower. {@code view} selects the replica's
   * current rows, which may be stale, or the marker of an open operation. All replicas have the
   * same rows at a marker, which this one must apply within {@code timeout}.
   */
  public CompletableFuture<TableSnapshot> openLocalSnapshot(ViewSelector view, Duration timeout) {
    return replica.pollLocalTable(
        view.getTableId(),
        table ->
            !view.hasBeforeOperationId()
                    || table.participant().hasBegun(view.getBeforeOperationId())
                ? Optional.of(
                    replica
                        .getViews()
                        .openRows(table, view, table.getSchema().getColumnCount())
                        .snapshot())
                : Optional.empty(),
        timeout);
  }

  /**
   * Completes once this replica has the table's {@code version} and is compacting no load, or fails
   * after {@code timeout}.
   */
  public CompletableFuture<?> awaitLoadCompaction(long tableId, long version, Duration timeout) {
    return replica.pollLocalTable(
        tableId,
        table ->
            Optional.of(table.store())
                .filter(store -> store.getVersion() >= version && !store.isCompactingLoad()),
        timeout);
  }

  /** On the leader, has the followers apply all committed commands without delay. */
  public void updateFollowers() {
    replica.getGroup().updateFollowers();
  }

  /**
   * Yields this replica's rewrite log of an operation, which has its marker position. It also works
   * on a follower, but fails with NOT_LEADER if the replica has restarted and has yet to replay the
   * operation.
   */
  public CompletableFuture<RewriteLog> getRewriteLog(long tableId, long operationId) {
    return replica.pollLocalTable(
        tableId, table -> table.store().findRewriteLog(operationId), Duration.ZERO);
  }

  /** Replicates a finished patch as the result of {@code operation}. */
  public CompletableFuture<Void> stagePatch(OperationAttempt operation, String fileName) {
    return stageFile(
        operation, StagedFile.newBuilder().setName(fileName), PatchWriter.listFiles(fileName));
  }

  /** Replicates the files of a load. They replace those that the operation has staged before. */
  public CompletableFuture<Void> stageLoad(AttemptId id, StagedLoad load) {
    var operation =
        OperationAttempt.newBuilder()
            .setTableId(id.getTableId())
            .setOperationId(id.getOperationId())
            .setLoadToken(id.getLoadToken())
            .setKind(OperationKind.LOAD);
    StagedFile.Builder file = StagedFile.newBuilder().setName(load.fileName());
    if (id.getFirstOperationId() != 0) {
      operation.setOperationId(id.getFirstOperationId());
      file.setMemberOperationId(id.getOperationId());
    }
    return stageFile(operation.build(), file, load.files());
  }

  /** Computes and stages the patch that reverts the source of {@code undo} at the undo's marker. */
  CompletableFuture<Void> stageUndo(
      OperationAttempt undo, Function<ShardTable, Callable<StagedFile.Builder>> taskFactory) {
    return replica
        .readInTask(ShardReplica.selectLiveTable(undo.getTableId()), taskFactory)
        .thenCompose(staged ->
            stageFile(
                undo,
                staged,
                Stream.of(staged.getName(), staged.getDryRunReplacement())
                    .flatMap(name -> PatchWriter.listFiles(name).stream())
                    .toList()));
  }

  /** The files are released whatever the outcome, so a retry must write new ones. */
  private CompletableFuture<Void> stageFile(
      OperationAttempt operation, StagedFile.Builder file, List<String> allFiles) {
    var stage = OperationCommand.newBuilder().setOperation(operation).setStage(file);
    return replica
        .proposeCommand(ShardCommand.newBuilder().setOperation(stage), allFiles)
        .whenComplete((_, _) -> getFiles().release(allFiles))
        .thenAccept(_ -> {});
  }
}
