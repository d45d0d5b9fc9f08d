package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaId;

/** Converts between the shard map's placements and the Raft adapter's. */
final class Placements {
  private Placements() {}

  static Placement getPlacement(ShardMap shardMap, int group) {
    GroupPlacement placement = shardMap.getPlacement(group);
    return new Placement(
        placement.getReplicasList().stream()
            .map(replica -> new ReplicaId(replica.getNodeId(), replica.getGeneration()))
            .toList(),
        placement.getGeneration());
  }

  static GroupPlacement toMessage(int group, Placement placement) {
    GroupPlacement.Builder message =
        GroupPlacement.newBuilder().setGroup(group).setGeneration(placement.generation());
    for (ReplicaId replica : placement.replicas()) {
      message.addReplicasBuilder().setNodeId(replica.node()).setGeneration(replica.generation());
    }
    return message.build();
  }
}
