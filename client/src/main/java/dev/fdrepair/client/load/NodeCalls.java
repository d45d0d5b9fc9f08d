package dev.fdrepair.client.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Calls an idempotent method on one particular node, and retries while the node is unreachable. */
public record NodeCalls(Scheduler scheduler, Transport transport) {
  /** For work that only this node can do: long enough for the node to restart. */
  public static final Duration NODE_RETRY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /**
   * Retries for {@code retryTimeout}, and for as long as the node reports a full queue. Completing
   * the result ends the retries.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      int nodeId, Method<Q, R> method, Q request, Duration retryTimeout) {
    var result = new CompletableFuture<R>();
    retryCall(
        () -> transport.call(nodeId, method, request, CALL_TIMEOUT),
        scheduler.getNanoTime(),
        retryTimeout,
        result);
    return result;
  }

  /** Repeats {@code call} until {@code isFinal} accepts its response. */
  public static <R> CompletableFuture<R> pollUntil(
      Supplier<CompletableFuture<R>> call, Predicate<R> isFinal) {
    return call.get()
        .thenCompose(response ->
            isFinal.test(response)
                ? CompletableFuture.completedFuture(response)
                : pollUntil(call, isFinal));
  }

  /** Blocks until all {@code futures} have succeeded or any one has failed. */
  public <R> List<R> awaitAll(List<CompletableFuture<R>> futures) {
    return scheduler.await(Futures.collectResults(futures));
  }

  /** Returns {@code cause} if a retry can succeed, and otherwise throws it. */
  @CanIgnoreReturnValue
  static FdRepairException requireRetryable(Throwable cause) {
    FdRepairException failure = FdRepairException.from(cause);
    if (!failure.getCode().isRetryable()) {
      throw failure;
    }
    return failure;
  }

  private <R> void retryCall(
      Supplier<CompletableFuture<R>> call,
      long startNanos,
      Duration retryTimeout,
      CompletableFuture<R> result) {
    Futures.onCompletion(
        call.get(),
        (response, failure) -> {
          if (failure == null) {
            result.complete(response);
            return;
          }
          long nowNanos = scheduler.getNanoTime();
          long retryStartNanos = failure.getCode() == ErrorCode.OVERLOADED ? nowNanos : startNanos;
          if (failure.getCode().isRetryable()
              && !result.isDone()
              && nowNanos - retryStartNanos < retryTimeout.toNanos()) {
            scheduler.schedule(
                RETRY_DELAY, () -> retryCall(call, retryStartNanos, retryTimeout, result));
          } else {
            result.completeExceptionally(failure);
          }
        });
  }
}
