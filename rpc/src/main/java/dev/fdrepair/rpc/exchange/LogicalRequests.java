package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.RetryTimeouts;
import dev.fdrepair.rpc.proto.WorkerCall;
import dev.fdrepair.rpc.proto.WorkerRequest;
import dev.fdrepair.rpc.proto.WorkerResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The requests of one instance of a logical worker. The hosts of both ends log each call between
 * two workers. A later instance takes its responses from those logs, and repeats the logged
 * requests of its callers. The requests and responses of a replaced instance are ignored, so that
 * the logs describe all of its effects.
 */
final class LogicalRequests extends EncodedRequests {
  /** The nodes apply a new assignment within about this time of each other. */
  private static final Duration MOVE_RETRY_DELAY = Duration.ofMillis(10);

  private final HostContext host;
  private final Mailbox mailbox;
  private final int worker;
  private final CompletableFuture<Integer> generation;
  private final Supplier<Set<WorkerCall>> loggedCallSupplier;

  // The logged calls of the current interval. The worker's task owns them.
  private final Map<WorkerCall, ByteString> responsesByCall = new HashMap<>();
  private final Set<WorkerCall> unrepeatedCalls = new HashSet<>();
  private final List<WorkerCall> unservedCalls = new ArrayList<>();
  private boolean hasLoggedCalls;

  /**
   * @param generation completes when the instance becomes the primary
   * @param loggedCallSupplier blocks for the calls of earlier instances in the current interval
   */
  LogicalRequests(
      HostContext host,
      Mailbox mailbox,
      int worker,
      CompletableFuture<Integer> generation,
      Supplier<Set<WorkerCall>> loggedCallSupplier) {
    super(host.scheduler(), mailbox, host.codec(), host.trace());
    this.host = host;
    this.mailbox = mailbox;
    this.worker = worker;
    this.generation = generation;
    this.loggedCallSupplier = loggedCallSupplier;
  }

  /** Precedes each round. Throws unless the worker has repeated all logged calls. */
  void checkLoggedCalls() {
    if (!unrepeatedCalls.isEmpty() || !unservedCalls.isEmpty()) {
      throw createMismatch("omits a call");
    }
    responsesByCall.clear();
    hasLoggedCalls = false;
  }

  /** Yields the response to a call from another worker. It has none if the call is refused. */
  CompletableFuture<WorkerResponse> submitRequest(WorkerRequest request) {
    WorkerCall call = request.getCall();
    return getServer()
        .submitRequest(call.getInterval(), request.toByteArray())
        .thenApply(bytes ->
            Messages.parseMessage(WorkerResponse.parser(), UnsafeByteOperations.unsafeWrap(bytes)));
  }

  @Override
  public void serveRequests(UnaryOperator<byte[]> handler) {
    loadLoggedCalls();
    for (WorkerCall call : unservedCalls) {
      if (!Arrays.equals(
          decodePayload(call.getResponse()), handler.apply(decodePayload(call.getRequest())))) {
        throw createMismatch("gives another response");
      }
    }
    unservedCalls.clear();
    getServer().setHandler(message -> host.log().trackAnswer(() -> answerCall(handler, message)));
  }

  @Override
  List<CompletableFuture<ByteString>> startCalls(List<Integer> workers, byte[][] messages) {
    var batch = new CallBatch(host, RetryTimeouts.FIRST_TIMEOUT);
    List<CompletableFuture<ByteString>> responses = new ArrayList<>();
    for (int index = 0; index < messages.length; index++) {
      responses.add(callWorker(workers.get(index), messages[index], batch));
    }
    batch.sendCalls();
    return responses;
  }

  private CompletableFuture<ByteString> callWorker(int callee, byte[] message, CallBatch batch) {
    loadLoggedCalls();
    WorkerCall call =
        WorkerCall.newBuilder()
            .setInterval(getServer().getInterval())
            .setCaller(worker)
            .setCallee(callee)
            .setRequest(UnsafeByteOperations.unsafeWrap(message))
            .build();
    if (callee == worker) {
      // A failure of the handler closes the mailbox, which the caller then reports.
      return submitRequest(WorkerRequest.newBuilder().setCall(call).build())
          .thenApply(WorkerResponse::getData)
          .exceptionallyCompose(_ -> new CompletableFuture<>());
    }
    ByteString loggedResponse = responsesByCall.isEmpty() ? null : responsesByCall.get(call);
    if (loggedResponse != null) {
      unrepeatedCalls.remove(call);
      return CompletableFuture.completedFuture(loggedResponse);
    }
    if (!generation.isDone()) {
      throw createMismatch("makes another call");
    }
    var result = new CompletableFuture<ByteString>();
    addCall(call, result, batch, host.scheduler().getNanoTime());
    return result;
  }

  /** An interval in which the worker neither serves nor calls has no calls, and needs no fetch. */
  private void loadLoggedCalls() {
    if (hasLoggedCalls) {
      return;
    }
    hasLoggedCalls = true;
    for (WorkerCall call : loggedCallSupplier.get()) {
      if (call.getCaller() != worker) {
        unservedCalls.add(call);
        continue;
      }
      // A caller has used only the first response, although a late duplicate may get another.
      WorkerCall request = call.toBuilder().clearResponse().build();
      responsesByCall.putIfAbsent(request, call.getResponse());
      unrepeatedCalls.add(request);
    }
  }

  private byte[] answerCall(UnaryOperator<byte[]> handler, byte[] message) {
    WorkerRequest request =
        Messages.parseMessage(WorkerRequest.parser(), UnsafeByteOperations.unsafeWrap(message));
    WorkerCall call = request.getCall();
    boolean isOwnCall = call.getCaller() == worker;
    if (!isOwnCall && !isCurrent(request, host.state().getAssignment())) {
      return new byte[0];
    }
    ByteString response =
        UnsafeByteOperations.unsafeWrap(
            encodePayload(handler.apply(decodePayload(call.getRequest()))));
    if (!isOwnCall) {
      host.log().addCall(call.toBuilder().setResponse(response).build());
    }
    return WorkerResponse.newBuilder().setData(response).build().toByteArray();
  }

  /** Whether both ends of {@code request} are the primaries, and this instance is one of them. */
  private boolean isCurrent(WorkerRequest request, WorkerAssignment assignment) {
    WorkerCall call = request.getCall();
    return assignment.getGeneration(call.getCaller()) == request.getCallerGeneration()
        && assignment.getGeneration(call.getCallee()) == request.getCalleeGeneration()
        && assignment.getGeneration(worker) == generation.getNow(-1);
  }

  private void sendCall(WorkerCall call, CompletableFuture<ByteString> result, long startNanos) {
    var batch =
        new CallBatch(
            host, RetryTimeouts.computeTimeout(host.scheduler().getNanoTime() - startNanos));
    addCall(call, result, batch, startNanos);
    batch.sendCalls();
  }

  /** Repeats {@code call} until it is answered, also on another node if its callee moves. */
  private void addCall(
      WorkerCall call, CompletableFuture<ByteString> result, CallBatch batch, long startNanos) {
    if (mailbox.isClosed()) {
      return;
    }
    CompletableFuture<?> change = host.state().getNextAssignment();
    WorkerAssignment assignment = host.state().getAssignment();
    int node = assignment.getNode(call.getCallee());
    WorkerRequest request =
        WorkerRequest.newBuilder()
            .setCall(call)
            .setCallerGeneration(generation.resultNow())
            .setCalleeGeneration(assignment.getGeneration(call.getCallee()))
            .build();
    CompletableFuture<WorkerResponse> attempt = batch.addCall(node, request);
    if (!host.log().isDropped()) {
      endAttemptOnMove(request, attempt, change);
    }
    Futures.onCompletion(
        attempt,
        (response, failure) -> {
          if (failure == null && response.hasData() && tryLogCall(request, node, response)) {
            result.complete(response.getData());
          } else if (!isCurrent(request, host.state().getAssignment())) {
            host.scheduler()
                .schedule(
                    MOVE_RETRY_DELAY, () -> sendCall(call, result, host.scheduler().getNanoTime()));
          } else if (failure != null && failure.getCode() == ErrorCode.FENCED) {
            result.completeExceptionally(createMismatch("makes another call"));
          } else if (failure != null && !failure.getCode().isRetryable()) {
            result.completeExceptionally(failure);
          } else {
            if (failure != null && failure.getCode() == ErrorCode.TIMEOUT) {
              // The callee may only be late. If it is unreachable, this fails the exchange.
              host.pinger().accept(node);
            }
            host.scheduler()
                .schedule(
                    failure == null ? MOVE_RETRY_DELAY : RETRY_DELAY,
                    () -> sendCall(call, result, startNanos));
          }
        });
  }

  /** A lost machine would let the call run into its timeout. */
  private void endAttemptOnMove(
      WorkerRequest request,
      CompletableFuture<WorkerResponse> attempt,
      CompletableFuture<?> change) {
    var _ =
        CompletableFuture.anyOf(change, attempt)
            .thenRun(() -> {
              if (attempt.isDone()) {
                return;
              }
              CompletableFuture<?> nextChange = host.state().getNextAssignment();
              if (isCurrent(request, host.state().getAssignment())) {
                endAttemptOnMove(request, attempt, nextChange);
              } else {
                attempt.complete(WorkerResponse.getDefaultInstance());
              }
            });
  }

  private boolean tryLogCall(WorkerRequest request, int node, WorkerResponse response) {
    // The lock orders the log's entry before a new assignment, and so before the replay of an end.
    synchronized (host.state()) {
      if (!isCurrent(request, host.state().getAssignment())) {
        return false;
      }
      if (node != host.localNode()) {
        host.log().addCall(request.getCall().toBuilder().setResponse(response.getData()).build());
      }
      return true;
    }
  }

  private FdRepairException createMismatch(String difference) {
    return Replay.createMismatch(
        "worker %d %s after %d rounds".formatted(worker, difference, getServer().getInterval()));
  }
}
