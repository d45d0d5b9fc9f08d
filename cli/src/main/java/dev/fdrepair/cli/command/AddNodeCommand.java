package dev.fdrepair.cli.command;

import com.google.common.base.Strings;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptionsFile;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Adds nodes while the cluster serves requests. */
@Command(
    name = "add-node",
    description = {
      "Add nodes, and move their share of the replicas to them, online.",
      "In a local cluster, this also starts the nodes and waits until the cluster is balanced."
    })
final class AddNodeCommand extends ClientCommand {
  @Option(
      names = "--address",
      paramLabel = "H:P",
      description = "A new node's address. Repeatable. Default in a local cluster: free ports.")
  List<String> addressTexts = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "Z",
      description = "The zone of the new nodes. Default without --address: the smallest zones.")
  @Nullable String zone;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of new nodes of a local cluster. Default: 1.")
  @Nullable Integer count;

  @Option(
      names = "--wait",
      description = "Also wait until the cluster is balanced if you start the nodes yourself.")
  boolean waitsForBalance;

  @Override
  int runCommand(FdRepairClient client) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    LocalCluster localCluster = LocalCluster.open(cluster.getDirectory().path());
    ClusterConfig config = scheduler.await(client.getControllerClient().readShardMap()).toConfig();
    List<NodeConfig> nodes =
        addressTexts.isEmpty() ? chooseLocalNodes(localCluster, config) : parseNodes();
    boolean isLocal =
        localCluster.isManaged() && nodes.stream().noneMatch(node -> node.address().requiresTls());
    if (isLocal) {
      nodes.stream()
          .filter(node ->
              config.listNodes().stream()
                  .noneMatch(nodeId -> config.getNode(nodeId).address().overlaps(node.address())))
          .forEach(node -> LocalCluster.checkPortsAreFree(node.address()));
    }
    // An unwritable directory must fail the command before the cluster changes.
    localCluster.updateDirectory(client);
    List<Integer> nodeIds =
        scheduler.await(new MembershipClient(client.getControllerClient()).addNodes(nodes));
    localCluster.updateDirectory(client);
    if (isLocal) {
      localCluster.startJoiningNodes(new NodeOptionsFile(cluster.getDirectory()).readOptions());
    } else if (waitsForBalance) {
      terminal.printNotice(formatInstructions(nodeIds, nodes));
    }
    boolean isBalanced = isLocal || waitsForBalance;
    if (isBalanced) {
      new RebalanceWatcher(client, terminal)
          .awaitProgress(progress -> {
            if (isLocal) {
              progress
                  .getJoiningNodeIdsList()
                  .forEach(nodeId -> checkRunning(localCluster, nodeId));
            }
            return progress.getIsComplete();
          });
    }
    List<NodeJson> added =
        IntStream.range(0, nodes.size())
            .mapToObj(index ->
                new NodeJson(
                    nodeIds.get(index),
                    nodes.get(index).address().toString(),
                    nodes.get(index).zone()))
            .toList();
    terminal.printResult(
        new AdditionJson(added, isBalanced),
        isBalanced
            ? "Added nodes %s. The cluster is balanced.".formatted(nodeIds)
            : formatInstructions(nodeIds, nodes));
    return ExitCodes.SUCCESS;
  }

  private List<NodeConfig> parseNodes() {
    if (count != null && count != addressTexts.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "--count is %d, but --address is given %d times".formatted(count, addressTexts.size()));
    }
    return addressTexts.stream()
        .map(text -> new NodeConfig(NodeAddress.parse(text), Strings.nullToEmpty(zone)))
        .toList();
  }

  private List<NodeConfig> chooseLocalNodes(LocalCluster localCluster, ClusterConfig config) {
    int nodeCount = Objects.requireNonNullElse(count, 1);
    int maxCount = ClusterConfig.MAX_NODE_COUNT - config.listNodes().size();
    if (!localCluster.isManaged()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --address for each new node, because `cluster start` did not start this cluster");
    }
    if (nodeCount < 1 || nodeCount > maxCount) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --count from 1 to %d, but got %d".formatted(maxCount, nodeCount));
    }
    List<String> zones =
        new ArrayList<>(
            config.listNodes().stream().map(nodeId -> config.getNode(nodeId).zone()).toList());
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeAddress address : LocalCluster.findFreeAddresses(config, nodeCount)) {
      String nodeZone =
          zone != null
              ? zone
              : Collections.min(
                  zones, Comparator.comparingInt(name -> Collections.frequency(zones, name)));
      zones.add(nodeZone);
      nodes.add(new NodeConfig(address, nodeZone));
    }
    return nodes;
  }

  /** The error is not retryable, so that it ends the wait. */
  private static void checkRunning(LocalCluster localCluster, int nodeId) {
    try {
      localCluster.getNode(nodeId).checkRunning();
    } catch (FdRepairException failure) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          failure.getMessage() + "; run `cluster start`, or `cluster remove-node " + nodeId + "`",
          failure);
    }
  }

  private String formatInstructions(List<Integer> nodeIds, List<NodeConfig> nodes) {
    return "Added nodes %s. Copy %s to every node and client, and run on the new machines:\n"
            .formatted(nodeIds, cluster.getDirectory().path())
        + IntStream.range(0, nodes.size())
            .mapToObj(index ->
                "  %s: fdrepair node --cluster DIR --id %d --data-dir DATA_DIR"
                    .formatted(nodes.get(index).address().host(), nodeIds.get(index)))
            .collect(Collectors.joining("\n"));
  }

  record AdditionJson(List<NodeJson> nodes, boolean balanced) {}

  record NodeJson(int id, String address, String zone) {}
}
