package dev.fdrepair.server.raft.group;

import java.time.Duration;

/**
 * MicroRaft's timeouts. It accepts them only in whole seconds, so it runs on a fast clock: one of
 * its seconds is one {@link #HEARTBEAT_PERIOD}.
 */
public final class RaftTiming {
  public static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(450);

  /** Followers suspect their leader after between this many periods and one more. */
  public static final int FAILURE_TIMEOUT_PERIODS = 4;

  public static final Duration FAILURE_TIMEOUT =
      HEARTBEAT_PERIOD.multipliedBy(FAILURE_TIMEOUT_PERIODS);

  /** The golden section of a period, which keeps the ticks of nodes with nearby ids apart. */
  static final Duration PHASE_SHIFT_PER_NODE = Duration.ofMillis(172);

  /** The shortest time after which an election without a winner is repeated. */
  public static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);

  private static final long MILLIS_PER_SECOND = 1000;
  private static final long NANOS_PER_RAFT_MILLI = HEARTBEAT_PERIOD.toNanos() / MILLIS_PER_SECOND;

  private RaftTiming() {}

  public static long toRaftMillis(Duration duration) {
    return duration.toNanos() / NANOS_PER_RAFT_MILLI;
  }

  public static Duration fromRaftMillis(long raftMillis) {
    return Duration.ofNanos(raftMillis * NANOS_PER_RAFT_MILLI);
  }
}
