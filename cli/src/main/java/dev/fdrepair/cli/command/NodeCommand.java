package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.NodeJvm;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.cli.export.NodeExportService;
import dev.fdrepair.cli.process.LogConfigurator;
import dev.fdrepair.cli.process.ProcessImage;
import dev.fdrepair.cli.remote.NodeDownloadService;
import dev.fdrepair.cli.report.ReviewPage;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.TimeSlices;
import dev.fdrepair.formats.nodes.NodeListings;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.NodeProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in this process. */
@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin ClusterOption cluster;
  @Mixin Terminal terminal;

  @Option(
      names = "--id",
      paramLabel = "K",
      required = true,
      description = "The node's index in the hosts file, from 0, or its id from add-node.")
  int nodeId;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the node's replicas.")
  Path dataDirectory;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Quantities.SizeConverter.class,
      description =
          "The maximum heap, such as 4g. Default: 45%% of the machine's memory, divided among its nodes.")
  @Nullable Long heapBytes;

  @Option(
      names = "--trust-disk",
      description =
          "Resume without hearing from the other replicas. This loses writes if the disk is an old copy.")
  boolean trustsDisk;

  @Option(names = "--exit-on-stdin-close", hidden = true)
  boolean exitsOnStdinClose;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config = directory.readConfig();
    NodeAddress address = config.getNode(nodeId).address();
    if (!NodeJvm.isCurrentProcess()) {
      restartInNodeJvm(config, address);
    }
    // Otherwise every user of the machine could read the cells without a password.
    Files.createDirectories(
        dataDirectory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try {
      throw startNode(directory).awaitReplacement();
    } catch (FdRepairException failure) {
      // LocalNode reports the log's last line, and the replicas log while they close.
      LogConfigurator.stopLogging();
      throw failure;
    }
  }

  private NodeProcess startNode(ClusterDirectory directory) {
    TimeSlices.shortenProcessSlices();
    NodeProcess node =
        NodeProcess.start(directory, nodeId, dataDirectory.toAbsolutePath(), trustsDisk);
    NodeExportService.registerHandlers(node.getDispatcher(), node.getClient());
    NodeDownloadService.registerHandlers(
        node.getDispatcher(), node.getClient().getEnvironment().scheduler());
    node.registerPage("/review", new ReviewPage(node.getClient()));
    NodeListings.registerHandlers(
        node.getDispatcher(), node.getClient().getEnvironment().scheduler());
    Runtime.getRuntime().addShutdownHook(new Thread(node::close));
    terminal.printResult(
        new NodeJson(nodeId, ProcessHandle.current().pid()), "Node " + nodeId + " has started.");
    if (exitsOnStdinClose) {
      Thread.ofPlatform().daemon().start(NodeCommand::haltAtEndOfInput);
    }
    return node;
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      // The parent has ended, and an orderly shutdown would race with the directory's deletion.
      Runtime.getRuntime().halt(ExitCodes.SUCCESS);
    }
  }

  private void restartInNodeJvm(ClusterConfig config, NodeAddress address) {
    int localNodeCount =
        (int)
            config.listNodes().stream()
                .map(config::getNode)
                .filter(node -> node.address().host().equals(address.host()))
                .count();
    NodeOptions options =
        heapBytes == null ? NodeOptions.DETACHED : NodeOptions.DETACHED.withHeapBytes(heapBytes);
    List<String> arguments = command.root().commandLine().getParseResult().originalArgs();
    ProcessImage.replaceProcess(
        NodeJvm.buildCommand(options, Math.max(1, localNodeCount), arguments),
        NodeJvm.getEnvironment());
  }

  record NodeJson(int id, long pid) {}
}
