package dev.fdrepair.client.table;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;

/** Renews the pin of one table version until it is closed. Thread-safe. */
final class PinLease {
  private static final Duration RENEWAL_INTERVAL = ControllerClient.PIN_LEASE_DURATION.dividedBy(3);

  private final TableContext table;
  private final long version;
  private Scheduler.Timer timer = () -> {};
  private boolean closed;

  private PinLease(TableContext table, long version) {
    this.table = table;
    this.version = version;
  }

  /** Starts to renew a pin that the controller has just granted. */
  static PinLease start(TableContext table, long version) {
    var lease = new PinLease(table, version);
    lease.scheduleRenewal();
    return lease;
  }

  synchronized void close() {
    closed = true;
    timer.cancel();
  }

  private synchronized void scheduleRenewal() {
    if (!closed) {
      timer = table.client().getScheduler().schedule(RENEWAL_INTERVAL, this::renewPin);
    }
  }

  private void renewPin() {
    // If the renewal fails and the version is released, the next read reports VERSION_EXPIRED.
    var _ = table.client().getController().renewPin(table.getTableId(), version);
    scheduleRenewal();
  }
}
