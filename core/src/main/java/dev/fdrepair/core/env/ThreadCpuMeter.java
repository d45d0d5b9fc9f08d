package dev.fdrepair.core.env;

import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.Set;

/** Sums the CPU time of a pool's threads while the {@link Trace} is enabled. Thread-safe. */
final class ThreadCpuMeter {
  private final Set<Long> threadIds = new HashSet<>();
  private long endedThreadNanos;

  /** Runs {@code body}, which is all that the calling thread ever runs. */
  void runThread(Runnable body) {
    if (!Trace.IS_ENABLED) {
      body.run();
      return;
    }
    long threadId = Thread.currentThread().threadId();
    synchronized (this) {
      threadIds.add(threadId);
    }
    try {
      body.run();
    } finally {
      synchronized (this) {
        threadIds.remove(threadId);
        endedThreadNanos += readCpuNanos(threadId);
      }
    }
  }

  synchronized long getCpuNanos() {
    long nanos = endedThreadNanos;
    for (long threadId : threadIds) {
      nanos += readCpuNanos(threadId);
    }
    return nanos;
  }

  private static long readCpuNanos(long threadId) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
  }
}
