package dev.fdrepair.storage.directory;

import com.google.common.base.Throwables;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.storage.file.ReadScope;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets idle cores help with a loop. Unlike {@link Scheduler#runInParallel}, it never waits for a
 * task to start, so its caller may hold a lock or be a callback. The loop must wait for nothing.
 */
public final class HelperTasks {
  private final Runnable helperLoop;
  private int activeCount;
  private boolean isClosed;
  private @Nullable Throwable failure;

  private HelperTasks(Runnable helperLoop) {
    this.helperLoop = helperLoop;
  }

  /**
   * Runs {@code ownLoop}, and meanwhile {@code helperLoop} on up to {@code maxHelperCount} tasks,
   * each in a {@link ReadScope}. The loops take their work from a shared counter. Returns, or
   * throws one of the failures, once all that have started have ended.
   */
  public static void runLoops(
      Scheduler scheduler, int maxHelperCount, Runnable ownLoop, Runnable helperLoop) {
    var tasks = new HelperTasks(helperLoop);
    for (int count = Math.min(maxHelperCount, scheduler.getParallelism() - 1); count > 0; count--) {
      var _ = scheduler.startBackgroundTask("helper", Executors.callable(tasks::runHelper));
    }
    try {
      ownLoop.run();
    } finally {
      tasks.awaitHelpers();
    }
  }

  /** Calls {@code action} for every index in {@code [0, count)}. */
  public static void runIndexes(
      Scheduler scheduler, int maxHelperCount, int count, IntConsumer action) {
    var nextIndex = new AtomicInteger();
    Runnable loop =
        () -> {
          for (int i = nextIndex.getAndIncrement(); i < count; i = nextIndex.getAndIncrement()) {
            action.accept(i);
          }
        };
    runLoops(scheduler, Math.min(maxHelperCount, count - 1), loop, loop);
  }

  /**
   * Has {@code loop} drain {@code items}, on the calling task and on up to {@code maxHelperCount}
   * helpers that get a {@link BuilderPermit} without waiting.
   */
  public static <T> void runBuilders(
      TableFiles files, int maxHelperCount, List<T> items, Consumer<Queue<T>> loop) {
    Queue<T> queue = new ConcurrentLinkedQueue<>(items);
    runLoops(
        files.getScheduler(),
        Math.min(maxHelperCount, items.size() - 1),
        () -> loop.accept(queue),
        () -> {
          try (var permit = new BuilderPermit(files.getLimits())) {
            if (permit.tryAcquire()) {
              loop.accept(queue);
            }
          }
        });
  }

  private void runHelper() {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      activeCount++;
    }
    try {
      ReadScope.runVerified(helperLoop);
    } catch (RuntimeException | Error helperFailure) {
      synchronized (this) {
        failure = helperFailure;
      }
    } finally {
      synchronized (this) {
        activeCount--;
        notifyAll();
      }
    }
  }

  /** The helpers use the caller's lease, so an interrupt cannot end the wait. */
  private synchronized void awaitHelpers() {
    isClosed = true;
    boolean isInterrupted = false;
    while (activeCount > 0) {
      try {
        wait();
      } catch (InterruptedException _) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }
}
