package dev.fdrepair.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.NodeJvm;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class NodeExitLogTest {
  @Test
  void errorStaysTheLastLineIfAnotherThreadLogsAfterIt(@TempDir Path directory) throws Exception {
    try (var occupiedPort = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      var address = new NodeAddress("127.0.0.1", occupiedPort.getLocalPort());
      var _ = ClusterDirectory.create(directory, List.of(new NodeConfig(address, "")));
      List<String> command =
          new ArrayList<>(
              NodeJvm.buildCommand(
                  NodeOptions.TEMPORARY.withHeapBytes(128 << 20),
                  1,
                  List.of(
                      "node",
                      "--cluster=" + directory,
                      "--id=0",
                      "--data-dir=" + directory.resolve("data"))));
      command.set(command.indexOf(Main.class.getName()), LoggingMain.class.getName());
      var builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().putAll(NodeJvm.getEnvironment());

      Process process = builder.start();
      List<String> lines = process.inputReader().readAllLines();

      assertThat(process.waitFor()).isNotZero();
      assertThat(lines).anyMatch(line -> line.endsWith("a record before the error"));
      assertThat(lines.getLast()).contains("Address already in use");
    }
  }

  /** Logs in a shutdown hook, which always runs after the command has printed its error. */
  static final class LoggingMain {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoggingMain.class);

    private LoggingMain() {}

    public static void main(String[] arguments) {
      LOGGER.info("a record before the error");
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> LOGGER.info("a record after the error")));
      Main.main(arguments);
    }
  }
}
