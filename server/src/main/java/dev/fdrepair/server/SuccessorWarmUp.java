package dev.fdrepair.server;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.server.warmup.ReadWarmUp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has a follower read its replica before a stopping leader hands over to it. It may never have
 * opened those files, and its first requests would wait for their verification. Thread-safe.
 */
final class SuccessorWarmUp {
  private static final Method<Int32Value, Empty> WARM_UP_SHARD =
      Method.of("node.warmUpShard", Role.NODE, Int32Value.parser(), Empty.parser());
  private static final Duration CALL_TIMEOUT = ReadWarmUp.TIMEOUT.plusMillis(500);

  private final Environment environment;
  private final Transport transport;
  private final ShardHost shards;

  /** A node that stops too, as in a stop of the whole cluster, succeeds no leader. */
  private volatile boolean isStopping;

  SuccessorWarmUp(Environment environment, Transport transport, ShardHost shards) {
    this.environment = environment;
    this.transport = transport;
    this.shards = shards;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        WARM_UP_SHARD,
        shard ->
            environment
                .scheduler()
                .startBackgroundTask(
                    "read-warm-up",
                    () -> {
                      ReadWarmUp.readRows(
                          environment,
                          shards.getReplica(shard.getValue()).listStores(),
                          () -> isStopping);
                      return Empty.getDefaultInstance();
                    }));
  }

  /** Blocks until the next node of each large shard that {@code nodeId} leads is done or fails. */
  void warmUpSuccessors(ShardMap shardMap, int nodeId) {
    isStopping = true;
    CompletableFuture<?>[] calls =
        shards.listLedLargeShards().stream()
            .flatMap(shard ->
                shardMap.getReplicas(shard).stream()
                    .filter(node -> node != nodeId)
                    .limit(1)
                    .map(node ->
                        transport.call(node, WARM_UP_SHARD, Int32Value.of(shard), CALL_TIMEOUT)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = environment.scheduler().await(CompletableFuture.allOf(calls).handle((_, _) -> true));
  }
}
