package dev.fdrepair.server.raft.transport;

import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftTiming;
import java.time.Duration;

/**
 * Gives a slow election the time to finish. A vote takes several fsyncs, and MicroRaft's fixed
 * timeout would start the next term before any vote arrives from a busy disk.
 */
public final class ElectionTimer {
  private static final int MAX_DOUBLINGS = 4;
  private static final double MAX_RANDOM_FACTOR = 1.5;

  private final GroupContext context;
  private int candidacyCount;
  private long lastVoteNanos;

  /** Identifies the newest timeout. MicroRaft would let an older one end a later candidacy. */
  private long timeoutSequence;

  public ElectionTimer(GroupContext context) {
    this.context = context;
    reset();
  }

  /** Called when an election has produced a leader. */
  public void reset() {
    candidacyCount = 0;
    lastVoteNanos = context.getNanoTime() - RaftTiming.FAILURE_TIMEOUT.toNanos();
  }

  public void recordVote() {
    lastVoteNanos = context.getNanoTime();
  }

  /** Whether the candidate for which this replica voted may still be about to win. */
  public boolean isAwaitingWinner() {
    return !context.hasElapsed(lastVoteNanos, RaftTiming.FAILURE_TIMEOUT);
  }

  /** Runs {@code action} after a random timeout that doubles with each consecutive candidacy. */
  void scheduleTimeout(Runnable action) {
    long minNanos =
        RaftTiming.ELECTION_TIMEOUT.toNanos() << Math.min(candidacyCount++, MAX_DOUBLINGS);
    double factor = context.environment().random().nextDouble(1, MAX_RANDOM_FACTOR);
    long sequence = ++timeoutSequence;
    context.schedule(
        Duration.ofNanos((long) (minNanos * factor)),
        () -> {
          if (sequence == timeoutSequence) {
            action.run();
          }
        });
  }
}
