package dev.fdrepair.testkit.history;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.function.Supplier;

/** Repeats the reads that a workload needs in order to continue after a fault. */
public final class Retries {
  public static final Duration DELAY = Duration.ofMillis(200);
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  private Retries() {}

  public static <T> T retryRequest(Scheduler scheduler, Supplier<T> request) {
    long startNanos = scheduler.getNanoTime();
    while (true) {
      try {
        return request.get();
      } catch (FdRepairException failure) {
        boolean isTransient =
            failure.getCode().isRetryable() || failure.getCode() == ErrorCode.ABORTED;
        if (!isTransient || scheduler.getNanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw failure;
        }
        scheduler.sleep(DELAY);
      }
    }
  }
}
