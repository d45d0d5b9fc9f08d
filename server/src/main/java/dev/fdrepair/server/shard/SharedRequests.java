package dev.fdrepair.server.shard;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Lets a retry wait for the equal request that is still running. Work that outlasts the caller's
 * timeout would otherwise start again with every retry, and never be reported as done. Thread-safe.
 */
final class SharedRequests<Q, R> {
  private final Function<Q, CompletableFuture<R>> handler;
  private final Map<Q, CompletableFuture<R>> runningRequests = new ConcurrentHashMap<>();

  SharedRequests(Function<Q, CompletableFuture<R>> handler) {
    this.handler = handler;
  }

  CompletableFuture<R> handleRequest(Q request) {
    var trigger = new CompletableFuture<Q>();
    CompletableFuture<R> response =
        trigger
            .thenCompose(handler)
            .whenComplete((_, _) -> runningRequests.keySet().remove(request));
    CompletableFuture<R> runningResponse = runningRequests.putIfAbsent(request, response);
    if (runningResponse != null) {
      return runningResponse;
    }
    trigger.complete(request);
    return response;
  }
}
