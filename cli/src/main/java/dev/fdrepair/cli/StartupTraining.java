package dev.fdrepair.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeJvm;
import dev.fdrepair.cli.report.ReviewPage;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.NodeProcess;
import dev.fdrepair.server.metrics.WebPage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Runs a small cluster and the common commands in one JVM. The launcher script records the classes
 * that this loads and links in the start-up cache.
 */
public final class StartupTraining {
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 600;
  private static final List<String> COMMANDS =
      List.of(
          "load t DIR/in.csv --key id",
          "cluster status",
          "rules set t DIR/rules.fd",
          "put t id=0 city=x",
          "get t 0 --json",
          "check t",
          "repair t --json",
          "verify t",
          "explain t 0",
          "passes t",
          "log t --pass 1 --output DIR/out.csv",
          "export t --output DIR/out.csv");

  private StartupTraining() {}

  /** With a directory as its argument, only creates a cluster there. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length > 0) {
      LocalCluster.create(Path.of(arguments[0]), NODE_COUNT, OptionalInt.empty());
      return;
    }
    List<NodeProcess> nodes = new ArrayList<>();
    try (var directory = new TemporaryDirectory()) {
      directory.setBeforeDeletion(() -> nodes.forEach(NodeProcess::close));
      Path path = directory.getPath();
      writeInput(path);
      ClusterDirectory cluster = createClusterInChildProcess(path);
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        nodes.add(NodeProcess.start(cluster, nodeId, path.resolve("node-" + nodeId), false));
      }
      runCommand(path, "--help");
      COMMANDS.forEach(command -> runCommand(path, command + " --cluster DIR"));
      var _ =
          new ReviewPage(nodes.getFirst().getClient())
              .renderPage(new WebPage.Request(Role.ADMIN, Map.of("table", "t"), "token"));
    }
  }

  /**
   * Creating a cluster loads the certificate library. If its classes were in the cache, every JVM
   * would verify that library's jar signature at start-up.
   */
  private static ClusterDirectory createClusterInChildProcess(Path path)
      throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(
            NodeJvm.getJavaExecutable(),
            "-XX:TieredStopAtLevel=1",
            StartupTraining.class.getName(),
            path.toString());
    builder.environment().putAll(NodeJvm.getEnvironment());
    int exitCode = builder.inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IllegalStateException("creating the cluster failed with exit code " + exitCode);
    }
    return new ClusterDirectory(path);
  }

  private static void writeInput(Path directory) throws IOException {
    var csv = new StringBuilder("id,phone,zip,city\n");
    for (int id = 0; id < ROW_COUNT; id++) {
      csv.append("%d,p%d,z%d,c%d\n".formatted(id, id % 100, id % 37 == 0 ? 1 : id % 10, id % 5));
    }
    Files.writeString(directory.resolve("in.csv"), csv);
    Files.writeString(directory.resolve("rules.fd"), "phone -> zip, city\nzip -> city\n");
  }

  private static void runCommand(Path directory, String command) {
    var output = new PrintWriter(System.out, true, UTF_8);
    String[] arguments =
        Splitter.on(' ')
            .splitToStream(command)
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    if (Main.runCommand(output, output, arguments) > ExitCodes.VIOLATIONS_FOUND) {
      throw new IllegalStateException("the command failed: " + command);
    }
  }
}
