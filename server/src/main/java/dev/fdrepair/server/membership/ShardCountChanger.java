package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.RaftService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Changes the shard count of a cluster that has no table, while this node leads the controller.
 * Groups are only ever added. Those beyond the count stay empty, until a later change needs them.
 */
public final class ShardCountChanger {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final Transport transport;
  private final RaftService raft;
  private final Controller controller;
  private final ShardMapWriter writer;

  ShardCountChanger(
      Scheduler scheduler,
      Transport transport,
      RaftService raft,
      Controller controller,
      ShardMapWriter writer) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.raft = raft;
    this.controller = controller;
    this.writer = writer;
  }

  /** Blocks until every node has stored the new count. It needs all nodes, and is idempotent. */
  public void changeShardCount(int shardCount, Cancellation cancellation) {
    ShardMap shardMap = controller.getShardMap();
    if (shardCount > shardMap.getShardCount()) {
      ShardMapCommand.Builder addition = ShardMapCommand.newBuilder();
      addition.getAddGroupsBuilder().addAllGroups(shardMap.planNewGroups(shardCount));
      retryStep(() -> writer.executeCommand(addition), cancellation);
      retryStep(this::saveMapOnAllNodes, cancellation);
      retryStep(() -> checkGroupsStarted(shardMap.getShardCount(), shardCount), cancellation);
    }
    retryStep(
        () -> writer.executeCommand(ShardMapCommand.newBuilder().setSetShardCount(shardCount)),
        cancellation);
    retryStep(this::saveMapOnAllNodes, cancellation);
  }

  private CompletableFuture<?> saveMapOnAllNodes() {
    ShardMap shardMap = controller.getShardMap();
    return Futures.collectResults(
        shardMap.listNodes().stream()
            .filter(node -> !shardMap.isJoining(node))
            .map(node ->
                transport.call(
                    node, MembershipService.SAVE_SHARD_MAP, shardMap.getChanges(), CALL_TIMEOUT))
            .toList());
  }

  /**
   * An active replica has stored its start number, so the group no longer looks like a lost one.
   */
  private CompletableFuture<?> checkGroupsStarted(int firstGroup, int endGroup) {
    ShardMap shardMap = controller.getShardMap();
    return Futures.collectResults(
            IntStream.range(firstGroup, endGroup)
                .mapToObj(group ->
                    raft.announcePlacement(
                        GroupId.ofShard(group), Placements.getPlacement(shardMap, group)))
                .toList())
        .thenAccept(results -> {
          if (results.contains(false)) {
            throw new FdRepairException(
                ErrorCode.UNAVAILABLE,
                "shard " + (firstGroup + results.indexOf(false)) + " has not started");
          }
        });
  }

  private void retryStep(Supplier<CompletableFuture<?>> step, Cancellation cancellation) {
    long deadlineNanos = scheduler.getNanoTime() + TIMEOUT.toNanos();
    while (true) {
      cancellation.throwIfCancelled();
      try {
        cancellation.await(step.get());
        return;
      } catch (FdRepairException failure) {
        if (!failure.getCode().isRetryable()) {
          throw failure;
        }
        if (scheduler.getNanoTime() - deadlineNanos > 0) {
          throw new FdRepairException(
              ErrorCode.UNAVAILABLE,
              "a change of the shard count needs all nodes: " + failure.getMessage(),
              failure);
        }
      }
      cancellation.sleep(RETRY_DELAY);
    }
  }
}
