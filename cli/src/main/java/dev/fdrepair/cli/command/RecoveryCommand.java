package dev.fdrepair.cli.command;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.result.PartialTransactionView;
import dev.fdrepair.cli.result.RecoveryView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.recovery.GroupRecovery;
import dev.fdrepair.client.recovery.PartialTransactionFinder;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that lets the cluster continue without nodes that will never return. */
abstract class RecoveryCommand extends ClientCommand {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);

  @Option(
      names = "--accept-data-loss",
      description = "Continue from the best survivor of each shard whose last writes may be lost.")
  boolean acceptsDataLoss;

  abstract RecoveryPlan createPlan(RecoveryClient recovery);

  @Override
  final int runCommand(FdRepairClient client) {
    RecoveryClient recovery = client.getRecoveryClient();
    RecoveryPlan plan = createPlan(recovery);
    PartialTransactionFinder transactions = recovery.readTransactions(plan);
    boolean isExecuted = !plan.isControllerLost() && (acceptsDataLoss || !plan.mayLoseData());
    List<Integer> leaderlessGroups =
        isExecuted
            ? recovery.executePlan(plan, ELECTION_TIMEOUT)
            : Lists.transform(plan.groups(), GroupRecovery::group);
    List<String> unrecoveredTables =
        leaderlessGroups.isEmpty() ? recovery.listUnrecoveredTables() : List.of();
    List<String> adoptedTables =
        leaderlessGroups.isEmpty() ? recovery.listAdoptedTables() : List.of();
    Map<Long, String> namesByTableId = new HashMap<>();
    if (leaderlessGroups.isEmpty()) {
      client
          .getAdminClient()
          .listTables()
          .forEach(table -> namesByTableId.put(table.getTableId(), table.getName()));
    }
    var view =
        new RecoveryView(
            plan,
            isExecuted,
            leaderlessGroups,
            unrecoveredTables,
            adoptedTables,
            new PartialTransactionView(transactions.listTransactions(), namesByTableId));
    terminal.printResult(view.toJson(), view.toText());
    if (!isExecuted) {
      return ExitCodes.BAD_INPUT;
    }
    return leaderlessGroups.isEmpty() && unrecoveredTables.isEmpty()
        ? ExitCodes.SUCCESS
        : ExitCodes.ABORTED_OR_UNAVAILABLE;
  }

  @Command(
      name = "declare-lost",
      description = {
        "Assert that the disks of nodes are gone, so that no shard waits for them.",
        "Works without the controller."
      })
  static final class DeclareLost extends RecoveryCommand {
    @Parameters(paramLabel = "K", arity = "1..*", description = "The ids of the lost nodes.")
    Set<Integer> nodeIds;

    @Override
    RecoveryPlan createPlan(RecoveryClient recovery) {
      return recovery.planForLostNodes(nodeIds);
    }
  }

  @Command(
      name = "recover",
      description = {
        "Continue after shards have lost most of their replicas.",
        "Every node that does not answer counts as lost."
      })
  static final class Recover extends RecoveryCommand {
    @Override
    RecoveryPlan createPlan(RecoveryClient recovery) {
      return recovery.planForSilentNodes();
    }
  }
}
