package dev.fdrepair.client.table;

import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;

/** Repeats the renewal of a pin or a cut until it is closed. Thread-safe. */
final class Lease {
  private final Scheduler scheduler;
  private final Duration interval;
  private final Runnable renewal;
  private final Runnable release;
  private Scheduler.Timer timer = () -> {};
  private boolean closed;

  private Lease(Scheduler scheduler, Duration interval, Runnable renewal, Runnable release) {
    this.release = release;
    this.scheduler = scheduler;
    this.interval = interval;
    this.renewal = renewal;
  }

  /** If {@code renewal} fails and the view is released, the next read reports VERSION_EXPIRED. */
  static Lease start(Scheduler scheduler, Duration interval, Runnable renewal) {
    return start(scheduler, interval, renewal, () -> {});
  }

  /** {@code release} runs once, when the lease is closed. */
  static Lease start(Scheduler scheduler, Duration interval, Runnable renewal, Runnable release) {
    var lease = new Lease(scheduler, interval, renewal, release);
    lease.scheduleRenewal();
    return lease;
  }

  void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      timer.cancel();
    }
    release.run();
  }

  private synchronized void scheduleRenewal() {
    if (!closed) {
      timer =
          scheduler.schedule(
              interval,
              () -> {
                scheduleRenewal();
                renewal.run();
              });
    }
  }
}
