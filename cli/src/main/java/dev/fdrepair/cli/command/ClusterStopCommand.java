package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.result.ClusterView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stops a local cluster. */
@Command(name = "stop", description = "Stop a local cluster. Its data stays.")
final class ClusterStopCommand implements Callable<Integer> {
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
