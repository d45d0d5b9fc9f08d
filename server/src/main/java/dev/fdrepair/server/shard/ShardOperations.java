package dev.fdrepair.server.shard;

import com.google.protobuf.Empty;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.CommandRequest;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.SplitRequest;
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

  private final LeaderRouter router;
  private final Duration timeout;

  public ShardOperations(LeaderRouter router, Duration timeout) {
    this.router = router;
    this.timeout = timeout;
  }

  /** Stages the patch that reverts the source operation of {@code undo}. */
  public CompletableFuture<?> stageUndo(int shard, OperationAttempt undo) {
    var request = StageUndoRequest.newBuilder().setShard(shard).setOperation(undo);
    return router.callLeader(shard, STAGE_UNDO, request.build(), timeout);
  }

  /** Has the shard send its rows to the shards that get them. */
  public CompletableFuture<OperationCounts> splitShard(int shard, SplitRequest request) {
    return router.callLeader(
        shard, SplitService.SPLIT_SHARD, request.toBuilder().setShard(shard).build(), timeout);
  }

  /** Appends an operation's step or a retention. Only the commit of a patch yields counts. */
  public CompletableFuture<OperationCounts> appendCommand(int shard, ShardCommand command) {
    var request = CommandRequest.newBuilder().setShard(shard).setCommand(command);
    return router.callLeader(shard, APPEND_COMMAND, request.build(), timeout);
  }
}
