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
  private static final Duration HEDGE_DELAY = Duration.ofMillis(7);

  private final Scheduler scheduler;

  /** In order of deadline. A timer is scheduled if and only if the queue is not empty. */
  private final Queue<Request> requests = new ArrayDeque<>();

  private record Request(Future<?> result, long deadlineNanos, Runnable hedge) {}

  public HedgeTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code hedge} on the timer thread, unless {@code result} completes within the delay. */
  public synchronized void addRequest(Future<?> result, Runnable hedge) {
    if (requests.isEmpty()) {
      scheduler.schedule(HEDGE_DELAY, this::runOverdueHedges);
    }
    requests.add(new Request(result, scheduler.getNanoTime() + HEDGE_DELAY.toNanos(), hedge));
  }

  private void runOverdueHedges() {
    takeOverdueHedges().forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeOverdueHedges() {
    List<Runnable> hedges = new ArrayList<>();
    long nowNanos = scheduler.getNanoTime();
    requests.removeIf(request -> request.result().isDone());
    while (!requests.isEmpty() && requests.element().deadlineNanos() - nowNanos <= 0) {
      hedges.add(requests.remove().hedge());
    }
    if (!requests.isEmpty()) {
      Duration delay = Duration.ofNanos(requests.element().deadlineNanos() - nowNanos);
      scheduler.schedule(delay, this::runOverdueHedges);
    }
    return hedges;
  }
}
