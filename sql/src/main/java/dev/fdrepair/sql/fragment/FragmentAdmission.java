package dev.fdrepair.sql.fragment;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets a limited number of fragments compute their first page, in the order of their arrival. If
 * all started at once, they would exhaust the pool halfway and fail each other. Thread-safe.
 */
final class FragmentAdmission {
  private final Semaphore permits;
  private final Duration stallTimeout;

  /** Held by the oldest waiting fragment. */
  private final ReentrantLock queueLock = new ReentrantLock(true);

  /**
   * @param stallTimeout after which the oldest waiting fragment starts without a permit, so that
   *     long queries do not exclude short ones
   */
  FragmentAdmission(int permitCount, Duration stallTimeout) {
    this.permits = new Semaphore(permitCount);
    this.stallTimeout = stallTimeout;
  }

  /** Blocks until the fragment may start. Returns the idempotent action that admits the next. */
  Runnable awaitAdmission() throws InterruptedException {
    queueLock.lockInterruptibly();
    try {
      var hasPermit =
          new AtomicBoolean(permits.tryAcquire(stallTimeout.toMillis(), TimeUnit.MILLISECONDS));
      return () -> permits.release(hasPermit.getAndSet(false) ? 1 : 0);
    } finally {
      queueLock.unlock();
    }
  }
}
