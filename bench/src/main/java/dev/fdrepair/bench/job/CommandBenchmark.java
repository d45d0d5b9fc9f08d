package dev.fdrepair.bench.job;

import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fdrepair bench command}. It fails if a request fails or a write is lost. */
@Command(
    name = "command",
    description =
        "Measure requests while a program runs, such as a restart, in a table that bench has loaded.")
final class CommandBenchmark implements Callable<Integer> {
  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Reads per second, and as many writes. Default: 1000.")
  int rate = 1_000;

  @Parameters(
      arity = "1..*",
      paramLabel = "ARGUMENT",
      description = "The program and its arguments, after --.")
  List<String> arguments = List.of();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var requests =
          RequestsDuringAction.measureRequests(client, workloadOptions, rate, this::runProgram);
      terminal.printResult(requests, requests.formatSummary("the command"));
      return requests.computeExitCode();
    }
  }

  private void runProgram() {
    try {
      int exitCode =
          new ProcessBuilder(arguments)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start()
              .onExit()
              .join()
              .exitValue();
      if (exitCode != 0) {
        throw new FdRepairException(ErrorCode.ABORTED, arguments + " exited with code " + exitCode);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
