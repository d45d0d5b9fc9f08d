package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that connects to a running cluster. */
abstract class ClientCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;
  @Mixin Terminal terminal;

  @Override
  public final Integer call() {
    try (var client = cluster.connect()) {
      return runCommand(client);
    }
  }

  /** Returns the exit code. */
  abstract int runCommand(FdRepairClient client);
}
