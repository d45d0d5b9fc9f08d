package dev.fdrepair.testkit.history;

import com.google.common.math.Quantiles;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Checks a history and prints the result for a person. */
public final class HistoryReport {
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(1);
  private static final double NANOS_PER_MILLI = 1e6;

  private HistoryReport() {}

  /** Prints the history's statistics, and prints and returns its violations and the others. */
  public static List<PromiseViolation> checkAndPrint(
      History history, Iterable<PromiseViolation> otherViolations, PrintStream output) {
    output.println(history);
    printWriteLatency(history, output);
    for (Interval window : findStalls(history)) {
      output.printf(
          "writes sent during %s waited up to %d ms%n",
          window, history.getMaxWriteLatency(window).toMillis());
    }
    history
        .selectOperations(OperationRecord.Aborted.class)
        .forEach(aborted ->
            output.println("aborted at " + aborted.interval() + ": " + aborted.description()));
    List<PromiseViolation> violations = new ArrayList<>(HistoryChecker.findViolations(history));
    otherViolations.forEach(violations::add);
    violations.forEach(output::println);
    for (Promise promise : Promise.values()) {
      boolean isViolated =
          violations.stream().anyMatch(violation -> violation.promise() == promise);
      output.println(promise + (isViolated ? ": VIOLATED" : ": holds"));
    }
    return violations;
  }

  private static void printWriteLatency(History history, PrintStream output) {
    double[] millis =
        history.writes().stream()
            .mapToDouble(write -> write.interval().getDuration().toNanos() / NANOS_PER_MILLI)
            .toArray();
    if (millis.length > 0) {
      Map<Integer, Double> quantiles =
          Quantiles.scale(1000).indexes(500, 990, 999, 1000).computeInPlace(millis);
      output.printf(
          "write latency: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms%n",
          quantiles.values().toArray());
    }
  }

  /** Returns the union of the intervals of all slow writes. */
  private static List<Interval> findStalls(History history) {
    List<Interval> slowWrites =
        history.writes().stream()
            .map(WriteRecord::interval)
            .filter(interval -> interval.getDuration().compareTo(STALL_THRESHOLD) > 0)
            .sorted(Comparator.comparingLong(Interval::startNanos))
            .toList();
    List<Interval> stalls = new ArrayList<>();
    for (Interval write : slowWrites) {
      if (stalls.isEmpty() || stalls.getLast().endNanos() < write.startNanos()) {
        stalls.add(write);
      } else {
        Interval last = stalls.removeLast();
        stalls.add(new Interval(last.startNanos(), Math.max(last.endNanos(), write.endNanos())));
      }
    }
    return stalls;
  }
}
