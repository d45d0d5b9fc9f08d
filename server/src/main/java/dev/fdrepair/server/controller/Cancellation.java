package dev.fdrepair.server.controller;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts the waits of the tasks that share it. The first cancellation reason is final, and
 * every current and later wait throws it. Thread-safe.
 */
public final class Cancellation {
  private final Scheduler scheduler;
  private final List<Consumer<FdRepairException>> listeners = new ArrayList<>();
  private volatile @Nullable FdRepairException reason;

  public Cancellation(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void cancel(FdRepairException newReason) {
    List<Consumer<FdRepairException>> currentListeners;
    synchronized (this) {
      if (reason != null) {
        return;
      }
      reason = newReason;
      currentListeners = List.copyOf(listeners);
    }
    currentListeners.forEach(listener -> listener.accept(newReason));
  }

  public boolean isCancelled() {
    return reason != null;
  }

  public void throwIfCancelled() {
    FdRepairException currentReason = reason;
    if (currentReason != null) {
      throw currentReason;
    }
  }

  /** Blocks the calling task until {@code future} completes or this object is cancelled. */
  @CanIgnoreReturnValue
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    CompletableFuture<T> dependent = future.copy();
    Consumer<FdRepairException> listener = dependent::completeExceptionally;
    synchronized (this) {
      throwIfCancelled();
      listeners.add(listener);
    }
    try {
      return scheduler.await(dependent);
    } finally {
      synchronized (this) {
        listeners.remove(listener);
      }
    }
  }

  /** Returns the results of all {@code futures}, or throws the first failure without waiting. */
  @CanIgnoreReturnValue
  public <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
    return await(Futures.collectResults(futures));
  }

  public void sleep(Duration duration) {
    var elapsed = new CompletableFuture<Boolean>();
    scheduler.schedule(duration, () -> elapsed.complete(true));
    await(elapsed);
  }
}
