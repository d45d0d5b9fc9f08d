package dev.fdrepair.server.raft;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** MicroRaft's clock. It follows monotonic time, so that clock skew cannot affect elections. */
final class RaftClock implements InstantSource {
  private final GroupContext context;
  private long originNanos;

  RaftClock(GroupContext context) {
    this.context = context;
    this.originNanos = context.getNanoTime();
    // A new node takes time 0 for its last heartbeat, and would refuse to vote until it expires.
    skipFailureTimeout();
  }

  /** Advances the clock so far that every heartbeat received until now has expired. */
  void skipFailureTimeout() {
    originNanos -= RaftTiming.FAILURE_TIMEOUT.toNanos();
  }

  @Override
  public long millis() {
    return RaftTiming.toRaftMillis(Duration.ofNanos(context.getNanoTime() - originNanos));
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
