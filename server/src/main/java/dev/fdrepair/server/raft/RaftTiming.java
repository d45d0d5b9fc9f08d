package dev.fdrepair.server.raft;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;

/**
 * MicroRaft's timeouts. It accepts them only in whole seconds, so it runs on a fast clock: one of
 * its seconds is one {@link #HEARTBEAT_PERIOD}.
 */
final class RaftTiming {
  static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(450);

  /** Followers suspect their leader after between this many periods and one more. */
  static final int FAILURE_TIMEOUT_PERIODS = 4;

  /** The time after which an election without a winner is repeated. */
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);

  private static final long MILLIS_PER_SECOND = 1000;
  private static final long NANOS_PER_RAFT_MILLI = HEARTBEAT_PERIOD.toNanos() / MILLIS_PER_SECOND;

  /** A new node takes time 0 for its last heartbeat, which must already have timed out. */
  private static final long START_RAFT_MILLIS = FAILURE_TIMEOUT_PERIODS * MILLIS_PER_SECOND;

  private RaftTiming() {}

  /** Returns a clock that follows monotonic time, so that clock skew cannot affect elections. */
  static Clock createClock(GroupContext context) {
    long startNanos = context.getNanoTime();
    InstantSource source =
        () ->
            Instant.ofEpochMilli(
                START_RAFT_MILLIS + (context.getNanoTime() - startNanos) / NANOS_PER_RAFT_MILLI);
    return source.withZone(ZoneOffset.UTC);
  }

  static long toRaftMillis(Duration duration) {
    return duration.toNanos() / NANOS_PER_RAFT_MILLI;
  }

  static Duration fromRaftMillis(long raftMillis) {
    return Duration.ofNanos(raftMillis * NANOS_PER_RAFT_MILLI);
  }
}
