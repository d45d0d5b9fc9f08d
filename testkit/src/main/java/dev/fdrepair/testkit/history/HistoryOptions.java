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
    Duration operationDelay,
    boolean resolvesGroups) {
  /** Creates the options of a workload without resolves. */
  public HistoryOptions(
      HistoryTable table,
      long seed,
      int writesPerSecond,
      int readsPerSecond,
      Duration operationDelay) {
    this(table, seed, writesPerSecond, readsPerSecond, operationDelay, false);
  }

  public HistoryOptions {
    checkArgument(
        writesPerSecond > 0 && readsPerSecond > 0,
        "expected positive rates, but got %s writes/s and %s reads/s",
        writesPerSecond,
        readsPerSecond);
  }
}
