package dev.fdrepair.server.load;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers the polls of work that can outlast an RPC timeout. */
public final class LongPoll {
  static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** For a poll without progress to report. A client has one per load and shard. */
  static final Duration MAX_SILENT_WAIT = Duration.ofSeconds(5);

  private LongPoll() {}

  /** Yields {@code result}, or the value of {@code progress} if that takes more than a second. */
  public static <R> CompletableFuture<R> awaitResult(
      Scheduler scheduler, CompletableFuture<R> result, Supplier<R> progress) {
    return awaitResult(scheduler, result, MAX_WAIT, progress);
  }

  static <R> CompletableFuture<R> awaitResult(
      Scheduler scheduler, CompletableFuture<R> result, Duration maxWait, Supplier<R> progress) {
    CompletableFuture<R> response = result.copy();
    Scheduler.Timer timer = scheduler.schedule(maxWait, () -> response.complete(progress.get()));
    Futures.onCompletion(response, (_, _) -> timer.cancel());
    return response;
  }
}
