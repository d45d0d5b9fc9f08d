package dev.fdrepair.rpc.exchange;

import dev.fdrepair.rpc.proto.RoundTotals;
import java.time.Duration;

/** Compares one host's busy time with the mean of the other hosts. The host's task owns it. */
final class HostPace {
  /** A neighbor that takes over a part takes 2 to 2.6 times as long, so less is no delay. */
  private static final int MAX_TIME_RATIO = 3;

  /** About the fixed cost of a replay. */
  private static final Duration MIN_DELAY = Duration.ofMillis(200);

  /**
   * A replay takes about half of the busy time so far, and a delay of half of that justifies it.
   */
  private static final int BUSY_TIME_PER_DELAY = 4;

  private long otherNanos;
  private long delayNanos;

  /** {@code totals} are the sums over {@code hostCount} hosts, including {@code local}. */
  void recordRound(RoundTotals local, RoundTotals totals, int hostCount) {
    int otherCount = Math.max(1, hostCount - 1);
    long roundNanos = (totals.getBusyNanos() - local.getBusyNanos()) / otherCount;
    otherNanos += roundNanos;
    delayNanos = Math.max(0, delayNanos + local.getBusyNanos() - MAX_TIME_RATIO * roundNanos);
  }

  /** Whether the host has delayed the recent rounds enough for a replay. If so, it counts anew. */
  boolean pollDelay() {
    if (delayNanos < MIN_DELAY.toNanos() + otherNanos / BUSY_TIME_PER_DELAY) {
      return false;
    }
    delayNanos = 0;
    return true;
  }
}
