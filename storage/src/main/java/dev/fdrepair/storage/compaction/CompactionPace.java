package dev.fdrepair.storage.compaction;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.storage.directory.SweepMonitor;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Times the large compactions that one replica leads, for the decision to hedge. Thread-safe. */
public final class CompactionPace {
  /** The rest of a compaction's time is spent on writing files. */
  private static final double SWEEP_TIME_SHARE = 0.8;

  /** A node's speed changes, and an older compaction had another input. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(2);

  private final Scheduler scheduler;
  private @Nullable Run unhedgedRun;
  private @Nullable Duration lastDuration;
  private long startNanos;
  private long slotNanos;
  private long endNanos;
  private boolean hasSlot;

  private record Run(long beginPosition, SweepMonitor monitor) {}

  CompactionPace(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns how long this replica has recently needed for a large compaction. */
  public synchronized Optional<Duration> findRecentDuration() {
    return Optional.ofNullable(lastDuration)
        .filter(_ -> scheduler.getNanoTime() - endNanos < MAX_SAMPLE_AGE.toNanos());
  }

  /**
   * Returns true, once per compaction, if that of {@code beginPosition} will take longer from now
   * on than {@code hedgeDuration}.
   */
  public synchronized boolean tryGrantHedge(long beginPosition, Duration hedgeDuration) {
    Run run = unhedgedRun;
    if (run == null || run.beginPosition() != beginPosition) {
      return false;
    }
    double share = SWEEP_TIME_SHARE * run.monitor().getSweptShare();
    long nowNanos = scheduler.getNanoTime();
    long runningNanos = hasSlot ? nowNanos - slotNanos : 0;
    long waitingNanos = nowNanos - startNanos - runningNanos;
    // Without progress, it takes as long as the compaction for which it has waited. Or it is
    // waiting for a reader's sweep, which can end at any time.
    double remainingNanos =
        share == 0
            ? Math.max(waitingNanos - runningNanos, runningNanos / 2)
            : runningNanos * (1 - share) / share;
    if (remainingNanos <= hedgeDuration.toNanos()) {
      return false;
    }
    unhedgedRun = null;
    return true;
  }

  synchronized void recordStart(long beginPosition, SweepMonitor monitor) {
    unhedgedRun = new Run(beginPosition, monitor);
    lastDuration = null;
    startNanos = scheduler.getNanoTime();
    hasSlot = false;
  }

  /** Records that the compaction no longer waits for the node's others. */
  synchronized void recordSlot() {
    slotNanos = scheduler.getNanoTime();
    hasSlot = true;
  }

  synchronized void recordEnd(boolean isComplete) {
    unhedgedRun = null;
    endNanos = scheduler.getNanoTime();
    lastDuration = isComplete ? Duration.ofNanos(endNanos - slotNanos) : null;
  }
}
