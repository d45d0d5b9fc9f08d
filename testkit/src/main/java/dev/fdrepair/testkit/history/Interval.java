package dev.fdrepair.testkit.history;

import java.time.Duration;

/** From just before a request was sent to just after its response arrived, on one clock. */
public record Interval(long startNanos, long endNanos) {
  public Duration getDuration() {
    return Duration.ofNanos(endNanos - startNanos);
  }

  @Override
  public String toString() {
    return "[%.6f s, %.6f s]".formatted(startNanos / 1e9, endNanos / 1e9);
  }
}
