package dev.fdrepair.client.load;

import com.google.protobuf.MessageLite;
import dev.fdrepair.client.controller.NodeLossDetector;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the node that has opened a shard's load, whose work the shard's next leader can repeat. */
public record LeaderCalls(NodeCalls calls, NodeLossDetector lossDetector) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderCalls.class);

  /** For a refusal, such as that of a node which has restarted. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(1);

  /** One block that is given up makes all nodes read the input again. */
  private static final Duration CONNECTION_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** Retries a refusal briefly, and the failure of a connection until the node is lost. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      int nodeId, Method<Q, R> method, Q request) {
    var result = new CompletableFuture<R>();
    long deadlineNanos = calls.scheduler().getNanoTime() + CONNECTION_TIMEOUT.toNanos();
    repeatCall(nodeId, method, request, deadlineNanos, /* isConnected= */ false, result);
    return lossDetector.failOnLoss(nodeId, result);
  }

  /** UNAVAILABLE is a refusal only if the node has just answered a probe: {@code isConnected}. */
  private <Q extends MessageLite, R extends MessageLite> void repeatCall(
      int nodeId,
      Method<Q, R> method,
      Q request,
      long deadlineNanos,
      boolean isConnected,
      CompletableFuture<R> result) {
    CompletableFuture<R> call =
        calls.callNode(nodeId, method, request, isConnected ? Duration.ZERO : REFUSAL_TIMEOUT);
    Futures.onCompletion(result, (_, _) -> call.cancel(false));
    Futures.onCompletion(
        call,
        (response, failure) -> {
          if (failure == null) {
            result.complete(response);
            return;
          }
          boolean mayBeConnection =
              switch (failure.getCode()) {
                case TIMEOUT, CONNECTION_LOST -> true;
                case UNAVAILABLE -> !isConnected;
                default -> false;
              };
          if (result.isDone()
              || !mayBeConnection
              || calls.scheduler().getNanoTime() - deadlineNanos > 0) {
            result.completeExceptionally(failure);
            return;
          }
          LOGGER.info("Repeating {} on node {}: {}", method.name(), nodeId, failure.getMessage());
          Futures.onCompletion(
              lossDetector.checkConnection(nodeId, PROBE_TIMEOUT),
              (hasAnswered, _) ->
                  repeatCall(nodeId, method, request, deadlineNanos, hasAnswered, result));
        });
  }
}
