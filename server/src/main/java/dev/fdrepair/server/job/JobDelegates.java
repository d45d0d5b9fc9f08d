package dev.fdrepair.server.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.job.proto.DelegatedCalls;
import dev.fdrepair.server.job.proto.DelegatedResponses;
import dev.fdrepair.server.job.proto.WorkerStatus;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes a coordinator's calls to a group of about √n workers through one of them, the delegate. The
 * coordinator calls a worker itself if it gets no response that way, so a failure here is never a
 * verdict on a node. Thread-safe.
 */
final class JobDelegates {
  /** Short, because the other workers of a group wait for a lost machine's calls. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1_500);

  private static final Duration FORWARDING_TIMEOUT = Duration.ofMillis(500);

  private static final Map<Integer, Method<?, ?>> METHODS_BY_ID =
      Maps.uniqueIndex(
          List.<Method<?, ?>>of(
              JobMethods.GET_INCARNATION, JobMethods.START, JobMethods.POLL, JobMethods.FINISH),
          Method::id);

  private final Transport transport;

  JobDelegates(Transport transport) {
    this.transport = transport;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        JobMethods.DELEGATE,
        calls -> forwardCalls(requireNonNull(METHODS_BY_ID.get(calls.getMethodId())), calls));
  }

  /** Up to the limit of {@link FanOut}, the coordinator's own calls take one hop less. */
  static boolean areWorthwhile(int workerCount) {
    return workerCount > FanOut.MAX_CALLS_IN_FLIGHT
        && Release.getActiveVersion().delegatesJobCalls();
  }

  /**
   * Returns the groups. They are those of the exchange, and the last member of each is its first
   * hub as well as its delegate, so both use the same connections.
   */
  static <T> List<List<T>> partitionWorkers(List<T> workers) {
    return Lists.partition(workers, IntMath.sqrt(workers.size(), RoundingMode.CEILING));
  }

  /**
   * Yields the responses that have arrived, by node, and never fails. The request to a node is
   * {@code sharedRequest}, merged with its own in {@code requestsByNode}.
   *
   * @param holdTime how long a worker may delay its response
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Map<Integer, R>> callWorkers(
      int delegate,
      Method<Q, R> method,
      Q sharedRequest,
      Map<Integer, Q> requestsByNode,
      Duration holdTime) {
    if (requestsByNode.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    Duration timeout = holdTime.plus(RESPONSE_TIMEOUT);
    DelegatedCalls calls =
        DelegatedCalls.newBuilder()
            .setMethodId(method.id())
            .setSharedRequest(sharedRequest.toByteString())
            .putAllRequestsByNode(Maps.transformValues(requestsByNode, MessageLite::toByteString))
            .setTimeoutMillis(timeout.toMillis())
            .build();
    return transport
        .call(delegate, JobMethods.DELEGATE, calls, timeout.plus(FORWARDING_TIMEOUT))
        .<Map<Integer, R>>thenApply(responses ->
            new TreeMap<>(
                Maps.transformValues(
                    responses.getResponsesByNodeMap(),
                    bytes -> Messages.parseMessage(method.responseParser(), bytes))))
        .exceptionally(_ -> Map.of());
  }

  private <Q extends MessageLite> CompletableFuture<DelegatedResponses> forwardCalls(
      Method<Q, ?> method, DelegatedCalls calls) {
    Map<Integer, ByteString> requestsByNode = calls.getRequestsByNodeMap();
    var collector = new ResponseCollector(requestsByNode.keySet(), method.equals(JobMethods.POLL));
    requestsByNode.forEach((node, bytes) ->
        Futures.onCompletion(
            transport.call(
                node,
                method,
                Messages.parseMessage(
                    method.requestParser(), calls.getSharedRequest().concat(bytes)),
                Duration.ofMillis(calls.getTimeoutMillis())),
            (response, _) -> collector.addResponse(node, response)));
    return collector.result;
  }

  /** Any end of a poll other than an output is news that must not wait for the other polls. */
  private static final class ResponseCollector {
    final CompletableFuture<DelegatedResponses> result = new CompletableFuture<>();
    private final DelegatedResponses.Builder responses = DelegatedResponses.newBuilder();
    private final Set<Integer> awaitedNodes;
    private final boolean collectsPolls;

    ResponseCollector(Set<Integer> nodes, boolean collectsPolls) {
      awaitedNodes = new HashSet<>(nodes);
      this.collectsPolls = collectsPolls;
    }

    /** {@code response} is null if the call has failed. */
    synchronized void addResponse(int node, @Nullable MessageLite response) {
      awaitedNodes.remove(node);
      if (response != null) {
        responses.putResponsesByNode(node, response.toByteString());
      }
      if (response instanceof WorkerStatus status && status.hasOutput()) {
        status.getOutput().getSpareNodesList().forEach(awaitedNodes::remove);
      } else if (collectsPolls) {
        awaitedNodes.clear();
      }
      if (awaitedNodes.isEmpty()) {
        result.complete(responses.build());
      }
    }
  }
}
