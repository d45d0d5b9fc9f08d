package dev.fdrepair.server.operation;

import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.AdoptChanges;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.shard.MissedChangeService;
import dev.fdrepair.server.shard.proto.MissedChanges;
import dev.fdrepair.server.shard.proto.MissedChangesRequest;
import dev.fdrepair.server.shard.proto.PurgeRecord;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gives the catalog the splits and purges that only the shards know. It precedes a RECOVER, whose
 * marker would abort a split on the shards that are still prepared.
 */
public record MissedChangeAdopter(Controller controller, LeaderRouter router) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Throws unless every shard has answered. */
  void adoptChanges(TableDescriptor table, Cancellation cancellation) {
    if (!controller.getLocalCatalog().getClusterVersion().keepsPurgedKeysOnShards()) {
      return;
    }
    MissedChanges changes = readChanges(table, cancellation);
    if (changes.getShardCount() > controller.getShardMap().getShardCount(table)
        || changes.getPurgesCount() > 0) {
      var command =
          AdoptChanges.newBuilder()
              .setTable(table.getName())
              .setTableId(table.getTableId())
              .setChanges(changes);
      cancellation.await(
          controller.executeCommand(CatalogCommand.newBuilder().setAdoptChanges(command)));
    }
  }

  private MissedChanges readChanges(TableDescriptor table, Cancellation cancellation) {
    MissedChangesRequest.Builder request =
        MissedChangesRequest.newBuilder()
            .setTableId(table.getTableId())
            .setPurgeOperationId(table.getPurgeOperationId());
    List<MissedChanges> responses =
        cancellation.awaitAll(
            IntStream.range(0, controller.getShardMap().getShardCount())
                .mapToObj(shard ->
                    router.callLeader(
                        shard,
                        MissedChangeService.LIST_CHANGES,
                        request.setShard(shard).build(),
                        CALL_TIMEOUT))
                .toList());
    SortedMap<Long, PurgeRecord> purgesById = new TreeMap<>();
    responses.stream()
        .flatMap(response -> response.getPurgesList().stream())
        .forEach(purge -> purgesById.put(purge.getOperationId(), purge));
    return MissedChanges.newBuilder()
        .setShardCount(responses.stream().mapToInt(MissedChanges::getShardCount).max().orElse(0))
        .addAllPurges(purgesById.values())
        .build();
  }
}
