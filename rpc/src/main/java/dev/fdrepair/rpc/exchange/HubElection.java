package dev.fdrepair.rpc.exchange;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Chooses the next hub of a group, on its current hub. All members have about equal work, so the
 * one with the least recent busy time is the least likely to delay a round. Not thread-safe.
 */
final class HubElection {
  /** The weight of a round falls by this factor with each later one. */
  private static final double DECAY_FACTOR = 0.9;

  // The busy times are noisy, so a small difference changes nothing.
  private static final double MAX_TIME_RATIO = 1.2;
  private static final Duration MAX_TIME_DIFFERENCE = Duration.ofMillis(30);

  /** A new hub delays all workers by two TLS handshakes for each peer to which it must connect. */
  private static final Duration TIME_PER_MISSING_CONNECTION = Duration.ofMillis(50);

  private final double[] recentNanosByMember;

  HubElection(int memberCount) {
    recentNanosByMember = new double[memberCount];
  }

  /** Records the busy time of each member in one round, and returns the member that is next. */
  int electHub(int hub, long[] busyNanosByMember, IntUnaryOperator missingConnectionCounts) {
    int fastest = hub;
    for (int member = 0; member < recentNanosByMember.length; member++) {
      recentNanosByMember[member] =
          DECAY_FACTOR * recentNanosByMember[member] + busyNanosByMember[member];
    }
    for (int member = 0; member < recentNanosByMember.length; member++) {
      fastest = recentNanosByMember[member] < recentNanosByMember[fastest] ? member : fastest;
    }
    Duration changeTime =
        TIME_PER_MISSING_CONNECTION
            .multipliedBy(missingConnectionCounts.applyAsInt(fastest))
            .plus(MAX_TIME_DIFFERENCE);
    if (recentNanosByMember[hub]
        <= MAX_TIME_RATIO * recentNanosByMember[fastest] + changeTime.toNanos()) {
      return hub;
    }
    Arrays.fill(recentNanosByMember, 0);
    return fastest;
  }
}
