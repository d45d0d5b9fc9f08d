package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptionsFile;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.rpc.ClusterDirectory;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Restarts a local cluster without an outage. */
@Command(
    name = "restart",
    description =
        "Restart a local cluster's nodes one at a time, with the release of this command.")
final class ClusterRestartCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;
  @Mixin Terminal terminal;

  @Override
  public Integer call() {
    ClusterDirectory directory = cluster.getDirectory();
    LocalCluster localCluster = LocalCluster.open(directory.path());
    if (!localCluster.isManaged()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "`cluster start` did not start these nodes; restart each `node` process on its machine");
    }
    localCluster.restartInTurn(
        new NodeOptionsFile(directory).readOptions(), terminal::printProgress);
    terminal.printResult(
        new RestartJson(Release.getName()),
        "All nodes have restarted, and run release " + Release.getName() + ".");
    return ExitCodes.SUCCESS;
  }

  record RestartJson(String release) {}
}
