package dev.fdrepair.server.shard.index;

import dev.fdrepair.core.env.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one round of requests at a time, and gives each caller the result of a round that has
 * started after its call. Thread-safe.
 */
final class SharedRounds<T> {
  private CompletableFuture<?> lastRound = CompletableFuture.allOf();

  /** The round that waits for the running one. */
  private @Nullable CompletableFuture<T> nextRound;

  /** Calls {@code starter} later, unless another caller's round has yet to start. */
  CompletableFuture<T> joinNextRound(Supplier<CompletableFuture<T>> starter) {
    var start = new CompletableFuture<Boolean>();
    CompletableFuture<?> previousRound;
    CompletableFuture<T> round;
    synchronized (this) {
      if (nextRound != null) {
        return nextRound;
      }
      round = start.thenCompose(_ -> starter.get());
      previousRound = lastRound;
      lastRound = round;
      nextRound = round;
    }
    Futures.onCompletion(
        previousRound,
        (_, _) -> {
          synchronized (this) {
            nextRound = null;
          }
          start.complete(true);
        });
    return round;
  }
}
