package dev.fdrepair.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The size and the intensity of a {@link HistoryWorkload}.
 *
 * @param operationDelay the time between two operations, and between two scans
 */
public record HistoryOptions(
    HistoryTable table,
    long seed,
    int writesPerSecond,
    int readsPerSecond,
    Duration operationDelay) {
  public HistoryOptions {
    checkArgument(
        writesPerSecond > 0 && readsPerSecond > 0,
        "expected positive rates, but got %s writes/s and %s reads/s",
        writesPerSecond,
        readsPerSecond);
  }
}
