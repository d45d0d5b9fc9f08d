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
 * <p>The N nodes form blocks of about √N. Each node asks the last node of its block, or else the
 * first, whose {@link DecisionFetcher} asks the controller. Only if both relays fail does the node
 * ask the controller itself. Thread-safe.
 */
final class DecisionRelay {
  private static final Method<OperationId, OperationDecision> RELAY_DECISION =
      Method.of("shard.relayDecision", Role.NODE, OperationId.parser(), OperationDecision.parser());
  private static final Duration PRIMARY_TIMEOUT = Duration.ofMillis(150);

  /** Longer than a failover of the controller, whose successor must not be called by all nodes. */
  private static final Duration SECONDARY_TIMEOUT = Duration.ofSeconds(4);

  private final Transport transport;
  private final int primaryRelayId;
  private final int secondaryRelayId;
  private final DecisionFetcher controllerFetcher;
  private final DecisionFetcher relayFetcher = new DecisionFetcher(this::askRelays);

  DecisionRelay(Transport transport, ControllerClient controller, int nodeId) {
    int nodeCount = controller.getShardMap().getNodeCount();
    int blockSize = (int) Math.sqrt(nodeCount);
    this.transport = transport;
    this.secondaryRelayId = nodeId - nodeId % blockSize;
    this.primaryRelayId = Math.min(secondaryRelayId + blockSize, nodeCount) - 1;
    this.controllerFetcher = new DecisionFetcher(controller::getDecision);
  }

  /** Returns the fetcher for the local shards. */
  DecisionFetcher getFetcher() {
    return relayFetcher;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        RELAY_DECISION, request -> controllerFetcher.fetchDecision(request.getId()));
  }

  private CompletableFuture<OperationDecision> askRelays(long operationId) {
    OperationId request = OperationId.newBuilder().setId(operationId).build();
    return transport
        .call(primaryRelayId, RELAY_DECISION, request, PRIMARY_TIMEOUT)
        .exceptionallyCompose(
            _ -> transport.call(secondaryRelayId, RELAY_DECISION, request, SECONDARY_TIMEOUT))
        .exceptionallyCompose(_ -> controllerFetcher.fetchDecision(operationId));
  }
}
