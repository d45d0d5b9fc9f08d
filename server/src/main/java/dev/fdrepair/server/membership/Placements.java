package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaId;
import java.util.stream.IntStream;

/** Converts between the shard map's placements and the Raft adapter's. */
final class Placements {
  private Placements() {}

  /** Returns the numbers of all groups, the controller's first. */
  static IntStream streamGroups(ShardMap shardMap) {
    return IntStream.range(ShardMap.CONTROLLER_GROUP, shardMap.getShardCount());
  }

  static ShardMap getInitialMap(ShardMap shardMap) {
    return shardMap.withChanges(ShardMapChanges.getDefaultInstance());
  }

  static Placement getPlacement(ShardMap shardMap, int group) {
    return new Placement(
        shardMap.getPlacement(group).getReplicasList().stream()
            .map(replica -> new ReplicaId(replica.getNodeId(), replica.getGeneration()))
            .toList());
  }

  static GroupPlacement toMessage(int group, Placement placement) {
    GroupPlacement.Builder message = GroupPlacement.newBuilder().setGroup(group);
    for (ReplicaId replica : placement.replicas()) {
      message.addReplicasBuilder().setNodeId(replica.node()).setGeneration(replica.generation());
    }
    return message.build();
  }
}
