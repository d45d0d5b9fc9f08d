package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps new transactions off a leader's table for a moment, so that a stream of them cannot starve
 * an operation's step or a reader. Only progress depends on it, so it is not replicated.
 * Thread-safe.
 */
final class TransactionHolds {
  private final Scheduler scheduler;
  private final Map<Hold, Long> expiryNanosByHold = new ConcurrentHashMap<>();

  /**
   * An operation's step holds only prepare steps, because it waits for prepared transactions to
   * commit.
   */
  record Hold(long tableId, long id, boolean holdsCommits) {}

  TransactionHolds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Starts or extends {@code hold}. It outlasts the parts for which its owner waits on any shard,
   * and then ends, because the owner may have failed.
   */
  void addHold(Hold hold) {
    Duration duration = TransactionFinisher.MAX_PART_LIFETIME;
    long expiryNanos = scheduler.getNanoTime() + duration.toNanos();
    expiryNanosByHold.put(hold, expiryNanos);
    scheduler.schedule(duration, () -> expiryNanosByHold.remove(hold, expiryNanos));
  }

  void removeHold(Hold hold) {
    expiryNanosByHold.remove(hold);
  }

  /** A retry may repeat a step that has been executed, so only the log can answer it. */
  boolean isHeld(WriteRequest request) {
    return (request.hasPrepare() || request.hasCommit())
        && !request.getId().getRetry()
        && expiryNanosByHold.keySet().stream()
            .anyMatch(hold ->
                hold.tableId() == request.getTableId()
                    && (hold.holdsCommits() || request.hasPrepare()));
  }
}
