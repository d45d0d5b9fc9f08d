package dev.fdrepair.server.job;

import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Ends work whose requester has stopped polling for its result. Thread-safe. */
public final class PollLease {
  private final Scheduler scheduler;
  private final Duration checkInterval;
  private final AtomicBoolean wasRenewed = new AtomicBoolean();

  public PollLease(Scheduler scheduler, Duration checkInterval) {
    this.scheduler = scheduler;
    this.checkInterval = checkInterval;
  }

  public void renew() {
    wasRenewed.set(true);
  }

  /** Runs {@code expiryAction} after the first check interval without a renewal. */
  public void scheduleExpiry(Runnable expiryAction) {
    scheduler.schedule(
        checkInterval,
        () -> {
          if (wasRenewed.getAndSet(false)) {
            scheduleExpiry(expiryAction);
          } else {
            expiryAction.run();
          }
        });
  }
}
