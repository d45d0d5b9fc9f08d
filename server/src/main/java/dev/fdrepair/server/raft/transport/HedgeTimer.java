package dev.fdrepair.server.raft.transport;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/** Detects the requests that a {@link PreferredQuorum} has not answered in time. Thread-safe. */
public final class HedgeTimer {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(7).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  /**
   * A hedge lengthens the delay by this many steps, and a timely answer shortens it by one. So
   * about a tenth of the requests are hedged, where a fixed delay would double the messages on a
   * slow network.
   */
  private static final int STEPS_PER_HEDGE = 9;

  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos() / 10;

  private final BiFunction<Duration, Runnable, Scheduler.Timer> timerFactory;
  private volatile long delayNanos = MIN_DELAY_NANOS;

  /**
   * {@code timerFactory} should use the thread that starts and completes the requests, because a
   * timer on any other would wake that thread twice per request.
   */
  public HedgeTimer(BiFunction<Duration, Runnable, Scheduler.Timer> timerFactory) {
    this.timerFactory = timerFactory;
  }

  /** Runs {@code hedge} in a timer, unless {@code result} completes within the delay. */
  public void addRequest(CompletableFuture<?> result, Runnable hedge) {
    var isDecided = new AtomicBoolean();
    Scheduler.Timer timer =
        timerFactory.apply(
            Duration.ofNanos(delayNanos),
            () -> {
              if (!isDecided.getAndSet(true)) {
                adjustDelay(STEPS_PER_HEDGE);
                hedge.run();
              }
            });
    Futures.onCompletion(
        result,
        (_, _) -> {
          if (!isDecided.getAndSet(true)) {
            timer.cancel();
            adjustDelay(-1);
          }
        });
  }

  private synchronized void adjustDelay(int stepCount) {
    delayNanos = Math.clamp(delayNanos + STEP_NANOS * stepCount, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  }
}
