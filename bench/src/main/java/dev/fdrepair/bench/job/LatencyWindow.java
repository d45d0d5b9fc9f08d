package dev.fdrepair.bench.job;

import com.google.common.io.BaseEncoding;
import java.nio.ByteBuffer;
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
      long requests, long failures, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    String formatSummary(String label) {
      return "%d %s, %d failed: p50 %.1f ms, p99 %.1f ms, max %.1f ms"
          .formatted(requests, label, failures, p50Ms, p99Ms, maxMs);
    }
  }

  /** A window in the form in which it travels between processes. */
  record Encoded(String base64Histogram, long failureCount) {}

  synchronized void recordRequest(long latencyNanos, boolean hasFailed) {
    micros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
    if (hasFailed) {
      failureCount++;
    }
  }

  synchronized Encoded encodeRequests() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(buffer);
    return new Encoded(BaseEncoding.base64().encode(buffer.array(), 0, length), failureCount);
  }

  synchronized void addRequests(Encoded other) {
    ByteBuffer buffer = ByteBuffer.wrap(BaseEncoding.base64().decode(other.base64Histogram()));
    micros.add(Histogram.decodeFromByteBuffer(buffer, 0));
    failureCount += other.failureCount();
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
