package dev.fdrepair.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for states of other processes, which send no notification. */
final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
    return true;
  }
}
