package dev.fdrepair.cli.command;

import dev.fdrepair.cli.ExitCodes;
import dev.fdrepair.cli.cluster.Clients;
import dev.fdrepair.cli.cluster.HostsFile;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.result.ClusterView;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates, starts, stops and inspects clusters. */
@Command(
    name = "cluster",
    description = "Start, stop, inspect or configure a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterStartCommand.class,
      ClusterCommand.StatusCommand.class,
      ClusterCommand.StopCommand.class,
      ClusterCommand.InitCommand.class,
      ReplaceNodeCommand.class
    })
final class ClusterCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  @Command(
      name = "status",
      description = {"Show each node's state.", "Exits with 3 if no node answers."})
  static final class StatusCommand implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin Terminal terminal;

    @Override
    public Integer call() {
      ClusterView view =
          cluster.isStopped() ? ClusterView.ofStoppedCluster(cluster.getDirectory()) : fetchView();
      terminal.printResult(view.toJson(), view.toText());
      return view.isDown() ? ExitCodes.ABORTED_OR_UNAVAILABLE : ExitCodes.SUCCESS;
    }

    private ClusterView fetchView() {
      try (FdRepairClient client = Clients.connect(cluster.getDirectory())) {
        return new ClusterView(cluster.getDirectory(), client.getAdminClient().getClusterStatus());
      }
    }
  }

  @Command(name = "stop", description = "Stop a local cluster. Its data stays.")
  static final class StopCommand implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin Terminal terminal;

    @Override
    public Integer call() {
      ClusterDirectory directory = cluster.getDirectory();
      LocalCluster localCluster = LocalCluster.open(directory.path());
      if (localCluster.getNodes().stream().noneMatch(LocalNode::wasEverStarted)) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "`cluster start` did not start these nodes; stop each `node` process on its machine");
      }
      localCluster.stop();
      localCluster.checkStopped();
      terminal.printResult(
          ClusterView.ofStoppedCluster(directory).toJson(),
          "The cluster is stopped. Its data stays in " + directory.path() + ".");
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "init", description = "Create the directory of a cluster on separate machines.")
  static final class InitCommand implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin Terminal terminal;

    @Option(
        names = "--hosts-file",
        paramLabel = "FILE",
        required = true,
        description =
            "One `host:port [zone]` per node. A node also uses port + 1 (SQL) and port + 2 (HTTP).")
    Path hostsFile;

    @Override
    public Integer call() {
      ClusterDirectory directory =
          ClusterDirectory.create(cluster.getDirectory().path(), HostsFile.readNodes(hostsFile));
      terminal.printResult(
          ClusterView.ofStoppedCluster(directory).toJson(),
          "Created %s. Copy it to each machine, and run there:\n  fdrepair node --cluster DIR --id K --data-dir DATA_DIR"
              .formatted(directory.path()));
      return ExitCodes.SUCCESS;
    }
  }
}
