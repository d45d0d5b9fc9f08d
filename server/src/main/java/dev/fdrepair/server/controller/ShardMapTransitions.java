package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.GroupTarget;
import dev.fdrepair.client.controller.proto.NodeRecord;
import dev.fdrepair.client.controller.proto.ReplicaPlacement;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.NewGroups;
import dev.fdrepair.server.controller.proto.NodeStart;
import dev.fdrepair.server.controller.proto.NodesChange;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The commands that change the shard map. */
public final class ShardMapTransitions {
  private ShardMapTransitions() {}

  static Catalog applyCommand(Catalog catalog, ShardMapCommand command) {
    ShardMapChanges current = catalog.state().getShardMap();
    ShardMapChanges changed =
        switch (command.getActionCase()) {
          case SET_PLACEMENT -> setPlacement(current, command.getSetPlacement());
          case RECORD_PROMOTION -> recordPromotion(current, command.getRecordPromotion());
          case SET_ADDRESS -> setAddress(current, command.getSetAddress());
          case ADD_GROUPS -> addGroups(current, command.getAddGroups());
          case SET_SHARD_COUNT ->
              current.toBuilder()
                  .setShardCount(Math.max(current.getShardCount(), command.getSetShardCount()))
                  .build();
          case FINALIZE_VERSION ->
              current.toBuilder()
                  .setClusterVersion(
                      Math.max(current.getClusterVersion(), command.getFinalizeVersion()))
                  .build();
          case REQUEST_SHARD_COUNT ->
              current.toBuilder()
                  .setRequestedShardCount(
                      Math.max(current.getRequestedShardCount(), command.getRequestShardCount()))
                  .build();
          case RECORD_START -> recordStart(current, command.getRecordStart());
          case CHANGE_NODES -> changeNodes(current, command.getChangeNodes());
          case ACTION_NOT_SET -> current;
        };
    ShardMapChanges next = Timelines.advanceEpoch(changed, command.getTimelineId());
    if (catalog.getClusterVersion().keepsFirstTimelineId()) {
      next = Timelines.keepOriginId(current, next);
    }
    var result = new Catalog(catalog.state().toBuilder().setShardMap(next).build());
    return command.hasRecordPromotion() && !changed.equals(current)
        ? RecoveryTransitions.requireRecovery(result, 1)
        : result;
  }

  /** Replays a command of a release without timelines. */
  static Catalog applyLegacyCommand(Catalog catalog, CatalogCommand command) {
    ShardMapCommand.Builder converted =
        command.hasSetPlacement()
            ? ShardMapCommand.newBuilder().setSetPlacement(command.getSetPlacement())
            : ShardMapCommand.newBuilder().setSetAddress(command.getSetAddress());
    return applyCommand(catalog, converted.build());
  }

  /** Compare-and-set: the placement's generation must be the stored one's plus 1. */
  private static ShardMapChanges setPlacement(ShardMapChanges changes, GroupPlacement placement) {
    int expectedGeneration = getStoredGeneration(changes, placement.getGroup()) + 1;
    if (getGeneration(placement) != expectedGeneration) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "expected generation %d for group %d, but got %d"
              .formatted(expectedGeneration, placement.getGroup(), getGeneration(placement)));
    }
    return putPlacement(changes, placement);
  }

  private static ShardMapChanges recordPromotion(
      ShardMapChanges changes, GroupPlacement placement) {
    return getGeneration(placement) > getStoredGeneration(changes, placement.getGroup())
        ? putPlacement(changes, placement)
        : changes;
  }

  private static ShardMapChanges putPlacement(ShardMapChanges changes, GroupPlacement placement) {
    return changes.toBuilder()
        .clearPlacements()
        .addAllPlacements(
            mergeByKey(changes.getPlacementsList(), List.of(placement), GroupPlacement::getGroup))
        .build();
  }

  private static int getStoredGeneration(ShardMapChanges changes, int group) {
    return changes.getPlacementsList().stream()
        .filter(stored -> stored.getGroup() == group)
        .mapToInt(ShardMapTransitions::getGeneration)
        .max()
        .orElse(0);
  }

  private static ShardMapChanges setAddress(ShardMapChanges changes, AddressChange address) {
    List<AddressChange> otherAddresses =
        changes.getAddressesList().stream()
            .filter(stored -> stored.getNodeId() != address.getNodeId())
            .toList();
    return changes.toBuilder()
        .clearAddresses()
        .addAllAddresses(otherAddresses)
        .addAddresses(address)
        .build();
  }

  /** The rejection is retryable, so that the request is validated against the new nodes. */
  public static ShardMapChanges changeNodes(ShardMapChanges changes, NodesChange change) {
    if (change.getExpectedVersion() != changes.getNodesVersion()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "expected nodes_version %d, but another request has changed it to %d"
              .formatted(change.getExpectedVersion(), changes.getNodesVersion()));
    }
    Map<Integer, Long> maintenance = new TreeMap<>(changes.getMaintenanceEndMillisMap());
    maintenance.putAll(change.getMaintenanceEndMillisMap());
    maintenance.values().removeIf(endMillis -> endMillis == 0);
    return changes.toBuilder()
        .setNodesVersion(changes.getNodesVersion() + 1)
        .clearNodes()
        .addAllNodes(
            mergeByKey(changes.getNodesList(), change.getNodesList(), NodeRecord::getNodeId))
        .clearTargets()
        .addAllTargets(
            mergeByKey(changes.getTargetsList(), change.getTargetsList(), GroupTarget::getGroup))
        .clearMaintenanceEndMillis()
        .putAllMaintenanceEndMillis(maintenance)
        .build();
  }

  private static <T> Collection<T> mergeByKey(
      List<T> stored, List<T> replacements, Function<T, Integer> keyFunction) {
    Map<Integer, T> valuesByKey = new TreeMap<>();
    Stream.concat(stored.stream(), replacements.stream())
        .forEach(value -> valuesByKey.put(keyFunction.apply(value), value));
    return valuesByKey.values();
  }

  private static ShardMapChanges addGroups(ShardMapChanges changes, NewGroups addition) {
    return changeNodes(changes, addition.getTargets()).toBuilder()
        .addAllAddedGroups(addition.getGroupsList())
        .build();
  }

  /** A delayed command of an earlier start does not lower the number. */
  private static ShardMapChanges recordStart(ShardMapChanges changes, NodeStart start) {
    ShardMapChanges.Builder result = changes.toBuilder();
    int nodeId = start.getNodeId();
    while (result.getStartNumbersCount() <= nodeId) {
      result.addStartNumbers(0);
    }
    return result
        .setStartNumbers(nodeId, Math.max(result.getStartNumbers(nodeId), start.getStartNumber()))
        .build();
  }

  private static int getGeneration(GroupPlacement placement) {
    return placement.getReplicasList().stream()
        .mapToInt(ReplicaPlacement::getGeneration)
        .reduce(placement.getGeneration(), Math::max);
  }
}
