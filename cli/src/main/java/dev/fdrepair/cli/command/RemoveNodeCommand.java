package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Removes nodes while the cluster serves requests. */
@Command(
    name = "remove-node",
    description = {
      "Move all replicas off nodes and remove those, online. A node may be down.",
      "Waits until the nodes are removed. Each then exits, and its id is never used again."
    })
final class RemoveNodeCommand extends ClientCommand {
  @Parameters(paramLabel = "K", arity = "1..*", description = "The ids of the nodes.")
  List<Integer> nodeIds = new ArrayList<>();

  @Option(names = "--no-wait", description = "Return once the removal has begun.")
  boolean skipsWait;

  @Override
  int runCommand(FdRepairClient client) {
    ClusterConfig config = cluster.getDirectory().readConfig();
    for (int nodeId : nodeIds) {
      if (nodeId >= 0
          && nodeId < config.getNodeCount()
          && config.getNode(nodeId).state() == NodeState.REMOVED) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "node %d has already been removed".formatted(nodeId));
      }
    }
    LocalCluster localCluster = LocalCluster.open(cluster.getDirectory().path());
    // An unwritable directory must fail the command before the cluster changes.
    localCluster.updateDirectory(client);
    var _ =
        client
            .getEnvironment()
            .scheduler()
            .await(new MembershipClient(client.getControllerClient()).removeNodes(nodeIds));
    localCluster.updateDirectory(client);
    if (skipsWait) {
      terminal.printResult(
          new RemovalJson(nodeIds, false),
          "Nodes %s are leaving. Repeat the command without --no-wait to wait for them."
              .formatted(nodeIds));
      return ExitCodes.SUCCESS;
    }
    new RebalanceWatcher(client, terminal).awaitProgress(this::isDone);
    localCluster.updateDirectory(client);
    nodeIds.forEach(localCluster::awaitExit);
    terminal.printResult(
        new RemovalJson(nodeIds, true),
        "Removed nodes %s. Their data directories can be deleted.".formatted(nodeIds));
    return ExitCodes.SUCCESS;
  }

  /**
   * The cluster is not balanced before another request's new nodes have started, so those are not
   * awaited.
   */
  private boolean isDone(RebalanceProgress progress) {
    return Collections.disjoint(progress.getLeavingNodeIdsList(), nodeIds)
        && (progress.getUnsettledGroupCount() == 0 || progress.getJoiningNodeIdsCount() > 0);
  }

  record RemovalJson(List<Integer> nodes, boolean removed) {}
}
