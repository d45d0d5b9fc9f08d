package dev.fdrepair.bench.job;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Sends requests at a fixed rate, whether or not earlier ones have completed, and measures each
 * latency from the time at which the request was due.
 */
final class OpenLoopDriver {
  /** Waking a network thread can take 50 microseconds, so one thread falls behind at high rates. */
  private static final int MAX_RATE_PER_THREAD = 5_000;

  private final Semaphore completions = new Semaphore(0);
  private final List<CompletableFuture<Integer>> sentCounts = new ArrayList<>();
  private volatile LatencyWindow window = new LatencyWindow();
  private volatile boolean isStopped;

  OpenLoopDriver(
      Scheduler scheduler, int requestsPerSecond, Supplier<CompletableFuture<?>> sender) {
    int threadCount = Math.ceilDiv(requestsPerSecond, MAX_RATE_PER_THREAD);
    for (int thread = 0; thread < threadCount; thread++) {
      int threadRate = (requestsPerSecond + thread) / threadCount;
      sentCounts.add(scheduler.startTask("open-loop", () -> sendRequests(threadRate, sender)));
    }
  }

  /** Returns a new window, which receives the requests from now until the next call. */
  LatencyWindow startWindow() {
    var newWindow = new LatencyWindow();
    window = newWindow;
    return newWindow;
  }

  /** Stops sending, and returns when every request has completed. */
  void stopAndDrain() {
    isStopped = true;
    sentCounts.forEach(sentCount -> completions.acquireUninterruptibly(sentCount.join()));
  }

  private int sendRequests(int requestsPerSecond, Supplier<CompletableFuture<?>> sender) {
    long startNanos = System.nanoTime();
    int count = 0;
    while (!isStopped) {
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(count) / requestsPerSecond;
      long remainingNanos = dueNanos - System.nanoTime();
      if (remainingNanos > 0) {
        LockSupport.parkNanos(remainingNanos);
        continue;
      }
      LatencyWindow requestWindow = window;
      Futures.onCompletion(
          sender.get(),
          (_, failure) -> {
            requestWindow.recordRequest(System.nanoTime() - dueNanos, failure != null);
            completions.release();
          });
      count++;
    }
    return count;
  }
}
