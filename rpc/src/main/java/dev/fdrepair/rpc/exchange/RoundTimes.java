package dev.fdrepair.rpc.exchange;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.math.Quantiles;
import dev.fdrepair.core.env.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How long one worker's rounds took, and how much of that slower workers caused. Not thread-safe.
 */
final class RoundTimes {
  private static final int LISTED_ROUND_COUNT = 24;

  /** The route of most of the worker's bytes in a round. */
  enum Route {
    HUBS,
    BUNDLES,
    DIRECT
  }

  private final Scheduler scheduler;
  private final List<Round> rounds = new ArrayList<>();
  private long previousEndNanos;
  private long busyNanos;

  /** All times start at the end of the previous round. */
  private record Round(
      int number,
      Route route,
      double busyMillis,
      double maxBusyMillis,
      double elapsedMillis,
      long sentBytes,
      int reducedBytes) {
    /** Approximate, because the workers end a round at different times. */
    double getTransferMillis() {
      return elapsedMillis - maxBusyMillis;
    }

    String formatFields() {
      return "%d=%.0f/%.0f/%.0f/%d/%d"
          .formatted(
              number,
              busyMillis,
              maxBusyMillis,
              elapsedMillis,
              sentBytes >> 10,
              reducedBytes >> 10);
    }
  }

  RoundTimes(Scheduler scheduler) {
    this.scheduler = scheduler;
    previousEndNanos = scheduler.getNanoTime();
  }

  /** Returns the nanoseconds since the end of the previous round. */
  long startRound() {
    busyNanos = scheduler.getNanoTime() - previousEndNanos;
    return busyNanos;
  }

  void finishRound(Route route, long maxBusyNanos, long sentBytes, int reducedBytes) {
    long elapsedNanos = scheduler.getNanoTime() - previousEndNanos;
    previousEndNanos += elapsedNanos;
    rounds.add(
        new Round(
            rounds.size(),
            route,
            busyNanos / 1e6,
            maxBusyNanos / 1e6,
            elapsedNanos / 1e6,
            sentBytes,
            reducedBytes));
  }

  int getRoundCount() {
    return rounds.size();
  }

  String formatTimes() {
    return ("the slowest workers were busy for %.0f ms; transfers: %s;"
            + " longest, as number=busy/slowest/elapsed ms/sent/reduced KiB: %s")
        .formatted(
            rounds.stream().mapToDouble(Round::maxBusyMillis).sum(),
            Multimaps.asMap(Multimaps.index(rounds, Round::route)).values().stream()
                .map(RoundTimes::formatRoute)
                .collect(Collectors.joining(", ")),
            rounds.stream()
                .collect(
                    Comparators.greatest(
                        LISTED_ROUND_COUNT, Comparator.comparingDouble(Round::elapsedMillis)))
                .stream()
                .sorted(Comparator.comparingInt(Round::number))
                .map(Round::formatFields)
                .collect(Collectors.joining(" ")));
  }

  private static String formatRoute(List<Round> routeRounds) {
    return "%s %d (median %.0f, sum %.0f ms)"
        .formatted(
            Ascii.toLowerCase(routeRounds.getFirst().route.name()),
            routeRounds.size(),
            Quantiles.median().compute(Lists.transform(routeRounds, Round::getTransferMillis)),
            routeRounds.stream().mapToDouble(Round::getTransferMillis).sum());
  }
}
