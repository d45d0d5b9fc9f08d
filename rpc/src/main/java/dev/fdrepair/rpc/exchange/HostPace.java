package dev.fdrepair.rpc.exchange;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One host's busy time in each round, and its comparison with that of another. Thread-safe. */
final class HostPace {
  /** About the cost of a move whose standby is ready. */
  static final Duration MIN_DELAY = Duration.ofMillis(100);

  /** A move must shorten the other host's rounds by this factor. */
  private static final double MIN_GAIN = 1.15;

  /** A host that is faster than this multiple of the mean is rarely the last of a round. */
  private static final double MIN_MEAN_RATIO = 1.5;

  /**
   * A standby needs half of the busy time so far, and starts after a delay of an eighth of that.
   */
  private static final int BUSY_TIME_PER_DELAY = 16;

  private final List<Round> rounds = new ArrayList<>();

  /** The comparison omits the rounds in which this host had other workers. */
  private int firstComparedRound;

  private record Round(long busyNanos, long meanBusyNanos) {}

  /** A spare has skipped rounds, and a new epoch can repeat one. */
  synchronized void recordRound(int round, long busyNanos, long meanBusyNanos) {
    while (rounds.size() <= round) {
      rounds.add(rounds.size() == round ? new Round(busyNanos, meanBusyNanos) : new Round(0, 0));
    }
  }

  synchronized void restartComparison(int round) {
    firstComparedRound = round;
  }

  /** Returns the busy time of each completed round, and then {@code openBusyNanos}. */
  synchronized List<Long> listBusyNanos(long openBusyNanos) {
    return Stream.concat(rounds.stream().map(Round::busyNanos), Stream.of(openBusyNanos)).toList();
  }

  /**
   * Whether another host has recently taken so much longer than this one would with one more worker
   * that a standby is worth its cost. A round in which it is faster cancels its earlier delay.
   *
   * @param otherBusyNanos the other host's result of {@link #listBusyNanos}
   */
  synchronized boolean isLate(List<Long> otherBusyNanos, long openBusyNanos, int workerCount) {
    double ratio = MIN_GAIN * (workerCount + 1) / workerCount;
    long minDelayNanos =
        MIN_DELAY.toNanos()
            + rounds.stream().mapToLong(Round::busyNanos).sum() / BUSY_TIME_PER_DELAY;
    int completedCount = Math.min(rounds.size(), otherBusyNanos.size() - 1);
    double delayNanos = 0;
    for (int index = firstComparedRound; index < completedCount; index++) {
      Round round = rounds.get(index);
      double limitNanos = Math.max(ratio * round.busyNanos, MIN_MEAN_RATIO * round.meanBusyNanos);
      delayNanos =
          Math.clamp(delayNanos + otherBusyNanos.get(index) - limitNanos, 0, 2.0 * minDelayNanos);
    }
    if (otherBusyNanos.size() - 1 == rounds.size()) {
      delayNanos += Math.max(0, otherBusyNanos.getLast() - ratio * openBusyNanos);
    }
    return delayNanos >= minDelayNanos;
  }
}
