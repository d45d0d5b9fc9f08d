package dev.fdrepair.server.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Remembers the tables whose lock a client has recently waited for, so that back-to-back scheduled
 * passes cannot starve a load, an undo or a rule change. Thread-safe.
 */
public final class LockWaiters {
  /** Longer than the interval between a waiting client's retries. */
  private static final Duration PRIORITY_DURATION = Duration.ofSeconds(2);

  private final LongSupplier nanoClock;
  private final Map<String, Long> requestNanosByTable = new HashMap<>();
  private final Map<String, Long> proposalPositionsByTable = new HashMap<>();

  LockWaiters(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void recordWaiter(String table) {
    requestNanosByTable.put(table, nanoClock.getAsLong());
  }

  /**
   * Admits one waiter's command for the catalog at {@code position}. Those of the others would only
   * fail, after delaying it in the log.
   */
  synchronized boolean tryBeginProposal(String table, long position) {
    Long admittedPosition = proposalPositionsByTable.put(table, position);
    return admittedPosition == null || admittedPosition != position;
  }

  synchronized void endProposal(String table) {
    proposalPositionsByTable.remove(table);
  }

  public synchronized boolean hasWaiter(String table) {
    long now = nanoClock.getAsLong();
    requestNanosByTable.values().removeIf(nanos -> now - nanos > PRIORITY_DURATION.toNanos());
    return requestNanosByTable.containsKey(table);
  }
}
