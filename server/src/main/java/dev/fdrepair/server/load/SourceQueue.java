package dev.fdrepair.server.load;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Starts the tasks that read a node's sources in order of arrival, one per core. Concurrent loads
 * then reach their commit one after another, while the later ones use the cores. If all shared the
 * cores, they would queue for the table's lock together, and starve the clients' requests before.
 * Thread-safe.
 */
final class SourceQueue {
  /** A task that is large or blocked delays the next one by no more than this. */
  private static final Duration MAX_SLOT_DURATION = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Queue<CompletableFuture<Boolean>> waitingTasks = new ArrayDeque<>();
  private int usedSlotCount;

  SourceQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  <T> CompletableFuture<T> submitTask(Callable<T> task) {
    return acquireSlot()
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

  private synchronized CompletableFuture<Boolean> acquireSlot() {
    var slot = new CompletableFuture<Boolean>();
    if (usedSlotCount < scheduler.getParallelism()) {
      usedSlotCount++;
      slot.complete(true);
    } else {
      waitingTasks.add(slot);
    }
    return slot;
  }

  private void releaseSlot() {
    CompletableFuture<Boolean> next;
    synchronized (this) {
      next = waitingTasks.poll();
      if (next == null) {
        usedSlotCount--;
        return;
      }
    }
    next.complete(true);
  }
}
