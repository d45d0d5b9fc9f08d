package dev.fdrepair.server.shard.state;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one replica that wait for a {@link Blocker}. A callback cannot be removed from a
 * future, so each future gets one for all requests, and a request that has timed out leaves nothing
 * behind. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity.
final class BlockedRequests {
  private final Scheduler scheduler;

  /** The keys are weak, because a future of a replaced state may never complete. */
  private final Map<CompletableFuture<?>, Set<Waiter>> waitersByFuture = new WeakHashMap<>();

  private static final class Waiter {
    final Blocker blocker;
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    @Nullable Set<Waiter> siblings;

    Waiter(Blocker blocker) {
      this.blocker = blocker;
    }
  }

  BlockedRequests(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Yields false after {@code timeout}, or if a future of {@code blocker} has failed. */
  CompletableFuture<Boolean> awaitRelease(Blocker blocker, Duration timeout) {
    var waiter = new Waiter(blocker);
    Scheduler.Timer timer =
        scheduler.schedule(
            timeout,
            () -> {
              waiter.result.complete(false);
              removeWaiter(waiter);
            });
    Futures.onCompletion(waiter.result, (_, _) -> timer.cancel());
    resumeWaiter(waiter);
    return waiter.result;
  }

  private void resumeWaiter(Waiter waiter) {
    waiter
        .blocker
        .findPendingFuture()
        .ifPresentOrElse(future -> addWaiter(future, waiter), () -> waiter.result.complete(true));
  }

  private void addWaiter(CompletableFuture<?> future, Waiter waiter) {
    boolean isFirstWaiter;
    synchronized (this) {
      if (waiter.result.isDone()) {
        return;
      }
      isFirstWaiter = !waitersByFuture.containsKey(future);
      waiter.siblings = waitersByFuture.computeIfAbsent(future, _ -> new LinkedHashSet<>());
      waiter.siblings.add(waiter);
    }
    if (isFirstWaiter) {
      Futures.onCompletion(
          future,
          (_, failure) ->
              removeWaiters(future)
                  .forEach(
                      failure == null
                          ? this::resumeWaiter
                          : failed -> failed.result.complete(false)));
    }
  }

  private synchronized void removeWaiter(Waiter waiter) {
    if (waiter.siblings != null) {
      waiter.siblings.remove(waiter);
    }
  }

  private synchronized List<Waiter> removeWaiters(CompletableFuture<?> future) {
    Set<Waiter> waiters = waitersByFuture.remove(future);
    return waiters == null ? List.of() : List.copyOf(waiters);
  }
}
