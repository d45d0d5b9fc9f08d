package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.ReplicaPlacement;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The commands that change the shard map. */
final class PlacementTransitions {
  private PlacementTransitions() {}

  /** Compare-and-set: the placement's highest generation must be the stored one's plus 1. */
  static Catalog setPlacement(Catalog catalog, GroupPlacement placement) {
    ShardMapChanges changes = catalog.state().getShardMap();
    Map<Integer, GroupPlacement> placements = new TreeMap<>();
    changes.getPlacementsList().forEach(stored -> placements.put(stored.getGroup(), stored));
    GroupPlacement previous = placements.put(placement.getGroup(), placement);
    int expectedGeneration = previous == null ? 1 : getMaxGeneration(previous) + 1;
    if (getMaxGeneration(placement) != expectedGeneration) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "expected generation %d for group %d, but got %d"
              .formatted(expectedGeneration, placement.getGroup(), getMaxGeneration(placement)));
    }
    return startEpoch(
        catalog, changes.toBuilder().clearPlacements().addAllPlacements(placements.values()));
  }

  static Catalog setAddress(Catalog catalog, AddressChange address) {
    ShardMapChanges changes = catalog.state().getShardMap();
    List<AddressChange> otherAddresses =
        changes.getAddressesList().stream()
            .filter(stored -> stored.getNodeId() != address.getNodeId())
            .toList();
    return startEpoch(
        catalog,
        changes.toBuilder().clearAddresses().addAllAddresses(otherAddresses).addAddresses(address));
  }

  private static int getMaxGeneration(GroupPlacement placement) {
    return placement.getReplicasList().stream()
        .mapToInt(ReplicaPlacement::getGeneration)
        .max()
        .orElse(0);
  }

  private static Catalog startEpoch(Catalog catalog, ShardMapChanges.Builder changes) {
    changes.setEpoch(changes.getEpoch() + 1);
    return new Catalog(catalog.state().toBuilder().setShardMap(changes).build());
  }
}
