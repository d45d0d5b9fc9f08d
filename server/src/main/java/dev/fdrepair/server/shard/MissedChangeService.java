package dev.fdrepair.server.shard;

import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.MissedChanges;
import dev.fdrepair.server.shard.proto.MissedChangesRequest;
import dev.fdrepair.server.shard.state.OperationParticipant;
import dev.fdrepair.server.shard.state.ShardReplica;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Tells the controller, after a promotion, which splits and purges a shard has committed. */
public record MissedChangeService(IntFunction<ShardReplica> replicas) {
  public static final Method<MissedChangesRequest, MissedChanges> LIST_CHANGES =
      Method.of(
          "shard.listMissedChanges",
          Role.NODE,
          MissedChangesRequest.parser(),
          MissedChanges.parser());

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(LIST_CHANGES, this::listChanges);
  }

  /** The read resolves no prepared operation, because the catalog may have forgotten it. */
  private CompletableFuture<MissedChanges> listChanges(MissedChangesRequest request) {
    ShardReplica replica = replicas.apply(request.getShard());
    return replica
        .getGroup()
        .readLinearizably(() -> true)
        .thenCompose(_ ->
            replica.readLocalTable(
                request.getTableId(),
                table ->
                    Optional.of(
                        describeChanges(table.participant(), request.getPurgeOperationId()))))
        .thenApply(changes -> changes.orElse(MissedChanges.getDefaultInstance()));
  }

  private static MissedChanges describeChanges(OperationParticipant table, long knownPurgeId) {
    return MissedChanges.newBuilder()
        .setShardCount(table.getLatest().getShardCount())
        .addAllPurges(
            table.getRetained().getRecentPurges().stream()
                .filter(purge -> purge.getOperationId() > knownPurgeId)
                .toList())
        .build();
  }
}
