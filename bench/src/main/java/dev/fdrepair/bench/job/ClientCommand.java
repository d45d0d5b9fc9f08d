package dev.fdrepair.bench.job;

import com.google.common.collect.Maps;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench client}, with which many machines share a benchmark's requests. */
@Command(
    name = "client",
    description = "Wait for a benchmark that has --clients, and send a share of its requests.")
final class ClientCommand implements Callable<Integer> {
  @Mixin Terminal terminal = new Terminal();

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      required = true,
      defaultValue = "${env:FDREPAIR_CLUSTER}")
  Path clusterDirectory = Path.of("");

  private record Assignment(ControlTable controlTable, RequestPlan plan, int clientIndex) {}

  @Override
  public Integer call() {
    try (var client = FdRepairClient.connect(clusterDirectory, Role.WRITER)) {
      terminal.printNotice("Waiting for a benchmark");
      Optional<Assignment> assignment = joinBenchmark(client);
      while (assignment.isEmpty()) {
        client.getEnvironment().scheduler().sleep(ControlTable.POLL_INTERVAL);
        assignment = joinBenchmark(client);
      }
      terminal.printNotice("Sending requests as client " + assignment.get().clientIndex());
      sendRequests(client, assignment.get());
      return ExitCodes.SUCCESS;
    }
  }

  private static Optional<Assignment> joinBenchmark(FdRepairClient client) {
    try {
      return ControlTable.find(client).flatMap(ClientCommand::claimClientIndex);
    } catch (FdRepairException failure) {
      // A starting benchmark has dropped the table of an interrupted one.
      if (failure.getCode() == ErrorCode.TABLE_NOT_FOUND) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private static Optional<Assignment> claimClientIndex(ControlTable table) {
    Optional<RequestPlan> plan = table.findValue(ControlTable.PLAN);
    for (int index = 1; plan.isPresent() && index < plan.get().clientCount(); index++) {
      if (table.insertValue(ControlTable.getJoinedVariable(index), true)) {
        return Optional.of(new Assignment(table, plan.get(), index));
      }
    }
    return Optional.empty();
  }

  private void sendRequests(FdRepairClient client, Assignment assignment) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    ControlTable table = assignment.controlTable();
    int index = assignment.clientIndex();
    var generator =
        new RequestGenerator(
            client, new ClusterDirectory(clusterDirectory), assignment.plan(), index);
    Optional<String> period = Optional.empty();
    while (!period.equals(Optional.of(ControlTable.END_PERIOD))) {
      period.ifPresent(generator::startPeriod);
      scheduler.sleep(ControlTable.POLL_INTERVAL);
      period = table.findValue(ControlTable.PERIOD);
    }
    generator.stopAndDrain();
    table.setValue(
        ControlTable.getLatenciesVariable(index),
        new ControlTable.Latencies(
            Maps.transformValues(generator.getWindows(), LatencyWindow::encodeRequests)));
    table.setValue(ControlTable.getLostWritesVariable(index), generator.countLostWrites());
  }
}
