package dev.fdrepair.core.env;

import java.time.Duration;

/** Paces background tasks to a shared number of bytes per second. Thread-safe. */
public final class ByteRateLimiter {
  /** The tasks make up for a stall of at most this time. */
  private static final Duration MAX_LAG = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private long nextNanos;

  public ByteRateLimiter(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
    nextNanos = scheduler.getNanoTime();
  }

  /** Blocks until the bytes of all earlier calls have had their time. */
  public void acquireBytes(long byteCount) {
    long delayNanos = reserveTime(byteCount);
    if (delayNanos > 0) {
      scheduler.sleep(Duration.ofNanos(delayNanos));
    }
  }

  private synchronized long reserveTime(long byteCount) {
    long nowNanos = scheduler.getNanoTime();
    long delayNanos = Math.max(nextNanos - nowNanos, -MAX_LAG.toNanos());
    nextNanos = nowNanos + delayNanos + Math.round(1e9 * byteCount / bytesPerSecond);
    return delayNanos;
  }
}
