package dev.fdrepair.client.recovery;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.proto.DeclareLostRequest;
import dev.fdrepair.client.recovery.proto.NodeLogs;
import dev.fdrepair.client.recovery.proto.ReplicaLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a cluster needs to continue without {@code lostNodes}.
 *
 * @param shardMap the newest map of the answering nodes
 * @param groups those without a leader, in ascending order
 */
public record RecoveryPlan(
    ShardMap shardMap,
    SortedSet<Integer> lostNodes,
    SortedSet<Integer> answeringNodes,
    List<GroupRecovery> groups) {

  static RecoveryPlan createPlan(
      ShardMap shardMap, SortedMap<Integer, NodeLogs> logsByNode, Set<Integer> lostNodes) {
    Map<Integer, Integer> promotionCounts = new HashMap<>();
    logsByNode
        .values()
        .forEach(logs ->
            logs.getPromotionCountsMap()
                .forEach((group, count) -> promotionCounts.merge(group, count, Math::max)));
    Map<Integer, SortedMap<Integer, ReplicaLog>> logsByGroup = new HashMap<>();
    logsByNode.forEach((node, logs) ->
        logs.getReplicasList().stream()
            .filter(
                log -> log.getPromotionCount() >= promotionCounts.getOrDefault(log.getGroup(), 0))
            .forEach(log ->
                logsByGroup.computeIfAbsent(log.getGroup(), _ -> new TreeMap<>()).put(node, log)));
    List<GroupRecovery> groups = new ArrayList<>();
    for (int group : shardMap.streamGroups().toArray()) {
      SortedMap<Integer, ReplicaLog> logs = logsByGroup.getOrDefault(group, new TreeMap<>());
      if (logs.values().stream().noneMatch(ReplicaLog::getHasLeader)) {
        groups.add(
            GroupRecovery.planRecovery(
                group,
                promotionCounts.getOrDefault(group, 0),
                shardMap,
                logs,
                logsByNode.keySet(),
                lostNodes));
      }
    }
    return new RecoveryPlan(
        shardMap, new TreeSet<>(lostNodes), new TreeSet<>(logsByNode.keySet()), groups);
  }

  /** Returns the groups that need {@code action}. The controller's is {@code -1}. */
  public List<Integer> listGroups(GroupRecovery.Action action) {
    return groups.stream()
        .filter(group -> group.action() == action)
        .map(GroupRecovery::group)
        .toList();
  }

  public boolean mayLoseData() {
    return !listGroupsAtRisk().isEmpty();
  }

  /** Returns the groups that may lose acknowledged writes. */
  public List<Integer> listGroupsAtRisk() {
    return groups.stream().filter(GroupRecovery::mayLoseData).map(GroupRecovery::group).toList();
  }

  /** Whether only the restore of a backup helps. */
  public boolean isControllerLost() {
    return !listGroups(GroupRecovery.Action.RESTORE).isEmpty();
  }

  DeclareLostRequest createRequest(int nodeId) {
    DeclareLostRequest.Builder request =
        DeclareLostRequest.newBuilder()
            .addAllLostNodes(lostNodes)
            .setShardMap(shardMap.getChanges());
    groups.stream()
        .filter(group -> group.promotesSurvivor() && group.survivor() == nodeId)
        .forEach(group -> request.addPromotions(group.createPromotion()));
    return request.build();
  }
}
