package dev.fdrepair.server.shard;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Bounds the requests of one kind that a node works on, and refuses the others. Thread-safe. */
final class RequestLimiter {
  private final String requestKind;
  private final int limit;
  private final Semaphore permits;

  RequestLimiter(String requestKind, int limit) {
    this.requestKind = requestKind;
    this.limit = limit;
    this.permits = new Semaphore(limit);
  }

  /** Returns a handler that throws OVERLOADED instead of exceeding the limit. */
  <Q, R> Function<Q, CompletableFuture<R>> limitHandler(Function<Q, CompletableFuture<R>> handler) {
    return request -> {
      if (!permits.tryAcquire()) {
        throw new FdRepairException(
            ErrorCode.OVERLOADED,
            "the node already has %d incomplete %s".formatted(limit, requestKind));
      }
      return CompletableFuture.completedFuture(request)
          .thenCompose(handler)
          .whenComplete((_, _) -> permits.release());
    };
  }
}
