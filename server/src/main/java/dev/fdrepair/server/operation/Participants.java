package dev.fdrepair.server.operation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.proto.StepRequest;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.RetainCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import java.time.Duration;
import java.util.List;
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

  private final Scheduler scheduler;
  private final Transport transport;
  private final Supplier<ShardMap> shardMaps;
  private final int nodeId;
  private List<ShardBatch> batches = List.of();
  private long batchesEpoch = -1;

  public Participants(
      Scheduler scheduler, Transport transport, Supplier<ShardMap> shardMaps, int nodeId) {
    this.scheduler = scheduler;
    this.transport = transport;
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
        .setSourceOperationId(operation.getSourceOperationId())
        .build();
  }

  /** Appends the marker, and creates the table if it is new. */
  void beginAll(OperationRecord operation, Cancellation cancellation) {
    appendStep(createStep(operation).setBegin(operation.getTable().getSchema()), cancellation);
  }

  void stageUndoAll(OperationRecord operation, Cancellation cancellation) {
    runStep(
        StepRequest.newBuilder()
            .setStageUndo(describeAttempt(operation))
            .setTimeoutMillis(STAGE_UNDO_TIMEOUT.toMillis())
            .build(),
        cancellation);
  }

  /** A pass or an undo fails unless this attempt's patch is staged on every shard. */
  void prepareAll(OperationRecord operation, Cancellation cancellation) {
    appendStep(createStep(operation).setPrepare(true), cancellation);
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
  void retainAll(long tableId, Retention retention, Cancellation cancellation) {
    var retain = RetainCommand.newBuilder().setTableId(tableId).setRetention(retention);
    appendCommand(ShardCommand.newBuilder().setRetain(retain), cancellation);
  }

  private static OperationCommand.Builder createStep(OperationRecord operation) {
    return OperationCommand.newBuilder().setOperation(describeAttempt(operation));
  }

  @CanIgnoreReturnValue
  private OperationCounts appendStep(OperationCommand.Builder step, Cancellation cancellation) {
    return appendCommand(ShardCommand.newBuilder().setOperation(step), cancellation);
  }

  @CanIgnoreReturnValue
  private OperationCounts appendCommand(ShardCommand.Builder command, Cancellation cancellation) {
    return runStep(
        StepRequest.newBuilder()
            .setCommand(command)
            .setTimeoutMillis(COMMAND_TIMEOUT.toMillis())
            .build(),
        cancellation);
  }

  @CanIgnoreReturnValue
  private OperationCounts runStep(StepRequest step, Cancellation cancellation) {
    return DelegateService.sumCounts(
        cancellation.awaitAll(
            getBatches().stream().map(batch -> batch.runStep(step, cancellation)).toList()));
  }

  /** A batch remembers its failed delegates, so it is kept until the shard map changes. */
  private synchronized List<ShardBatch> getBatches() {
    ShardMap shardMap = shardMaps.get();
    if (shardMap.getEpoch() != batchesEpoch) {
      batches = ShardBatch.partitionShards(scheduler, transport, shardMap, nodeId);
      batchesEpoch = shardMap.getEpoch();
    }
    return batches;
  }
}
