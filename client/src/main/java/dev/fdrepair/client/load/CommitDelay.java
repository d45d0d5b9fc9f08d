package dev.fdrepair.client.load;

import com.google.common.collect.Comparators;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Delays the commit of a staged load while concurrent ones are still uploading, so that they join
 * it. See journal/design/shared-commit.md.
 */
final class CommitDelay {
  /** A single other load can be of any size, and saves at most one commit. */
  private static final int MIN_PENDING_COUNT = 2;

  private static final Duration MAX_ARRIVAL_INTERVAL = Duration.ofSeconds(60);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int POLLS_PER_ARRIVAL_INTERVAL = 50;

  private CommitDelay() {}

  /**
   * Blocks until no load is pending, or until their number has not fallen for {@code uploadTime}.
   * Loads that take much longer than this one therefore at most double its time.
   *
   * @param initialCount the last result of {@code pendingCounter}
   * @param pendingCounter returns the number of the table's loads that have begun and not staged
   */
  static void awaitPendingLoads(
      Scheduler scheduler, Duration uploadTime, int initialCount, IntSupplier pendingCounter) {
    if (initialCount < MIN_PENDING_COUNT) {
      return;
    }
    Duration timeout = Comparators.min(uploadTime, MAX_ARRIVAL_INTERVAL);
    Duration pollInterval =
        Comparators.min(
            MAX_POLL_INTERVAL,
            Comparators.max(MIN_POLL_INTERVAL, timeout.dividedBy(POLLS_PER_ARRIVAL_INTERVAL)));
    long arrivalNanos = scheduler.getNanoTime();
    for (int minCount = initialCount; ; scheduler.sleep(pollInterval)) {
      int count = pendingCounter.getAsInt();
      if (count < minCount) {
        minCount = count;
        arrivalNanos = scheduler.getNanoTime();
      }
      if (count == 0 || scheduler.getNanoTime() - arrivalNanos >= timeout.toNanos()) {
        return;
      }
    }
  }
}
