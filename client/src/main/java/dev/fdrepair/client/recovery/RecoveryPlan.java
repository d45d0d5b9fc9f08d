package dev.fdrepair.client.recovery;

import java.util.ArrayList;
import dev.fdrepair.client.recovery.proto.DeclareLostRequest;
import java.util.HashMap;
import dev.fdrepair.client.recovery.proto.InvalidateDisksRequest;
import java.util.List;
import java.util.Map;
import dev.fdrepair.client.recovery.proto.NodeLogs;
import dev.fdrepair.client.recovery.proto.ReplicaLog;
import java.util.Set;
import dev.fdrepair.client.controller.ShardMap;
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
    Map<Integer, SortedMap<Integer, ReplicaLog>> logsByGroup = new HashMap<>();
    logsByNode.forEach((node, logs) ->
        logs.getReplicasList()
            .forEach(log ->
                logsByGroup.computeIfAbsent(log.getGroup(), _ -> new TreeMap<>()).put(node, log)));
    List<GroupRecovery> groups = new ArrayList<>();
    for (int group : shardMap.streamGroups().toArray()) {
      SortedMap<Integer, ReplicaLog> logs = logsByGroup.getOrDefault(group, new TreeMap<>());
      if (logs.values().stream().noneMatch(ReplicaLog::getHasLeader)) {
        groups.add(GroupRecovery.planRecovery(group, shardMap, logs, logsByNode.keySet(), lostNodes));
      }
    }
    return new RecoveryPlan(
        shardMap, new TreeSet<>(lostNodes), new TreeSet<>(logsByNode.keySet()), groups);
  }

  /** Returns the groups that need {@code action}. The controller's is {@code -1}. */
  public List<Integer> listGroups(GroupRecovery.Action action) {
    return groups.stream().filter(group -> group.action() == action).map(GroupRecovery::group).toList();
  }

  public boolean mayLoseData() {
    return !listGroups(GroupRecovery.Action.PROMOTE_WITH_LOSS).isEmpty();
  }

  DeclareLostRequest createRequest(int nodeId) {
    DeclareLostRequest.Builder request = DeclareLostRequest.newBuilder().addAllLostNodes(lostNodes);
    groups.stream()
        .filter(group -> group.promotesSurvivor() && group.survivor().orElseThrow() == nodeId)
        .forEach(group -> request.putPromotionTerms(group.group(), group.getPromotionTerm()));
    return request.build();
  }

  /** A lost voter's log can continue differently from that of a promoted survivor. */
  InvalidateDisksRequest createInvalidation() {
    InvalidateDisksRequest.Builder request = InvalidateDisksRequest.newBuilder();
    groups.stream()
        .filter(group -> group.action() == GroupRecovery.Action.PROMOTE_WITH_LOSS)
        .flatMap(group -> group.lostVoters().stream())
        .filter(lostNodes::contains)
        // The disk may have the number of a start that the controller has not recorded.
        .forEach(node -> request.putStartNumbers(node, shardMap.getStartNumber(node) + 2));
    return request.build();
  }
}
