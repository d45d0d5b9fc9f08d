package dev.fdrepair.server.load;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Starts the tasks that read a node's sources, one per core, and in the same order on all nodes.
 * Concurrent loads then reach their commit one after another, while the later ones use the cores.
 * Otherwise each would be the last on some node, and all would queue for the table's lock together.
 * Thread-safe.
 */
final class SourceQueue {
  /** A task that is large or blocked delays the next one by no more than this. */
  private static final Duration MAX_SLOT_DURATION = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::startTimeMillis).thenComparingLong(Waiter::uploadId));
  private int usedSlotCount;

  private record Waiter(long startTimeMillis, long uploadId, CompletableFuture<Boolean> slot) {}

  SourceQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  <T> CompletableFuture<T> submitTask(long startTimeMillis, long uploadId, Callable<T> task) {
    return acquireSlot(startTimeMillis, uploadId)
        .thenCompose(_ -> {
          var slotEnd = new CompletableFuture<Boolean>();
          Futures.onCompletion(slotEnd, (_, _) -> releaseSlot());
          Scheduler.Timer timer =
              scheduler.schedule(MAX_SLOT_DURATION, () -> slotEnd.complete(true));
          return scheduler
              .startBackgroundTask("load-source", task)
              .whenComplete((_, _) -> {
                timer.cancel();
                slotEnd.complete(true);
              });
        });
  }

  synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized CompletableFuture<Boolean> acquireSlot(long startTimeMillis, long uploadId) {
    var slot = new CompletableFuture<Boolean>();
    if (usedSlotCount < scheduler.getParallelism()) {
      usedSlotCount++;
      slot.complete(true);
    } else {
      waiters.add(new Waiter(startTimeMillis, uploadId, slot));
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
