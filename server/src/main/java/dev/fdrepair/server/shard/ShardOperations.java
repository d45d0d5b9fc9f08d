package dev.fdrepair.server.shard;

import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.CommandRequest;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.RetainCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.StageUndoRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The coordinator's calls to one shard's leader. Each is idempotent and fails over until the
 * timeout. Every step but finish fails with FENCED once the operation has finished or has a later
 * attempt. Methods are thread-safe and do not block.
 */
public final class ShardOperations {
  static final Method<CommandRequest, OperationCounts> APPEND_COMMAND =
      Method.of(
          "shard.appendCommand", Role.NODE, CommandRequest.parser(), OperationCounts.parser());
  static final Method<StageUndoRequest, Empty> STAGE_UNDO =
      Method.of("shard.stageUndo", Role.NODE, StageUndoRequest.parser(), Empty.parser());

  /** Staging an undo reads the pass's whole patch. */
  private static final int UNDO_TIMEOUT_FACTOR = 10;

  private final LeaderRouter router;
  private final Duration timeout;

  public ShardOperations(LeaderRouter router, Duration timeout) {
    this.router = router;
    this.timeout = timeout;
  }

  /** Appends the marker, and creates the table if it is new. A later attempt keeps the marker. */
  public CompletableFuture<?> beginOperation(
      int shard, OperationAttempt operation, TableSchema schema) {
    return appendStep(
        shard, OperationCommand.newBuilder().setOperation(operation).setBegin(schema));
  }

  /** Stages the patch that reverts the source operation of {@code undo}. */
  public CompletableFuture<?> stageUndo(int shard, OperationAttempt undo) {
    return router.callLeader(
        shard,
        STAGE_UNDO,
        StageUndoRequest.newBuilder().setShard(shard).setOperation(undo).build(),
        timeout.multipliedBy(UNDO_TIMEOUT_FACTOR));
  }

  /** Prepares the commit. A pass or an undo fails unless this attempt's patch is staged. */
  public CompletableFuture<?> prepareOperation(int shard, OperationAttempt operation) {
    return appendStep(
        shard, OperationCommand.newBuilder().setOperation(operation).setPrepare(true));
  }

  /** Applies the decision, and {@code retention}, which must have been computed after it. */
  public CompletableFuture<OperationCounts> finishOperation(
      int shard, OperationAttempt operation, OperationDecision decision, Retention retention) {
    return appendStep(
        shard,
        OperationCommand.newBuilder()
            .setOperation(operation)
            .setFinish(FinishStep.newBuilder().setDecision(decision).setRetention(retention)));
  }

  /** Releases the versions, snapshots and rewrite logs that {@code retention} does not keep. */
  public CompletableFuture<?> applyRetention(int shard, long tableId, Retention retention) {
    return appendCommand(
        shard,
        ShardCommand.newBuilder()
            .setRetain(RetainCommand.newBuilder().setTableId(tableId).setRetention(retention)));
  }

  private CompletableFuture<OperationCounts> appendStep(int shard, OperationCommand.Builder step) {
    return appendCommand(shard, ShardCommand.newBuilder().setOperation(step));
  }

  private CompletableFuture<OperationCounts> appendCommand(
      int shard, ShardCommand.Builder command) {
    return router.callLeader(
        shard,
        APPEND_COMMAND,
        CommandRequest.newBuilder().setShard(shard).setCommand(command).build(),
        timeout);
  }
}
