package dev.fdrepair.cli.command;

import dev.fdrepair.cli.cluster.HostsFile;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.result.ClusterView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.rpc.ClusterDirectory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster directory from a hosts file. */
@Command(name = "init", description = "Create the directory of a cluster on separate machines.")
final class ClusterInitCommand implements Callable<Integer> {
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
        LocalCluster.createDirectory(cluster.getDirectory().path(), HostsFile.readNodes(hostsFile));
    terminal.printResult(
        ClusterView.ofStoppedCluster(directory).toJson(),
        "Created %s. Copy it to each machine, and run there:\n  fdrepair node --cluster DIR --id K --data-dir DATA_DIR"
            .formatted(directory.path()));
    return ExitCodes.SUCCESS;
  }
}
