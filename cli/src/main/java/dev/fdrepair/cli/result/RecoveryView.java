package dev.fdrepair.cli.result;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.GroupRecovery;
import dev.fdrepair.client.recovery.RecoveryPlan;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The result of {@code cluster declare-lost} or {@code cluster recover}.
 *
 * @param leaderlessGroups those that have no leader at the end of the command
 */
public record RecoveryView(
    RecoveryPlan plan,
    boolean isExecuted,
    List<Integer> leaderlessGroups,
    List<String> unrecoveredTables,
    List<String> adoptedTables,
    PartialTransactionView transactions) {
  public record ReplicaJson(int node, int term, long position) {}

  /** {@code shard} is -1 for the controller. */
  public record GroupJson(
      int shard,
      String action,
      List<Integer> lostNodes,
      List<Integer> silentNodes,
      List<ReplicaJson> survivors) {}

  public record RecoveryJson(
      Set<Integer> lostNodes,
      List<GroupJson> shards,
      List<Integer> shardsAtRisk,
      boolean executed,
      List<Integer> leaderlessShards,
      List<String> unrecoveredTables,
      List<String> adoptedTables,
      List<PartialTransactionView.TransactionJson> partialTransactions,
      boolean partialTransactionsComplete) {}

  public RecoveryJson toJson() {
    return new RecoveryJson(
        plan.lostNodes(),
        Lists.transform(
            plan.groups(),
            group ->
                new GroupJson(
                    group.group(),
                    Ascii.toLowerCase(group.action().name()),
                    group.lostVoters(),
                    group.silentVoters(),
                    listSurvivors(group))),
        plan.listGroupsAtRisk(),
        isExecuted,
        leaderlessGroups,
        unrecoveredTables,
        adoptedTables,
        transactions.toJson(),
        transactions.partial().isComplete());
  }

  public String toText() {
    var table = new TextTable("SHARD", "LOST NODES", "SURVIVING LOGS", "OUTCOME");
    // The other shards only wait for the controller.
    List<GroupRecovery> affectedGroups =
        plan.groups().stream()
            .filter(group ->
                group.action() != GroupRecovery.Action.RESUME || !group.lostVoters().isEmpty())
            .toList();
    for (GroupRecovery group : affectedGroups) {
      table.addRow(
          formatGroup(group.group()),
          Joiner.on(", ").join(group.lostVoters()),
          listSurvivors(group).stream()
              .map(log -> "node %d at %d (term %d)".formatted(log.node, log.position, log.term))
              .collect(Collectors.joining(", ")),
          describeOutcome(group));
    }
    return (affectedGroups.isEmpty() ? "" : table + "\n")
        + describeResult()
        + transactions.toText();
  }

  private String describeResult() {
    if (plan.isControllerLost()) {
      return "Nothing was changed, because no replica of the controller has survived. Start one of its nodes with its disk, or restore a backup into a new cluster.";
    }
    if (!isExecuted) {
      return "Nothing was changed, because the shards at risk may have acknowledged writes that only their lost nodes had."
          + " Start one of those nodes with its disk, restore a backup, or pass --accept-data-loss.";
    }
    String text =
        leaderlessGroups.isEmpty()
            ? "The controller and all shards have a leader."
            : "Still without a leader: "
                + String.join(", ", Lists.transform(leaderlessGroups, RecoveryView::formatGroup))
                + ".";
    if (!unrecoveredTables.isEmpty()) {
      text +=
          " The shards of the tables %s have no common version, or have yet to repeat a purge. If repeating the command does not help, drop and restore them."
              .formatted(unrecoveredTables);
    }
    if (!adoptedTables.isEmpty()) {
      text +=
          " The controller had missed the creation of the tables %s, which have their rows, but no rules, indexes, passes or load history."
              .formatted(adoptedTables);
    }
    if (plan.mayLoseData()) {
      text +=
          " Repeat the last writes and loads, which may be lost. Of a transaction or a load that had rows on a shard at risk, the other shards keep their part, so repeat it as a whole.";
    }
    if (plan.listGroupsAtRisk().contains(ShardMap.CONTROLLER_GROUP)) {
      text +=
          " The controller may have lost the last changes of tables, rules, indexes and schedules, and the last purges, whose rows may be back if no shard is intact. Check those, and repeat them.";
    }
    return plan.lostNodes().isEmpty()
        ? text
        : text + " Replace or remove the nodes %s.".formatted(plan.lostNodes());
  }

  private static String describeOutcome(GroupRecovery group) {
    return switch (group.action()) {
      case RESUME -> "no loss";
      case PROMOTE -> "no loss; continues from node " + group.survivor();
      case PROMOTE_WITH_LOSS -> "AT RISK; continues from node " + group.survivor();
      case RECREATE -> "AT RISK; all rows lost, continues empty";
      case RESTORE -> "LOST; restore a backup into a new cluster";
      case WAIT ->
          "waits for the nodes %s; start them, or declare them lost too"
              .formatted(group.silentVoters());
    };
  }

  private static List<ReplicaJson> listSurvivors(GroupRecovery group) {
    return group.logsByNode().entrySet().stream()
        .map(entry ->
            new ReplicaJson(
                entry.getKey(),
                entry.getValue().getLogEnd().getTerm(),
                entry.getValue().getLogEnd().getPosition()))
        .filter(log -> log.position > 0)
        .toList();
  }

  private static String formatGroup(int group) {
    return group == ShardMap.CONTROLLER_GROUP ? "controller" : Integer.toString(group);
  }
}
