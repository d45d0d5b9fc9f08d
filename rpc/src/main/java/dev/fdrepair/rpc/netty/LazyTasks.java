package dev.fdrepair.rpc.netty;

import io.netty.util.concurrent.AbstractEventExecutor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives tasks to an event loop without waking it for each. Thread-safe. */
final class LazyTasks {
  static final Duration MAX_DELAY = Duration.ofMillis(750);

  private final AbstractEventExecutor eventLoop;
  private final AtomicBoolean hasTimer = new AtomicBoolean();

  LazyTasks(AbstractEventExecutor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code task} when the event loop next wakes, which is within {@link #MAX_DELAY}. */
  void addTask(Runnable task) {
    eventLoop.lazyExecute(task);
    if (!hasTimer.getAndSet(true)) {
      var _ =
          eventLoop.schedule(() -> hasTimer.set(false), MAX_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }
  }
}
