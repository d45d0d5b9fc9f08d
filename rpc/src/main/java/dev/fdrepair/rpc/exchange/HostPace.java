package dev.fdrepair.rpc.exchange;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One host's busy time in each round, and its comparison with that of another. Thread-safe. */
final class HostPace {
  /** Shorter delays are mostly pauses, compilations and cold caches. */
  private static final Duration MIN_DELAY = Duration.ofMillis(500);

  /** A standby needs half of the busy time so far, and starts after a quarter of that. */
  private static final int BUSY_TIME_PER_DELAY = 8;

  /** Most stalls of a machine end after one round, so each counts for only a part of the delay. */
  private static final int MIN_LATE_ROUND_COUNT = 3;

  /**
   * A standby slows its own host, and a worker runs slower where its data is not cached, so it
   * starts only for this gain; see journal/design/hedging.md.
   */
  static final double START_GAIN = 1.35;

  /** The gain for which a standby that has started continues, and replaces its primary. */
  static final double MOVE_GAIN = 1.15;

  /** The work of a host with three workers, as a multiple of the usual two. */
  private static final double ADOPTER_LOAD = 1.5;

  private final List<Round> rounds = new ArrayList<>();

  /** The comparison omits the rounds in which this host had other workers. */
  private int firstComparedRound;

  private record Round(long busyNanos, long totalBusyNanos, int hostCount) {
    /** On a small cluster, a slow host would raise the mean to which it is compared. */
    double computeMeanWithout(long hostBusyNanos) {
      return (double) Math.max(0, totalBusyNanos - hostBusyNanos) / Math.max(1, hostCount - 1);
    }
  }

  /** A spare has skipped rounds, and a new epoch can repeat one. */
  synchronized void recordRound(int round, long busyNanos, long totalBusyNanos, int hostCount) {
    while (rounds.size() <= round) {
      rounds.add(
          rounds.size() == round
              ? new Round(busyNanos, totalBusyNanos, hostCount)
              : new Round(0, 0, 1));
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
   * @param samples those of further hosts, whose median stands for the mean of the open round
   * @param minGain the factor by which a move must shorten the rounds
   */
  synchronized boolean isLate(
      List<Long> otherBusyNanos,
      long openBusyNanos,
      int workerCount,
      List<List<Long>> samples,
      double minGain) {
    double ratio = minGain * (workerCount + 1) / workerCount;
    long minDelayNanos =
        MIN_DELAY.toNanos()
            + rounds.stream().mapToLong(Round::busyNanos).sum() / BUSY_TIME_PER_DELAY;
    double maxRoundDelayNanos = Math.ceilDiv(minDelayNanos, MIN_LATE_ROUND_COUNT);
    int completedCount = Math.min(rounds.size(), otherBusyNanos.size() - 1);
    double delayNanos = 0;
    for (int index = firstComparedRound; index < completedCount; index++) {
      Round round = rounds.get(index);
      double meanNanos = round.computeMeanWithout(otherBusyNanos.get(index));
      double limitNanos = Math.max(ratio * round.busyNanos, minGain * ADOPTER_LOAD * meanNanos);
      double excessNanos = Math.min(otherBusyNanos.get(index) - limitNanos, maxRoundDelayNanos);
      delayNanos = Math.clamp(delayNanos + excessNanos, 0, 2.0 * minDelayNanos);
    }
    if (otherBusyNanos.size() - 1 == rounds.size()) {
      List<Long> sampledNanos =
          samples.stream()
              .filter(sample -> sample.size() > rounds.size())
              .map(sample -> sample.get(rounds.size()))
              .toList();
      double medianNanos = sampledNanos.isEmpty() ? 0 : Quantiles.median().compute(sampledNanos);
      double limitNanos = Math.max(ratio * openBusyNanos, minGain * ADOPTER_LOAD * medianNanos);
      delayNanos += Math.clamp(otherBusyNanos.getLast() - limitNanos, 0, maxRoundDelayNanos);
    }
    return delayNanos >= minDelayNanos;
  }
}
