package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.HelpOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Creates, starts, stops and inspects clusters. */
@Command(
    name = "cluster",
    description = "Start, stop, inspect, resize, upgrade or configure a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterStopCommand.class,
      ClusterRestartCommand.class,
      UpgradeCommand.class,
      ClusterInitCommand.class,
      AddNodeCommand.class,
      RemoveNodeCommand.class,
      SplitCommand.class,
      RecoveryCommand.DeclareLost.class,
      RecoveryCommand.Recover.class,
      ReplaceNodeCommand.class,
      MaintenanceCommand.class
    })
final class ClusterCommand {
  @Mixin HelpOption help;
}
