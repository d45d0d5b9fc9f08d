package dev.fdrepair.server.raft.transport;

import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;

/**
 * Detects the requests that a {@link PreferredQuorum} has not answered in time. All requests share
 * one timer, because scheduling one for each would wake the timer thread twice. Thread-safe.
 */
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

  private final Scheduler scheduler;

  /** In order of their start. A timer is scheduled if and only if the queue is not empty. */
  private final Queue<Request> requests = new ArrayDeque<>();

  private long delayNanos = MIN_DELAY_NANOS;

  private record Request(Future<?> result, long deadlineNanos, Runnable hedge) {}

  public HedgeTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code hedge} on the timer thread, unless {@code result} completes within the delay. */
  public synchronized void addRequest(Future<?> result, Runnable hedge) {
    if (requests.isEmpty()) {
      scheduler.schedule(Duration.ofNanos(delayNanos), this::runOverdueHedges);
    }
    requests.add(new Request(result, scheduler.getNanoTime() + delayNanos, hedge));
  }

  private void runOverdueHedges() {
    takeOverdueHedges().forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeOverdueHedges() {
    List<Runnable> hedges = new ArrayList<>();
    long nowNanos = scheduler.getNanoTime();
    int previousCount = requests.size();
    requests.removeIf(request -> request.result().isDone());
    int timelyCount = previousCount - requests.size();
    while (!requests.isEmpty() && requests.element().deadlineNanos() - nowNanos <= 0) {
      hedges.add(requests.remove().hedge());
    }
    delayNanos =
        Math.clamp(
            delayNanos + STEP_NANOS * ((long) STEPS_PER_HEDGE * hedges.size() - timelyCount),
            MIN_DELAY_NANOS,
            MAX_DELAY_NANOS);
    if (!requests.isEmpty()) {
      Duration delay = Duration.ofNanos(requests.element().deadlineNanos() - nowNanos);
      scheduler.schedule(delay, this::runOverdueHedges);
    }
    return hedges;
  }
}
