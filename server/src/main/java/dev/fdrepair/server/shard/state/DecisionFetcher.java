package dev.fdrepair.server.shard.state;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.core.env.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Asks the controller for decisions on behalf of a node's prepared shards.
 *
 * <p>The answer UNDECIDED is valid only for requests that arrived before the question was sent.
 * Callers therefore share the next question, never the one in flight, and the controller sees at
 * most one question per node and operation at a time. Thread-safe.
 */
final class DecisionFetcher {
  private final LongFunction<CompletableFuture<OperationDecision>> controller;

  /** Has an entry while a question is in flight: the callers that wait for the next one. */
  private final Map<Long, List<CompletableFuture<OperationDecision>>> waitersByOperation =
      new HashMap<>();

  DecisionFetcher(LongFunction<CompletableFuture<OperationDecision>> controller) {
    this.controller = controller;
  }

  /** Yields the decision as it was at some time after this call. */
  CompletableFuture<OperationDecision> fetchDecision(long operationId) {
    var decision = new CompletableFuture<OperationDecision>();
    synchronized (this) {
      List<CompletableFuture<OperationDecision>> waiters =
          waitersByOperation.putIfAbsent(operationId, new ArrayList<>());
      if (waiters != null) {
        waiters.add(decision);
        return decision;
      }
    }
    askController(operationId, List.of(decision));
    return decision;
  }

  private void askController(long operationId, List<CompletableFuture<OperationDecision>> waiters) {
    Futures.onCompletion(
        controller.apply(operationId),
        (decision, failure) -> {
          List<CompletableFuture<OperationDecision>> nextWaiters = takeWaiters(operationId);
          if (!nextWaiters.isEmpty()) {
            askController(operationId, nextWaiters);
          }
          for (CompletableFuture<OperationDecision> waiter : waiters) {
            if (failure == null) {
              waiter.complete(decision);
            } else {
              waiter.completeExceptionally(failure);
            }
          }
        });
  }

  private synchronized List<CompletableFuture<OperationDecision>> takeWaiters(long operationId) {
    List<CompletableFuture<OperationDecision>> waiters =
        requireNonNull(waitersByOperation.remove(operationId));
    if (!waiters.isEmpty()) {
      waitersByOperation.put(operationId, new ArrayList<>());
    }
    return waiters;
  }
}
