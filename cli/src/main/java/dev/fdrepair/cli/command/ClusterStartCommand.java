package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.cli.cluster.NodeOptionsFile;
import dev.fdrepair.cli.result.ClusterView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates or restarts a local cluster. */
@Command(
    name = "start",
    description = {
      "Create or restart a local cluster, with one process per node.",
      "Starts only the nodes that are down, and returns when the cluster is ready."
    })
final class ClusterStartCommand implements Callable<Integer> {
  static final int DEFAULT_NODE_COUNT = 3;

  @Mixin ClusterOption cluster;
  @Mixin Terminal terminal;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The node count of a new cluster. Default: 3.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first port of a new cluster, which uses three per node. Default: free ports.")
  @Nullable Integer basePort;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Quantities.SizeConverter.class,
      description =
          "Each node's maximum heap, such as 4g. Default: the size last given, or else 45%% of the machine's memory, divided among the nodes.")
  @Nullable Long heapBytes;

  @Override
  public Integer call() {
    ClusterDirectory directory = cluster.getDirectory();
    LocalCluster localCluster =
        directory.exists() ? openCluster(directory) : createCluster(directory);
    var optionsFile = new NodeOptionsFile(directory);
    NodeOptions options =
        heapBytes == null
            ? optionsFile.readOptions()
            : NodeOptions.DETACHED.withHeapBytes(heapBytes);
    var view = new ClusterView(directory, localCluster.start(options, terminal::printProgress));
    if (heapBytes != null) {
      optionsFile.writeHeapBytes(heapBytes);
    }
    terminal.printResult(view.toJson(), view.toText());
    return ExitCodes.SUCCESS;
  }

  private LocalCluster createCluster(ClusterDirectory directory) {
    try {
      return LocalCluster.create(
          directory.path(),
          Objects.requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
          basePort == null ? OptionalInt.empty() : OptionalInt.of(basePort));
    } catch (FdRepairException failure) {
      if (!directory.exists()) {
        throw failure;
      }
      // A concurrent command has created the cluster.
      return openCluster(directory);
    }
  }

  private LocalCluster openCluster(ClusterDirectory directory) {
    ClusterConfig config = directory.readConfig();
    int currentCount = config.listNodes().size();
    if (nodeCount != null && nodeCount != currentCount && nodeCount != config.foundingNodeCount()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "--nodes is %d, but the cluster was created with %d; use `cluster add-node` or `cluster remove-node`"
              .formatted(nodeCount, config.foundingNodeCount()));
    }
    checkUnchanged("--base-port", basePort, config.getNode(0).address().port());
    return LocalCluster.open(directory.path());
  }

  private static void checkUnchanged(String option, @Nullable Integer value, int existingValue) {
    if (value != null && value != existingValue) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "%s is %d, but the cluster was created with %d".formatted(option, value, existingValue));
    }
  }
}
