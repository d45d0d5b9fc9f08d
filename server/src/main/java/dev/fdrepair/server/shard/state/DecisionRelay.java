package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the decision requests of many nodes, which would overload the controller during a commit.
 *
 * <p>The N nodes form blocks of about √N. Each node asks the last node of its block, or else the
 * first, whose {@link DecisionFetcher} asks the controller. Only if both relays fail does the node
 * ask the controller itself. Thread-safe.
 */
public final class DecisionRelay {
  private static final Method<OperationId, OperationDecision> RELAY_DECISION =
      Method.of("shard.relayDecision", Role.NODE, OperationId.parser(), OperationDecision.parser());
  private static final Duration SECONDARY_DELAY = Duration.ofMillis(150);

  /** Longer than a failover of the controller, whose successor must not be called by all nodes. */
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(4);

  private final Scheduler scheduler;
  private final Transport transport;
  private final ControllerClient controller;
  private final int nodeId;
  private final DecisionFetcher controllerFetcher;
  private final DecisionFetcher relayFetcher = new DecisionFetcher(this::askRelays);

  public DecisionRelay(
      Scheduler scheduler, Transport transport, ControllerClient controller, int nodeId) {

    this.scheduler = scheduler;
    this.transport = transport;
    this.controller = controller;
    this.nodeId = nodeId;

    this.controllerFetcher = new DecisionFetcher(controller::getDecision);
  }

  /** Returns the fetcher for the local shards. */
  public DecisionFetcher getFetcher() {
    return relayFetcher;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        RELAY_DECISION, request -> controllerFetcher.fetchDecision(request.getId()));
  }

  /** The primary relay may only be waiting for the controller, so its late answer still counts. */
  private CompletableFuture<OperationDecision> askRelays(long operationId) {
    List<Integer> nodes = controller.getShardMap().listNodes();
    int blockSize = (int) Math.sqrt(nodes.size());
    int blockStart = Math.max(0, nodes.indexOf(nodeId)) / blockSize * blockSize;
    int secondaryRelayId = nodes.get(blockStart);
    int primaryRelayId = nodes.get(Math.min(blockStart + blockSize, nodes.size()) - 1);
    OperationId request = OperationId.newBuilder().setId(operationId).build();
    CompletableFuture<OperationDecision> primaryAnswer =
        transport.call(primaryRelayId, RELAY_DECISION, request, RELAY_TIMEOUT);
    CompletableFuture<OperationDecision> firstAnswer =
        scheduler
            .withTimeout(primaryAnswer, SECONDARY_DELAY, RELAY_DECISION.name())
            .exceptionallyCompose(
                _ -> transport.call(secondaryRelayId, RELAY_DECISION, request, RELAY_TIMEOUT));
    var _ = primaryAnswer.thenAccept(firstAnswer::complete);
    return firstAnswer.exceptionallyCompose(_ -> controllerFetcher.fetchDecision(operationId));
  }
}
