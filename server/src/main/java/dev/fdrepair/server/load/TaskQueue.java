package dev.fdrepair.server.load;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Starts tasks in the order of their priorities, one per core. Thirty concurrent loads would
 * otherwise have so many runnable threads that requests wait for a core, whatever their priority.
 * Thread-safe.
 */
final class TaskQueue {
  /** A task that is large or blocked delays the next one by no more than this. */
  private static final Duration MAX_SLOT_DURATION = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::priority).thenComparingLong(Waiter::tieBreaker));
  private int usedSlotCount;

  private record Waiter(long priority, long tieBreaker, CompletableFuture<Boolean> slot) {}

  TaskQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Calls {@code starter}, which must not block, after those with a lower {@code priority}. */
  <T> CompletableFuture<T> submitTask(
      long priority, long tieBreaker, Supplier<CompletableFuture<T>> starter) {
    return acquireSlot(priority, tieBreaker)
        .thenCompose(_ -> {
          var slotEnd = new CompletableFuture<Boolean>();
          Futures.onCompletion(slotEnd, (_, _) -> releaseSlot());
          Scheduler.Timer timer =
              scheduler.schedule(MAX_SLOT_DURATION, () -> slotEnd.complete(true));
          return starter
              .get()
              .whenComplete((_, _) -> {
                timer.cancel();
                slotEnd.complete(true);
              });
        });
  }

  synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized CompletableFuture<Boolean> acquireSlot(long priority, long tieBreaker) {
    var slot = new CompletableFuture<Boolean>();
    if (usedSlotCount < scheduler.getParallelism()) {
      usedSlotCount++;
      slot.complete(true);
    } else {
      waiters.add(new Waiter(priority, tieBreaker, slot));
    }
    return slot;
  }

  private void releaseSlot() {
    Waiter next;
    synchronized (this) {
      next = waiters.poll();
      if (next == null) {
        usedSlotCount--;
        return;
      }
    }
    next.slot().complete(true);
  }
}
