package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps new transactions off a leader's table for a moment, so that a stream of them cannot starve
 * an operation's step or a reader. Only progress depends on it, so it is not replicated.
 * Thread-safe.
 */
final class TransactionHolds {
  /** Ends the hold of a reader that has failed. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final Set<Hold> holds = ConcurrentHashMap.newKeySet();

  /**
   * An operation's step holds only prepare steps, because it waits for prepared transactions to
   * commit.
   */
  record Hold(long tableId, long id, boolean holdsCommits) {}

  TransactionHolds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addHold(Hold hold) {
    if (holds.add(hold)) {
      scheduler.schedule(MAX_DURATION, () -> removeHold(hold));
    }
  }

  void removeHold(Hold hold) {
    holds.remove(hold);
  }

  /** A retry may repeat a step that has been executed, so only the log can answer it. */
  boolean isHeld(WriteRequest request) {
    return (request.hasPrepare() || request.hasCommit())
        && !request.getId().getRetry()
        && holds.stream()
            .anyMatch(hold ->
                hold.tableId() == request.getTableId()
                    && (hold.holdsCommits() || request.hasPrepare()));
  }
}
