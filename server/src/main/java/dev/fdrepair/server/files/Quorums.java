package dev.fdrepair.server.files;

import dev.fdrepair.core.env.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Sends a request to a group's voters and waits for a majority. */
public final class Quorums {
  private Quorums() {}

  /**
   * Calls {@code request} for each voter except {@code localNode}, which counts as a success. The
   * result completes once a majority has succeeded, and fails once that has become impossible.
   */
  public static CompletableFuture<Void> awaitMajority(
      List<Integer> voters, int localNode, IntFunction<CompletableFuture<?>> request) {
    var result = new CompletableFuture<Void>();
    int majority = voters.size() / 2 + 1;
    var successCount = new AtomicInteger();
    var failureCount = new AtomicInteger();
    for (int node : voters) {
      CompletableFuture<?> response =
          node == localNode ? CompletableFuture.completedFuture(true) : request.apply(node);
      Futures.onCompletion(
          response,
          (_, failure) -> {
            if (failure == null && successCount.incrementAndGet() == majority) {
              result.complete(null);
            } else if (failure != null
                && failureCount.incrementAndGet() > voters.size() - majority) {
              result.completeExceptionally(failure);
            }
          });
    }
    return result;
  }
}
