package dev.fdrepair.bench.job;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The latencies of the requests that were due within one period. Thread-safe. */
final class LatencyWindow {
  private static final int SIGNIFICANT_DIGITS = 3;
  private static final double MICROS_PER_MILLI = 1_000;

  private final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);
  private long failureCount;

  /** Percentiles in milliseconds. A failed request counts with the time until its failure. */
  record Summary(
      long requests, long failures, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

  synchronized void recordRequest(long latencyNanos, boolean hasFailed) {
    micros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
    if (hasFailed) {
      failureCount++;
    }
  }

  synchronized Summary getSummary() {
    return new Summary(
        micros.getTotalCount(),
        failureCount,
        getMillis(50),
        getMillis(99),
        getMillis(99.9),
        getMillis(100));
  }

  private double getMillis(double percentile) {
    return micros.getValueAtPercentile(percentile) / MICROS_PER_MILLI;
  }
}
