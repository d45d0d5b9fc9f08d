package dev.fdrepair.server.raft.group;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * MicroRaft's clock. It follows monotonic time, so that clock skew cannot affect elections. It
 * stands still while a tick is overdue, so that a replica does not blame its peers for its own
 * stall.
 */
public final class RaftClock implements InstantSource {
  private static final long MAX_NANOS_PER_TICK = RaftTiming.HEARTBEAT_PERIOD.toNanos() * 3 / 2;

  private final GroupContext context;
  private volatile long lastTickNanos;
  private long nanosAtLastTick;

  public RaftClock(GroupContext context) {
    this.context = context;
    this.lastTickNanos = context.getNanoTime();
    // A new node takes time 0 for its last heartbeat, and would refuse to vote until it expires.
    skipFailureTimeout();
  }

  public void recordTick() {
    nanosAtLastTick = getNanos();
    lastTickNanos = context.getNanoTime();
  }

  /** Whether the group's executor has run no tick for {@code duration}. Thread-safe. */
  public boolean isStalledFor(Duration duration) {
    return context.hasElapsed(lastTickNanos, duration);
  }

  /** Advances the clock so far that every heartbeat received until now has expired. */
  public void skipFailureTimeout() {
    nanosAtLastTick += RaftTiming.FAILURE_TIMEOUT.toNanos();
  }

  @Override
  public long millis() {
    return RaftTiming.toRaftMillis(Duration.ofNanos(getNanos()));
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  private long getNanos() {
    return nanosAtLastTick + Math.min(context.getNanoTime() - lastTickNanos, MAX_NANOS_PER_TICK);
  }
}
