package dev.fdrepair.bench.job;

import com.google.common.collect.Maps;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks every node about its own state. It omits a node that does not answer, with a notice. */
record NodePoller(FdRepairClient client, Terminal terminal) {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** Waits until each node has been idle once, because live writes keep starting compactions. */
  void waitUntilIdle(Method<Empty, BoolValue> isBusy, String activity) {
    List<Integer> busyNodes = selectBusyNodes(isBusy, listNodes());
    while (!busyNodes.isEmpty()) {
      terminal.printProgress(activity + " on " + busyNodes.size() + " nodes");
      client.getEnvironment().scheduler().sleep(POLL_INTERVAL);
      busyNodes = selectBusyNodes(isBusy, busyNodes);
    }
  }

  /** Returns the sizes of the files of all nodes, by extension. */
  Map<String, Long> measureFiles() {
    Map<String, Long> bytesByExtension = new TreeMap<>();
    callNodes(AdminMethods.GET_DISK_USAGE, listNodes())
        .forEach((_, usage) ->
            usage
                .getBytesByExtensionMap()
                .forEach(
                    (extension, bytes) -> bytesByExtension.merge(extension, bytes, Long::sum)));
    return bytesByExtension;
  }

  private List<Integer> listNodes() {
    return IntStream.range(0, client.getControllerClient().getShardMap().getNodeCount())
        .boxed()
        .toList();
  }

  private List<Integer> selectBusyNodes(Method<Empty, BoolValue> isBusy, List<Integer> nodeIds) {
    return List.copyOf(Maps.filterValues(callNodes(isBusy, nodeIds), BoolValue::getValue).keySet());
  }

  private <T extends Message> Map<Integer, T> callNodes(
      Method<Empty, T> method, List<Integer> nodeIds) {
    Map<Integer, CompletableFuture<T>> calls =
        Maps.toMap(
            nodeIds,
            nodeId ->
                client
                    .getTransport()
                    .call(nodeId, method, Empty.getDefaultInstance(), CALL_TIMEOUT));
    Map<Integer, T> answers = new TreeMap<>();
    calls.forEach((nodeId, call) -> {
      try {
        answers.put(nodeId, client.getEnvironment().scheduler().await(call));
      } catch (FdRepairException failure) {
        terminal.printNotice("Ignoring node " + nodeId + ": " + failure.getMessage());
      }
    });
    return answers;
  }
}
