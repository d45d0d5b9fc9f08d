package dev.fdrepair.core.env;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the system calls that prefetch single pages to a number that the pages which really were
 * missing have justified. Thread-safe.
 */
final class PrefetchBudget {
  /** A call takes 1 to 3 µs, and a page fault that waits for the disk about 150 µs. */
  private static final int CALLS_PER_MISSING_PAGE = 50;

  private final AtomicLong remainingCallCount = new AtomicLong();

  /** Starts an interval, after one in which {@code pageCount} pages were read from the disk. */
  void startInterval(long pageCount) {
    remainingCallCount.set(CALLS_PER_MISSING_PAGE * pageCount);
  }

  /** Returns whether the current interval has calls left, and charges {@code callCount} if so. */
  boolean tryAcquireCalls(long callCount) {
    return remainingCallCount.get() > 0 && remainingCallCount.getAndAdd(-callCount) > 0;
  }
}
