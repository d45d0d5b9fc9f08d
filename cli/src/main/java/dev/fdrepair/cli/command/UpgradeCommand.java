package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.HelpOption;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.Builds;
import dev.fdrepair.client.admin.proto.Build;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows and completes a rolling upgrade. */
@Command(
    name = "upgrade",
    description = "Show or finalize a rolling upgrade.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
  @Mixin HelpOption help;

  @Command(
      name = "status",
      description = "Show each node's release, and the version of the cluster's formats.")
  static final class Status extends ClientCommand {
    @Override
    int runCommand(FdRepairClient client) {
      printStatus(client, terminal);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "finalize",
      description = {
        "Let the nodes write the formats of their new release.",
        "Afterwards, no node or client can go back to the previous one."
      })
  static final class Finalize extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A node that is down by then gets the version when it starts. */
    @Override
    int runCommand(FdRepairClient client) {
      Scheduler scheduler = client.getEnvironment().scheduler();
      int version =
          scheduler.await(new MembershipClient(client.getControllerClient()).finalizeUpgrade());
      while (client.getAdminClient().getClusterStatus().getNodesList().stream()
          .anyMatch(node ->
              node.getState() == NodeStatus.State.UP && node.getActiveVersion() < version)) {
        terminal.printProgress("waiting for the nodes to record version " + version);
        scheduler.sleep(POLL_INTERVAL);
      }
      printStatus(client, terminal);
      return ExitCodes.SUCCESS;
    }
  }

  record UpgradeJson(int activeVersion, String state, List<NodeJson> nodes) {}

  record NodeJson(int id, @Nullable String release, @Nullable Integer latestVersion) {}

  private static void printStatus(FdRepairClient client, Terminal terminal) {
    int version =
        client
            .getEnvironment()
            .scheduler()
            .await(client.getControllerClient().readShardMap())
            .getClusterVersion()
            .getNumber();
    List<NodeStatus> nodes = client.getAdminClient().getClusterStatus().getNodesList();
    Set<Build> builds = Builds.groupNodes(nodes).keySet();
    boolean isCurrent =
        builds.size() == 1 && builds.iterator().next().getLatestVersion() == version;
    Optional<String> blocker = Builds.findFinalizeBlocker(nodes);
    String summary = "The cluster writes the formats of version %d. ".formatted(version);
    String state;
    if (isCurrent) {
      state = "current";
      summary += "There is nothing to finalize: %s.".formatted(Builds.describeNodes(nodes));
    } else if (blocker.isPresent()) {
      state = "in_progress";
      summary += "An upgrade is in progress: %s.".formatted(blocker.get());
    } else {
      state = "ready_to_finalize";
      summary +=
          "All %s, and can still go back. Upgrade the clients, and run `cluster upgrade finalize`."
              .formatted(Builds.describeNodes(nodes));
    }
    terminal.printResult(
        new UpgradeJson(version, state, nodes.stream().map(UpgradeCommand::describeNode).toList()),
        summary);
  }

  private static NodeJson describeNode(NodeStatus node) {
    return node.hasBuild()
        ? new NodeJson(
            node.getId(), node.getBuild().getRelease(), node.getBuild().getLatestVersion())
        : new NodeJson(node.getId(), null, null);
  }
}
