package dev.fdrepair.server.time;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.server.time.proto.ClockReading;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One node's estimate of the cluster's logical time. It advances with the monotonic clock, and
 * jumps forward to any later time that the node observes. Clocks that have exchanged a reading
 * therefore differ by a network delay, and stay that close without further messages.
 *
 * <p>A restarted node does not know how far the time had advanced, and after a restart of the whole
 * cluster no node does. It therefore starts with a <em>provisional</em> time that is beyond every
 * time before its restart. It drops that time when it hears from a node that kept running, so that
 * one restart does not make the cluster's time jump. Thread-safe.
 */
public final class LogicalClock {
  /** How often the time must be saved. */
  static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

  private final LongSupplier nanoClock;
  private final long savedTime;
  private final long restartTime;

  // Each offset is a logical time minus the monotonic time.
  @GuardedBy("this")
  private long observedOffset;

  @GuardedBy("this")
  private long provisionalOffset;

  @GuardedBy("this")
  private boolean isProvisional = true;

  /** Continues after {@code savedTime}, which is 0 on a node that has saved none. */
  LogicalClock(LongSupplier nanoClock, long savedTime) {
    this.nanoClock = nanoClock;
    this.savedTime = savedTime;
    restartTime = savedTime == 0 ? 1 : savedTime + 2 * SAVE_INTERVAL.toMillis();
    observedOffset = savedTime - getMonotonicMillis();
    provisionalOffset = restartTime - getMonotonicMillis();
  }

  /** Returns the logical time in milliseconds, which is positive. */
  public long getTime() {
    return getOffset() + getMonotonicMillis();
  }

  /** Takes note of a time in a shard's log or checkpoint. */
  public synchronized void observeTime(long time) {
    observedOffset = Math.max(observedOffset, time - getMonotonicMillis());
    if (isProvisional && time >= restartTime) {
      observedOffset = getOffset();
      isProvisional = false;
    }
  }

  synchronized ClockReading getReading() {
    return ClockReading.newBuilder().setTime(getTime()).setProvisional(isProvisional).build();
  }

  synchronized void observeReading(ClockReading reading) {
    long offset = reading.getTime() - getMonotonicMillis();
    if (reading.getProvisional()) {
      provisionalOffset = Math.max(provisionalOffset, offset);
    } else if (reading.getTime() >= savedTime) {
      observedOffset = Math.max(observedOffset, offset);
      isProvisional = false;
    } else { // The other node started from an outdated disk, and must catch up with this one.
      observeTime(getTime());
    }
  }

  /** Returns a number that changes only when the time jumps, and by as many milliseconds. */
  synchronized long getOffset() {
    return isProvisional ? Math.max(observedOffset, provisionalOffset) : observedOffset;
  }

  private long getMonotonicMillis() {
    return Math.floorDiv(nanoClock.getAsLong(), TimeUnit.MILLISECONDS.toNanos(1));
  }
}
