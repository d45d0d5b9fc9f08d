package dev.fdrepair.client.load;

import com.google.protobuf.MessageLite;
import dev.fdrepair.client.controller.NodeLossDetector;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls the node that has opened a shard's load, whose work the shard's next leader can repeat. */
public record LeaderCalls(NodeCalls calls, NodeLossDetector lossDetector) {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);

  /** Like {@link NodeCalls#callNode}, but gives up soon, and as soon as the node is lost. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      int nodeId, Method<Q, R> method, Q request) {
    return lossDetector.failOnLoss(nodeId, calls.callNode(nodeId, method, request, RETRY_TIMEOUT));
  }
}
