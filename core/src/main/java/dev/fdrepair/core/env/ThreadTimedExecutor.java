package dev.fdrepair.core.env;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one thread of a pool for as long as it has an action or a timer. That thread waits for the
 * timers itself, so an action that sets or cancels one wakes no other thread. Thread-safe.
 */
final class ThreadTimedExecutor implements TimedExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadTimedExecutor.class);

  private final String name;
  private final Executor pool;
  private final BooleanSupplier isClosed;
  private final Queue<Runnable> actions = new ArrayDeque<>();
  private final NavigableSet<PendingTimer> timers = new TreeSet<>();
  private long timerCount;
  private boolean hasWorker;

  /** The worker, while it waits for the first of {@link #timers}. */
  private @Nullable Thread parkedWorker;

  private record PendingTimer(long deadlineNanos, long sequence, Runnable action)
      implements Comparable<PendingTimer> {
    @Override
    public int compareTo(PendingTimer other) {
      return deadlineNanos == other.deadlineNanos
          ? Long.compare(sequence, other.sequence)
          : Long.signum(deadlineNanos - other.deadlineNanos);
    }
  }

  /** {@code pool} must interrupt its threads after {@code isClosed} has become true. */
  ThreadTimedExecutor(String name, Executor pool, BooleanSupplier isClosed) {
    this.name = name;
    this.pool = pool;
    this.isClosed = isClosed;
  }

  @Override
  public void execute(Runnable action) {
    synchronized (this) {
      actions.add(action);
    }
    wakeWorker();
  }

  @Override
  public Scheduler.Timer schedule(Duration delay, Runnable action) {
    PendingTimer timer;
    synchronized (this) {
      timer = new PendingTimer(System.nanoTime() + delay.toNanos(), timerCount++, action);
      timers.add(timer);
    }
    wakeWorker();
    return () -> cancelTimer(timer);
  }

  private synchronized void cancelTimer(PendingTimer timer) {
    timers.remove(timer);
  }

  private void wakeWorker() {
    Thread worker;
    boolean needsWorker;
    synchronized (this) {
      worker = parkedWorker;
      parkedWorker = null;
      needsWorker = !hasWorker;
      hasWorker = true;
    }
    if (needsWorker) {
      pool.execute(this::runActions);
    } else {
      LockSupport.unpark(worker);
    }
  }

  private void runActions() {
    for (Runnable action = takeAction(); action != null; action = takeAction()) {
      try {
        action.run();
      } catch (RuntimeException | Error failure) {
        LOGGER.error("An action of executor {} failed", name, failure);
      }
    }
  }

  /** Returns null, and gives up the thread, once there is nothing to wait for. */
  private @Nullable Runnable takeAction() {
    while (true) {
      // An interrupt would close the files of the next action.
      var _ = Thread.interrupted();
      long waitNanos;
      synchronized (this) {
        parkedWorker = null;
        if (isClosed.getAsBoolean()) {
          timers.clear();
        }
        long nowNanos = System.nanoTime();
        while (!timers.isEmpty() && timers.first().deadlineNanos() - nowNanos <= 0) {
          actions.add(timers.removeFirst().action());
        }
        if (!actions.isEmpty()) {
          return actions.remove();
        }
        if (timers.isEmpty()) {
          hasWorker = false;
          return null;
        }
        waitNanos = timers.first().deadlineNanos() - nowNanos;
        parkedWorker = Thread.currentThread();
      }
      LockSupport.parkNanos(this, waitNanos);
    }
  }
}
