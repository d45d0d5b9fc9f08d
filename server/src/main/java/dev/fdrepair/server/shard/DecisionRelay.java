package dev.fdrepair.server.shard;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the decision requests of many nodes, which would overload the controller during a commit.
 *
 * <p>The N nodes form blocks of about √N. Each node asks the last node of its block, whose {@link
 * DecisionFetcher} asks the controller. A node whose relay fails asks the controller itself.
 * Thread-safe.
 */
final class DecisionRelay {
  private static final Method<OperationId, OperationDecision> RELAY_DECISION =
      Method.of("shard.relayDecision", Role.NODE, OperationId.parser(), OperationDecision.parser());
  private static final Duration RELAY_TIMEOUT = Duration.ofMillis(100);

  private final Transport transport;
  private final ControllerClient controller;
  private final int relayNodeId;
  private final DecisionFetcher fetcher;

  DecisionRelay(Transport transport, ControllerClient controller, int nodeId) {
    int nodeCount = controller.getShardMap().getNodeCount();
    int blockSize = (int) Math.sqrt(nodeCount);
    this.transport = transport;
    this.controller = controller;
    this.relayNodeId = Math.min((nodeId / blockSize + 1) * blockSize, nodeCount) - 1;
    this.fetcher =
        new DecisionFetcher(relayNodeId == nodeId ? controller::getDecision : this::askRelay);
  }

  DecisionFetcher getFetcher() {
    return fetcher;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(RELAY_DECISION, request -> fetcher.fetchDecision(request.getId()));
  }

  private CompletableFuture<OperationDecision> askRelay(long operationId) {
    OperationId request = OperationId.newBuilder().setId(operationId).build();
    return transport
        .call(relayNodeId, RELAY_DECISION, request, RELAY_TIMEOUT)
        .exceptionallyCompose(_ -> controller.getDecision(operationId));
  }
}
