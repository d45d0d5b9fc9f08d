package dev.fdrepair.core.env;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Starts tasks in the order of their priorities, on half of the cores, because a node has two
 * queues for loads, and a compaction has helpers. With more runnable threads, a garbage collection
 * waits for those that have no core, and all requests with it; see journal/design/merge-latency.md.
 * Thread-safe.
 */
public final class TaskQueue {
  /** A task that is large or blocked delays the next one by no more than this. */
  private static final Duration MAX_SLOT_DURATION = Duration.ofSeconds(10);

  /** With two cores, one queue of loads may use both, because the other is often empty. */
  private static final int MIN_LOAD_SLOT_COUNT = 2;

  private final Scheduler scheduler;
  private final int minSlotCount;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::priority).thenComparingLong(Waiter::tieBreaker));
  private int usedSlotCount;

  private record Waiter(long priority, long tieBreaker, CompletableFuture<Boolean> slot) {}

  public TaskQueue(Scheduler scheduler) {
    this(scheduler, MIN_LOAD_SLOT_COUNT);
  }

  public TaskQueue(Scheduler scheduler, int minSlotCount) {
    this.scheduler = scheduler;
    this.minSlotCount = minSlotCount;
  }

  /** Calls {@code starter}, which must not block, after those with a lower {@code priority}. */
  public <T> CompletableFuture<T> submitTask(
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

  public synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized CompletableFuture<Boolean> acquireSlot(long priority, long tieBreaker) {
    var slot = new CompletableFuture<Boolean>();
    int coreCount = scheduler.getParallelism();
    if (usedSlotCount < Math.min(coreCount, Math.max(minSlotCount, Math.ceilDiv(coreCount, 2)))) {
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
