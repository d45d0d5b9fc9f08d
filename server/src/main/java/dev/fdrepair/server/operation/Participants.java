package dev.fdrepair.server.operation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.NodeLossDetector;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.proto.StepRequest;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.RecoveredTable;
import dev.fdrepair.server.shard.proto.RetainCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.SplitRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Runs one step of an operation on all shards in parallel, through one delegate per {@link
 * ShardBatch}. Each method blocks until every shard has acknowledged the step, and repeats
 * retryable failures until it is cancelled. Thread-safe.
 */
public final class Participants {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(3);

  /** Staging an undo reads the pass's whole patch. */
  private static final Duration STAGE_UNDO_TIMEOUT = Duration.ofSeconds(80);

  /** A split that takes longer goes on, and the repeated request waits for it. */
  private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(8);

  private final Scheduler scheduler;
  private final Transport transport;
  private final NodeLossDetector lossDetector;
  private final Supplier<ShardMap> shardMaps;
  private final int nodeId;
  private final Map<Integer, List<ShardBatch>> batchesByShardCount = new HashMap<>();
  private long batchesEpoch = -1;

  public Participants(
      Scheduler scheduler,
      Transport transport,
      NodeLossDetector lossDetector,
      Supplier<ShardMap> shardMaps,
      int nodeId) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.lossDetector = lossDetector;
    this.shardMaps = shardMaps;
    this.nodeId = nodeId;
  }

  /** Returns the message that identifies the operation's latest attempt to a shard. */
  public static OperationAttempt describeAttempt(OperationRecord operation) {
    OperationAttempt.Builder attempt = OperationAttempt.newBuilder();
    if (operation.hasReview()) {
      attempt.setReview(operation.getReview().toBuilder().clearRemovedStatistics());
    }
    if (operation.getKind() != OperationKind.DROP) {
      attempt.setBaseVersion(operation.getTable().getVersion());
    }
    return attempt
        .setTableId(operation.getTable().getTableId())
        .setOperationId(operation.getId())
        .setLoadToken(operation.getLoadToken())
        .setStartTimeMillis(operation.getStartTimeMillis())
        .setKind(operation.getKind())
        .setAttempt(operation.getAttempt())
        .setNewShardCount(operation.getNewShardCount())
        .setSourceOperationId(operation.getSourceOperationId())
        .setTableName(operation.getTable().getName())
        .setRecoveryOperationId(
            operation.getKind() == OperationKind.RECOVER
                ? operation.getId()
                : operation.getTable().getRecoveryOperationId())
        .setCommittedColumnCount(operation.getCommittedColumnCount())
        .setTimeOffsetMillis(operation.getTable().getTimeOffsetMillis())
        .build();
  }

  /** Appends the marker, and creates the table if it is new. */
  void beginAll(OperationRecord operation, Cancellation cancellation) {
    appendStep(createStep(operation).setBegin(operation.getTable().getSchema()), cancellation);
  }

  /** Repeats the marker of a RECOVER, and returns what the shards have of its table. */
  RecoveredTable readRecoveredTable(OperationRecord recovery, Cancellation cancellation) {
    return appendStep(createStep(recovery).setBegin(recovery.getTable().getSchema()), cancellation)
        .getRecoveredTable();
  }

  void stageUndoAll(OperationRecord operation, Cancellation cancellation) {
    runStep(
        StepRequest.newBuilder()
            .setStageUndo(describeWithShardCount(operation))
            .setTimeoutMillis(STAGE_UNDO_TIMEOUT.toMillis())
            .build(),
        getShardCount(operation.getTable()),
        cancellation);
  }

  /** Has the table's shards send their rows to their children. It completes {@code request}. */
  @CanIgnoreReturnValue
  OperationCounts splitAll(
      OperationRecord operation, SplitRequest request, Cancellation cancellation) {
    return runStep(
        StepRequest.newBuilder()
            .setSplit(request.toBuilder().setOperation(describeWithShardCount(operation)))
            .setTimeoutMillis(SPLIT_TIMEOUT.toMillis())
            .build(),
        getShardCount(operation.getTable()),
        cancellation);
  }

  /** A pass or an undo fails unless this attempt's patch is staged on every shard. */
  void prepareAll(OperationRecord operation, Cancellation cancellation) {
    appendStep(createStep(operation).setPrepare(true), cancellation);
  }

  /** Like {@link #prepareAll}, but a shard without this attempt's patch stages an empty one. */
  void prepareEmptyPatches(OperationRecord operation, Cancellation cancellation) {
    appendStep(createStep(operation).setPrepare(true).setHasEmptyPatch(true), cancellation);
  }

  /**
   * Applies the decision, and {@code retention}, which must have been computed after it. Returns
   * the statistics that are known only then.
   */
  PassStatistics finishAll(
      OperationRecord operation,
      Retention retention,
      boolean precedesRecovery,
      Cancellation cancellation) {
    var finish =
        FinishStep.newBuilder()
            .setPrecedesRecovery(precedesRecovery)
            .setDecision(operation.getDecision())
            .setRetention(retention);
    OperationCounts counts = appendStep(createStep(operation).setFinish(finish), cancellation);
    PassStatistics.Builder statistics = PassStatistics.newBuilder();
    if (counts.hasLoadUndo()) {
      statistics.setLoadUndo(counts.getLoadUndo());
    }
    return statistics
        .setRewritesSuperseded(counts.getSupersededRewrites())
        .setRewrites(counts.getRestoredCells())
        .setCellsSkipped(counts.getSkippedCells())
        .build();
  }

  /** Releases the versions, snapshots and rewrite logs that {@code retention} does not keep. */
  void retainAll(TableDescriptor table, Retention retention, Cancellation cancellation) {
    var retain = RetainCommand.newBuilder().setTableId(table.getTableId()).setRetention(retention);
    appendCommand(ShardCommand.newBuilder().setRetain(retain), getShardCount(table), cancellation);
  }

  private OperationCommand.Builder createStep(OperationRecord operation) {
    return OperationCommand.newBuilder().setOperation(describeWithShardCount(operation));
  }

  private OperationAttempt describeWithShardCount(OperationRecord operation) {
    int shardCount = getShardCount(operation.getTable());
    return describeAttempt(operation).toBuilder()
        .setShardCount(shardCount)
        .setNewShardCount(
            operation.getKind() == OperationKind.PURGE ? shardCount : operation.getNewShardCount())
        .build();
  }

  private int getShardCount(TableDescriptor table) {
    return shardMaps.get().getShardCount(table);
  }

  @CanIgnoreReturnValue
  private OperationCounts appendStep(OperationCommand.Builder step, Cancellation cancellation) {
    OperationAttempt operation = step.getOperation();
    // The shards that a split adds prepare when they get their rows.
    int shardCount =
        step.hasPrepare()
            ? operation.getShardCount()
            : Math.max(operation.getShardCount(), operation.getNewShardCount());
    return appendCommand(ShardCommand.newBuilder().setOperation(step), shardCount, cancellation);
  }

  @CanIgnoreReturnValue
  private OperationCounts appendCommand(
      ShardCommand.Builder command, int shardCount, Cancellation cancellation) {
    return runStep(
        StepRequest.newBuilder()
            .setCommand(command)
            .setTimeoutMillis(COMMAND_TIMEOUT.toMillis())
            .build(),
        shardCount,
        cancellation);
  }

  @CanIgnoreReturnValue
  private OperationCounts runStep(StepRequest step, int shardCount, Cancellation cancellation) {
    return DelegateService.sumCounts(
        cancellation.awaitAll(
            getBatches(shardCount).stream()
                .map(batch -> batch.runStep(step, cancellation))
                .toList()));
  }

  /** A batch remembers its failed delegates, so it is kept until the shard map changes. */
  private synchronized List<ShardBatch> getBatches(int shardCount) {
    ShardMap shardMap = shardMaps.get();
    if (shardMap.getEpoch() != batchesEpoch) {
      batchesByShardCount.clear();
      batchesEpoch = shardMap.getEpoch();
    }
    return batchesByShardCount.computeIfAbsent(
        shardCount,
        _ ->
            ShardBatch.partitionShards(
                scheduler, transport, lossDetector, shardMap, shardCount, nodeId));
  }
}
