package dev.fdrepair.cli.cluster;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.ProcessSessions;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One node of a {@link LocalCluster}. Its data directory {@code node-K}, its log {@code node-K.log}
 * and its pid file {@code node-K.pid} are in the cluster directory, so any process can control it.
 */
public record LocalNode(ClusterDirectory directory, int nodeId) {

  static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROCESS_TIMEOUT = Duration.ofSeconds(30);

  public Path getDataDirectory() {
    return getPath("");
  }

  public Path getLogFile() {
    return getPath(".log");
  }

  /** Returns the node's process if it is running, and never a process that has reused its pid. */
  public Optional<ProcessHandle> findProcess() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(this::isNodeProcess);
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Whether the launcher has started this node, as opposed to a {@code node} command. */
  public boolean wasEverStarted() {
    return Files.exists(getPidFile());
  }

  /** Sends SIGKILL and returns when the process has ended. */
  public void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(() -> !isRunning(), PROCESS_TIMEOUT)) {
      throw new FdRepairException(
          ErrorCode.TIMEOUT, "node " + nodeId + " still runs after SIGKILL");
    }
  }

  /** Of concurrent calls, in any processes, only one starts the node. */
  void startUnlessRunning(ClusterConfig config, NodeOptions options) {
    FileLocks.runWithLock(
        getPath(".lock"),
        () -> {
          if (!isRunning()) {
            start(config, options);
          }
        });
  }

  private void start(ClusterConfig config, NodeOptions options) {
    checkPortsAreFree(config.getNode(nodeId).address());
    ProcessBuilder builder =
        new ProcessBuilder(buildCommand(config, options))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().putAll(NodeJvm.getEnvironment());
    try {
      Process process = builder.start();
      Files.writeString(getPidFile(), process.pid() + "\n");
      if (!Polling.waitUntil(
          () -> !process.isAlive() || isNodeProcess(process.toHandle()), PROCESS_TIMEOUT)) {
        process.destroyForcibly();
        throw new FdRepairException(
            ErrorCode.TIMEOUT, "the JVM of node " + nodeId + " did not start");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Throws UNAVAILABLE, with the node's last message, if its process has ended. */
  public void checkRunning() {
    if (isRunning()) {
      return;
    }
    try (Stream<String> lines = Files.lines(getLogFile())) {
      String lastMessage =
          lines.filter(line -> line.matches("\\S.*")).reduce("", (_, line) -> line);
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "node %d exited (see %s): %s".formatted(nodeId, getLogFile(), lastMessage));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private List<String> buildCommand(ClusterConfig config, NodeOptions options) {
    List<String> arguments =
        List.of(
            "node",
            "--id",
            Integer.toString(nodeId),
            "--data-dir",
            getDataDirectory().toString(),
            "--cluster",
            directory.path().toString());
    List<String> command =
        new ArrayList<>(NodeJvm.buildCommand(options, config.listNodes().size(), arguments));
    if (!options.exitsWithParent()) {
      return ProcessSessions.detachCommand(command);
    }
    command.add("--exit-on-stdin-close");
    return command;
  }

  /** A killed process disappears from the process list shortly before it releases its ports. */
  public void checkPortsAreFree(NodeAddress address) {
    if (!Polling.waitUntil(() -> Ports.isFree(address), PORT_RELEASE_TIMEOUT)) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "node %d needs the ports %d to %d, but another process uses one of them"
              .formatted(nodeId, address.port(), address.getHttpPort()));
    }
  }

  private boolean isNodeProcess(ProcessHandle process) {
    List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
    // The first argument is a JVM option only after setsid has executed the JVM.
    return arguments.contains(getDataDirectory().toString())
        && arguments.getFirst().startsWith("-X");
  }

  private Path getPidFile() {
    return getPath(".pid");
  }

  private Path getPath(String suffix) {
    return directory.path().resolve("node-" + nodeId + suffix);
  }
}
