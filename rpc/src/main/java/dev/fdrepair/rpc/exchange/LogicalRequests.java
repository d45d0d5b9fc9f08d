package dev.fdrepair.rpc.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.exchange.RequestServer;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.PeerRequest;
import dev.fdrepair.rpc.proto.WorkerCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a logical worker. Both ends log each call between two nodes. A worker that is
 * replayed takes its responses from those logs, and repeats the logged requests of its callers. A
 * lost node's requests and responses are ignored, so that the logs describe all of its effects.
 */
final class LogicalRequests extends EncodedRequests {
  private final HostContext host;
  private final int worker;
  private final WorkerLog log;

  // The logged calls of the current interval, during a replay.
  @GuardedBy("this")
  private final Map<WorkerCall, ByteString> responsesByCall = new HashMap<>();

  @GuardedBy("this")
  private final Set<WorkerCall> unrepeatedCalls = new HashSet<>();

  @GuardedBy("this")
  private final List<WorkerCall> unservedCalls = new ArrayList<>();

  LogicalRequests(HostContext host, int worker, WorkerLog log) {
    super(host.scheduler(), host.mailbox(), host.codec(), host.trace(), worker);
    this.host = host;
    this.worker = worker;
    this.log = log;
  }

  /** Receives the logged calls of the next interval, while the worker waits in its round. */
  synchronized void addLoggedCalls(List<WorkerCall> calls) {
    for (WorkerCall call : calls) {
      log.addCall(call);
      if (call.getCaller() == worker) {
        WorkerCall request = call.toBuilder().clearResponse().clearCallerNode().build();
        responsesByCall.put(request, call.getResponse());
        unrepeatedCalls.add(request);
      } else {
        unservedCalls.add(call);
      }
    }
  }

  /** Precedes each round. Throws unless the worker has repeated all logged calls. */
  synchronized void checkLoggedCalls() {
    if (!unrepeatedCalls.isEmpty() || !unservedCalls.isEmpty()) {
      throw createMismatch("omits a call");
    }
    responsesByCall.clear();
  }

  @Override
  public void serveRequests(Service service, UnaryOperator<byte[]> handler) {
    serveRequests(service, handler, (request, _) -> handler.apply(request));
  }

  @Override
  public void serveRequests(
      Service service, UnaryOperator<byte[]> handler, BinaryOperator<byte[]> replayHandler) {
    for (WorkerCall call : takeUnservedCalls(service)) {
      byte[] response = decodePayload(call.getResponse());
      if (!Arrays.equals(
          response, replayHandler.apply(decodePayload(call.getRequest()), response))) {
        throw createMismatch("gives another response of the service " + service);
      }
    }
    getServer().setHandler(service, message -> answerCall(handler, message));
  }

  @Override
  CompletableFuture<ByteString> callWorker(int callee, Service service, byte[] message) {
    WorkerCall call =
        WorkerCall.newBuilder()
            .setInterval(getServer().getInterval())
            .setService(service.name())
            .setCaller(worker)
            .setCallee(callee)
            .setRequest(UnsafeByteOperations.unsafeWrap(message))
            .build();
    ByteString loggedResponse = findLoggedResponse(call);
    if (loggedResponse != null) {
      return CompletableFuture.completedFuture(loggedResponse);
    }
    var result = new CompletableFuture<ByteString>();
    sendCall(call.toBuilder().setCallerNode(host.localNode()).build(), result);
    return result;
  }

  private synchronized List<WorkerCall> takeUnservedCalls(Service service) {
    List<WorkerCall> calls =
        unservedCalls.stream().filter(call -> call.getService().equals(service.name())).toList();
    unservedCalls.removeIf(call -> call.getService().equals(service.name()));
    return calls;
  }

  private synchronized @Nullable ByteString findLoggedResponse(WorkerCall call) {
    if (responsesByCall.isEmpty()) {
      return null;
    }
    unrepeatedCalls.remove(call);
    return responsesByCall.get(call);
  }

  /** Returns a call that has only the response, or nothing to a lost node. */
  private byte[] answerCall(UnaryOperator<byte[]> handler, byte[] message) {
    WorkerCall call = parseCall(UnsafeByteOperations.unsafeWrap(message));
    if (host.locations().isLost(call.getCallerNode())) {
      return new byte[0];
    }
    ByteString response =
        UnsafeByteOperations.unsafeWrap(
            encodePayload(handler.apply(decodePayload(call.getRequest()))));
    if (call.getCallerNode() != host.localNode()) {
      log.addCall(call.toBuilder().setResponse(response).build());
    }
    return WorkerCall.newBuilder().setResponse(response).build().toByteArray();
  }

  /** Repeats {@code call} until it is answered, also on another node if its callee moves. */
  private void sendCall(WorkerCall call, CompletableFuture<ByteString> result) {
    if (host.mailbox().isClosed()) {
      return;
    }
    var isSettled = new AtomicBoolean();
    CompletableFuture<?> move = host.locations().getNextMove();
    int node = host.locations().getNode(call.getCallee());
    Futures.onCompletion(
        submitCall(node, call),
        (response, failure) -> {
          if (isSettled.getAndSet(true)) {
            return;
          }
          if (failure == null && tryComplete(call, node, parseCall(response), result)) {
            return;
          }
          if (failure != null && failure.getCode() == ErrorCode.FENCED) {
            result.completeExceptionally(createMismatch("makes another call"));
          } else if (failure != null && !failure.getCode().isRetryable()) {
            result.completeExceptionally(failure);
          } else {
            if (failure != null && failure.getCode() == ErrorCode.TIMEOUT) {
              // The callee may only be late. If it is unreachable, this fails the exchange.
              host.pinger().accept(node);
            }
            host.scheduler().schedule(RETRY_DELAY, () -> sendCall(call, result));
          }
        });
    if (node != host.localNode() && !log.isDropped()) {
      // A lost machine would let the call run into its timeout.
      var _ =
          CompletableFuture.anyOf(move, result)
              .thenRun(() -> {
                if (host.locations().isLost(node) && !isSettled.getAndSet(true)) {
                  sendCall(call, result);
                }
              });
    }
  }

  private CompletableFuture<ByteString> submitCall(int node, WorkerCall call) {
    if (node == host.localNode()) {
      RequestServer server = host.mailbox().getRequestServer(call.getCallee());
      return server
          .submitRequest(call.getInterval(), Service.valueOf(call.getService()), call.toByteArray())
          .thenApply(UnsafeByteOperations::unsafeWrap);
    }
    PeerRequest request =
        PeerRequest.newBuilder()
            .setExchangeId(host.exchangeId())
            .setInterval(call.getInterval())
            .setService(call.getService())
            .setLogicalWorker(call.getCallee())
            .setData(call.toByteString())
            .build();
    return host.transport()
        .call(node, ExchangeService.REQUEST, request, CALL_TIMEOUT)
        .thenApply(BytesValue::getValue);
  }

  private boolean tryComplete(
      WorkerCall call, int node, WorkerCall response, CompletableFuture<ByteString> result) {
    // The lock orders the log's entry before the loss, and so before any replay that reads it.
    synchronized (host.locations()) {
      if (!response.hasResponse() || host.locations().isLost(node)) {
        return false;
      }
      if (node != host.localNode()) {
        log.addCall(call.toBuilder().setResponse(response.getResponse()).build());
      }
    }
    result.complete(response.getResponse());
    return true;
  }

  private FdRepairException createMismatch(String difference) {
    return Replay.createMismatch(
        "worker %d %s after %d rounds".formatted(worker, difference, getServer().getInterval()));
  }

  private static WorkerCall parseCall(ByteString bytes) {
    return Messages.parseMessage(WorkerCall.parser(), bytes);
  }
}
