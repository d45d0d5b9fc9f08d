package dev.fdrepair.bench.job;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.ClusterDirectory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * All clients of a benchmark: this process, and the processes that run {@link ClientCommand}. They
 * send requests from the group's construction on. One thread owns the group.
 */
final class ClientGroup implements AutoCloseable {
  private final int clientCount;

  /** Empty if this process is the only client. */
  private final Optional<ControlTable> controlTable;

  private final RequestGenerator localGenerator;

  /** Returns once all other clients have joined. */
  ClientGroup(FdRepairClient client, ClusterDirectory cluster, RequestPlan plan) {
    this.clientCount = plan.clientCount();
    this.controlTable =
        clientCount > 1 ? Optional.of(ControlTable.create(client)) : Optional.empty();
    publishValue(ControlTable.PLAN, plan);
    var _ = collectValues(ControlTable::getJoinedVariable);
    this.localGenerator = new RequestGenerator(client, cluster, plan, 0);
  }

  /** The other clients follow within {@link ControlTable#POLL_INTERVAL}. */
  void startPeriod(String period) {
    publishValue(ControlTable.PERIOD, period);
    localGenerator.startPeriod(period);
  }

  void stopRequests() {
    localGenerator.stopAndDrain();
    publishValue(ControlTable.PERIOD, ControlTable.END_PERIOD);
  }

  /** Returns the latencies of all clients. Called once, after {@link #stopRequests}. */
  Map<String, LatencyWindow> mergeWindows() {
    Map<String, LatencyWindow> windows = localGenerator.getWindows();
    for (ControlTable.Latencies latencies : collectValues(ControlTable::getLatenciesVariable)) {
      latencies
          .windows()
          .forEach((name, encoded) ->
              windows.computeIfAbsent(name, _ -> new LatencyWindow()).addRequests(encoded));
    }
    return windows;
  }

  long countLostWrites() {
    return collectValues(ControlTable::getLostWritesVariable).stream()
        .reduce(localGenerator.countLostWrites(), Long::sum);
  }

  @Override
  public void close() {
    controlTable.ifPresent(ControlTable::dropTable);
  }

  private <T> void publishValue(ControlTable.Variable<T> variable, T value) {
    controlTable.ifPresent(table -> table.setValue(variable, value));
  }

  /** Waits for one variable of each other client. */
  private <T> List<T> collectValues(IntFunction<ControlTable.Variable<T>> variableOfClient) {
    return IntStream.range(1, clientCount)
        .mapToObj(index -> controlTable.orElseThrow().awaitValue(variableOfClient.apply(index)))
        .toList();
  }
}
