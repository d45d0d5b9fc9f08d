package dev.fdrepair.client.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.proto.LogEnd;
import dev.fdrepair.client.recovery.proto.NodeList;
import dev.fdrepair.client.recovery.proto.Promotion;
import dev.fdrepair.client.recovery.proto.ReplicaLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * What one Raft group without a leader needs, if some nodes never return.
 *
 * @param lostVoters the voters that are declared lost, or that have an empty or old disk
 * @param silentVoters the other voters that have not answered
 * @param logsByNode the logs of the replicas that have answered
 * @param survivor the node with the greatest of those logs, or else one for an empty replica
 * @param promotionCount the number of the group's earlier promotions
 */
public record GroupRecovery(
    int group,
    Action action,
    List<Integer> lostVoters,
    List<Integer> silentVoters,
    SortedMap<Integer, ReplicaLog> logsByNode,
    int survivor,
    int promotionCount) {
  private static final Comparator<LogEnd> LOG_ORDER =
      Comparator.comparingInt(LogEnd::getTerm).thenComparingLong(LogEnd::getPosition);

  public enum Action {
    /** The other voters have every acknowledged write, and elect a leader. */
    RESUME,
    /** The survivor has every acknowledged write, but no majority, so it becomes the only voter. */
    PROMOTE,
    /** Like {@link #PROMOTE}, but the last writes may have been only on the lost voters. */
    PROMOTE_WITH_LOSS,
    /** No replica of the shard has survived, so it starts empty. */
    RECREATE,
    /** No replica of the controller has survived, so only a backup helps. */
    RESTORE,
    /** A silent voter must run again or be declared lost. */
    WAIT
  }

  /**
   * Plans for {@code group}, of which no replica in {@code logsByNode} has a leader.
   *
   * @param answeringNodes includes the nodes whose replica is missing or unreadable
   */
  static GroupRecovery planRecovery(
      int group,
      int promotionCount,
      ShardMap shardMap,
      SortedMap<Integer, ReplicaLog> logsByNode,
      Set<Integer> answeringNodes,
      Set<Integer> lostNodes) {
    Optional<Map.Entry<Integer, ReplicaLog>> best =
        logsByNode.entrySet().stream()
            .filter(entry -> entry.getValue().getLogEnd().getPosition() > 0)
            .max(Comparator.comparing(entry -> entry.getValue().getLogEnd(), LOG_ORDER));
    ReplicaLog bestLog = best.map(Map.Entry::getValue).orElse(ReplicaLog.getDefaultInstance());
    // An empty log names the initial voters, which the group may have left.
    List<List<Integer>> voterLists =
        best.isEmpty()
            ? List.of(shardMap.getReplicas(group))
            : Lists.transform(bestLog.getVoterListsList(), NodeList::getNodeIdsList);
    List<Integer> voters = voterLists.stream().flatMap(List::stream).distinct().sorted().toList();
    List<Integer> silentVoters =
        voters.stream()
            .filter(node -> !answeringNodes.contains(node) && !lostNodes.contains(node))
            .toList();
    List<Integer> lostVoters =
        voters.stream()
            .filter(node -> !silentVoters.contains(node))
            .filter(node ->
                !logsByNode.containsKey(node)
                    || requireNonNull(logsByNode.get(node)).getStartNumber()
                        < shardMap.getStartNumber(node))
            .toList();
    boolean hasAllCommits =
        voterLists.stream().noneMatch(list -> isMajority(lostVoters, list))
            && logsByNode.values().stream()
                .allMatch(
                    log -> LOG_ORDER.compare(bestLog.getLogEnd(), log.getRequiredLogEnd()) >= 0);
    Action action;
    if (!silentVoters.isEmpty()) {
      action = Action.WAIT;
    } else if (best.isEmpty() && !(hasAllCommits && isMajority(logsByNode.keySet(), voters))) {
      action = group == ShardMap.CONTROLLER_GROUP ? Action.RESTORE : Action.RECREATE;
    } else if (!hasAllCommits) {
      action = Action.PROMOTE_WITH_LOSS;
    } else {
      action =
          isMajority(logsByNode.keySet(), voterLists.getLast()) ? Action.RESUME : Action.PROMOTE;
    }
    return new GroupRecovery(
        group,
        action,
        lostVoters,
        silentVoters,
        logsByNode,
        best.map(Map.Entry::getKey)
            .orElseGet(
                () -> Iterables.get(answeringNodes, Math.floorMod(group, answeringNodes.size()))),
        promotionCount);
  }

  public boolean promotesSurvivor() {
    return action == Action.PROMOTE || mayLoseData();
  }

  public boolean mayLoseData() {
    return action == Action.PROMOTE_WITH_LOSS || action == Action.RECREATE;
  }

  Promotion createPromotion() {
    return Promotion.newBuilder()
        .setGroup(group)
        .setPromotionCount(promotionCount + 1)
        .setTerm(1 + logsByNode.values().stream().mapToInt(ReplicaLog::getTerm).max().orElse(0))
        .setKeepsLog(action != Action.RECREATE)
        .build();
  }

  private static boolean isMajority(Collection<Integer> nodes, List<Integer> voters) {
    return 2 * voters.stream().filter(nodes::contains).count() > voters.size();
  }
}
