package dev.fdrepair.server.operation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.shard.ShardOperations;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCounts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Sends one step of an operation to all shards in parallel. Each method blocks until every shard
 * has acknowledged the step, and repeats retryable failures until it is cancelled. Thread-safe.
 */
public final class Participants {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

  private final ShardOperations shards;
  private final int shardCount;

  public Participants(LeaderRouter router, int shardCount) {
    this.shards = new ShardOperations(router, CALL_TIMEOUT);
    this.shardCount = shardCount;
  }

  /** Returns the message that identifies the operation's latest attempt to a shard. */
  public static OperationAttempt describeAttempt(OperationRecord operation) {
    return OperationAttempt.newBuilder()
        .setTableId(operation.getTable().getTableId())
        .setOperationId(operation.getId())
        .setKind(operation.getKind())
        .setAttempt(operation.getAttempt())
        .setSourceOperationId(operation.getSourceOperationId())
        .build();
  }

  void beginAll(OperationRecord operation, Cancellation cancellation) {
    OperationAttempt attempt = describeAttempt(operation);
    TableSchema schema = operation.getTable().getSchema();
    callAllShards(cancellation, shard -> shards.beginOperation(shard, attempt, schema));
  }

  void stageUndoAll(OperationRecord operation, Cancellation cancellation) {
    OperationAttempt attempt = describeAttempt(operation);
    callAllShards(cancellation, shard -> shards.stageUndo(shard, attempt));
  }

  void prepareAll(OperationRecord operation, Cancellation cancellation) {
    OperationAttempt attempt = describeAttempt(operation);
    callAllShards(cancellation, shard -> shards.prepareOperation(shard, attempt));
  }

  /** Returns the statistics that are known only once the shards have applied the decision. */
  PassStatistics finishAll(
      OperationRecord operation, Retention retention, Cancellation cancellation) {
    OperationAttempt attempt = describeAttempt(operation);
    List<OperationCounts> counts =
        callAllShards(
            cancellation,
            shard -> shards.finishOperation(shard, attempt, operation.getDecision(), retention));
    return PassStatistics.newBuilder()
        .setRewritesSuperseded(
            counts.stream().mapToLong(OperationCounts::getSupersededRewrites).sum())
        .setRewrites(counts.stream().mapToLong(OperationCounts::getRestoredCells).sum())
        .setCellsSkipped(counts.stream().mapToLong(OperationCounts::getSkippedCells).sum())
        .build();
  }

  void retainAll(long tableId, Retention retention, Cancellation cancellation) {
    callAllShards(cancellation, shard -> shards.applyRetention(shard, tableId, retention));
  }

  @CanIgnoreReturnValue
  private <T> List<T> callAllShards(
      Cancellation cancellation, IntFunction<CompletableFuture<? extends T>> call) {
    return cancellation.awaitAll(
        FanOut.<T>startCalls(shardCount, shard -> callShard(shard, cancellation, call)));
  }

  private static <T> CompletableFuture<T> callShard(
      int shard, Cancellation cancellation, IntFunction<CompletableFuture<? extends T>> call) {
    return call.apply(shard)
        .<T>thenApply(response -> response)
        .exceptionallyCompose(failure ->
            FdRepairException.from(failure).getCode().isRetryable() && !cancellation.isCancelled()
                ? callShard(shard, cancellation, call)
                : CompletableFuture.failedFuture(failure));
  }
}
