package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptionsFile;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebuildProgress;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Rebuilds a lost node while the cluster serves requests. */
@Command(
    name = "replace-node",
    description = {
      "Rebuild a lost node from the other replicas, online.",
      "In a local cluster, this also starts the node and waits until it has caught up."
    })
final class ReplaceNodeCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Parameters(paramLabel = "K", description = "The id of the lost node.")
  int nodeId;

  @Option(
      names = "--address",
      paramLabel = "H:P",
      description = "The new node's address. Default: the old one.")
  @Nullable String addressText;

  @Override
  int runCommand(FdRepairClient client) {
    ClusterDirectory directory = cluster.getDirectory();

    Optional<NodeAddress> newAddress = Optional.ofNullable(addressText).map(NodeAddress::parse);
    if (LocalCluster.open(directory.path()).getNode(nodeId).isRunning()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "node " + nodeId + " is running; stop its process before you replace it");
    }
    Scheduler scheduler = client.getEnvironment().scheduler();
    ControllerClient controller = client.getControllerClient();
    NodeAddress address =
        newAddress.orElse(
            scheduler.await(controller.readShardMap()).toConfig().getNode(nodeId).address());
    var membership = new MembershipClient(controller);
    scheduler.await(membership.replaceNode(nodeId, address));
    directory.writeConfig(
        scheduler.await(controller.readShardMap()).toConfig().withAddress(nodeId, address));

    LocalCluster localCluster = LocalCluster.open(directory.path());
    boolean isLocal = localCluster.getNode(nodeId).wasEverStarted() && !address.requiresTls();
    if (isLocal) {
      localCluster.startNode(nodeId, new NodeOptionsFile(directory).readOptions());
      awaitRebuild(scheduler, membership, localCluster.getNode(nodeId));
    }
    terminal.printResult(
        new ReplacementJson(nodeId, address.toString(), isLocal),
        isLocal ? "Node " + nodeId + " has been rebuilt." : formatInstructions(directory, address));
    return ExitCodes.SUCCESS;
  }

  private void awaitRebuild(Scheduler scheduler, MembershipClient membership, LocalNode node) {
    while (true) {
      node.checkRunning();
      RebuildProgress progress = scheduler.await(membership.getRebuildProgress(nodeId));
      if (progress.getIsComplete()) {
        return;
      }
      terminal.printProgress(
          "%d of %d replicas have caught up"
              .formatted(progress.getActiveReplicaCount(), progress.getReplicaCount()));
      scheduler.sleep(POLL_INTERVAL);
    }
  }

  private String formatInstructions(ClusterDirectory directory, NodeAddress address) {
    return """
    Node %d now has the address %s. Copy %s to that machine, and run there:
      fdrepair node --cluster DIR --id %d --data-dir DATA_DIR
    """
        .formatted(nodeId, address, directory.path(), nodeId);
  }

  record ReplacementJson(int id, String address, boolean rebuilt) {}
}
