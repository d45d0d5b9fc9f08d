package dev.fdrepair.rpc.exchange;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.WorkerRequest;
import dev.fdrepair.rpc.proto.WorkerRequests;
import dev.fdrepair.rpc.proto.WorkerResponse;
import dev.fdrepair.rpc.proto.WorkerResponses;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends the calls for all workers of a node in one message, which costs more than answering them. A
 * call that shares a message gets an empty response instead of its own failure, and must then be
 * repeated alone. Not thread-safe.
 */
final class CallBatch {
  /** The requests, and the responses, of several calls take at most this together. */
  private static final int MAX_SHARED_BYTES = Transport.MAX_MESSAGE_BYTES / 8;

  private final HostContext host;
  private final Duration timeout;
  private final ListMultimap<Integer, Call> callsByNode =
      MultimapBuilder.treeKeys().arrayListValues().build();

  private record Call(WorkerRequest request, CompletableFuture<WorkerResponse> response) {}

  CallBatch(HostContext host, Duration timeout) {
    this.timeout = timeout;
    this.host = host;
  }

  /** Yields the response once {@link #sendCalls} has been called. */
  CompletableFuture<WorkerResponse> addCall(int node, WorkerRequest request) {
    var call = new Call(request, new CompletableFuture<>());
    callsByNode.put(node, call);
    return call.response;
  }

  void sendCalls() {
    Multimaps.asMap(callsByNode)
        .forEach((node, calls) -> {
          long byteCount = calls.stream().mapToLong(call -> call.request.getSerializedSize()).sum();
          Lists.partition(calls, byteCount <= MAX_SHARED_BYTES ? calls.size() : 1)
              .forEach(part -> sendMessage(node, part));
        });
  }

  static CompletableFuture<WorkerResponses> answerCalls(
      WorkerRequests requests, Function<WorkerRequest, CompletableFuture<WorkerResponse>> callee) {
    if (requests.getRequestsCount() == 1) {
      return callee
          .apply(requests.getRequests(0))
          .thenApply(response -> WorkerResponses.newBuilder().addResponses(response).build());
    }
    return Futures.collectResults(
            requests.getRequestsList().stream()
                .map(callee)
                .map(response -> response.exceptionally(_ -> WorkerResponse.getDefaultInstance()))
                .toList())
        .thenApply(CallBatch::joinResponses);
  }

  private static WorkerResponses joinResponses(List<WorkerResponse> responses) {
    WorkerResponses.Builder message = WorkerResponses.newBuilder();
    long byteCount = 0;
    for (WorkerResponse response : responses) {
      message.addResponses(
          byteCount == 0 || byteCount + response.getSerializedSize() <= MAX_SHARED_BYTES
              ? response
              : WorkerResponse.getDefaultInstance());
      byteCount += response.getSerializedSize();
    }
    return message.build();
  }

  private void sendMessage(int node, List<Call> calls) {
    WorkerRequests requests =
        WorkerRequests.newBuilder()
            .setExchangeId(host.exchangeId())
            .addAllRequests(Lists.transform(calls, Call::request))
            .build();
    Futures.onCompletion(
        node == host.localNode()
            ? host.mailbox().getWorkerHost().thenCompose(local -> local.callWorkers(requests))
            : host.transport().call(node, ExchangeService.CALL_WORKERS, requests, timeout),
        (responses, failure) -> {
          for (int index = 0; index < calls.size(); index++) {
            if (failure == null) {
              calls.get(index).response.complete(responses.getResponses(index));
            } else {
              calls.get(index).response.completeExceptionally(failure);
            }
          }
        });
  }
}
