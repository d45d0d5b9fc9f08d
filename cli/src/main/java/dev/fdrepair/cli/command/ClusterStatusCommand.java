package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.Clients;
import dev.fdrepair.cli.result.ClusterView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows each node's state. */
@Command(
    name = "status",
    description = {"Show each node's state.", "Exits with 3 if no node answers."})
final class ClusterStatusCommand implements Callable<Integer> {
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
