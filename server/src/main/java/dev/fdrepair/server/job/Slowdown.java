package dev.fdrepair.server.job;

import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many times as long as the median node, and as its successors, this one has taken for equal
 * work, in its last large job. A slow node hands over its leaders, and with them its share of the
 * following jobs and loads. It then gets no work that could show its recovery, so the verdict
 * expires. Thread-safe.
 */
public final class Slowdown {
  private static final Logger LOGGER = LoggerFactory.getLogger(Slowdown.class);

  /** The nodes that take over have 1.5 times the work, and some of those are slow too. */
  static final double MIN_SLOW_FACTOR = 2.25;

  /**
   * A warm-up makes a job take up to about so many times as long. It cannot rule out a verdict,
   * because the slowest machines are the last to complete theirs.
   */
  private static final double WARM_UP_FACTOR = 1.75;

  /** On shared hosts, most slow machines stay so for longer; see journal/design/hedging.md. */
  static final Duration HOLD_TIME = Duration.ofMinutes(15);

  private final Scheduler scheduler;
  private volatile BooleanSupplier warmUpDetector = () -> false;
  private volatile boolean hasFinishedEarlyPasses;
  private volatile @Nullable Verdict verdict;

  private record Verdict(double factor, long nanos) {}

  Slowdown(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** A job that starts while {@code detector} is true overstates how slow the machine is. */
  public void setWarmUpDetector(BooleanSupplier detector) {
    warmUpDetector = detector;
  }

  public boolean isWarmingUp() {
    return warmUpDetector.getAsBoolean();
  }

  /** Notes that the warm-up has made the JVM compile most of a first pass. */
  public void recordEarlyPasses() {
    hasFinishedEarlyPasses = true;
  }

  public boolean isCold() {
    return isWarmingUp() && !hasFinishedEarlyPasses;
  }

  public boolean isSlow() {
    return getFactor() > 1;
  }

  /** Returns 1 unless the node is slow. */
  public double getFactor() {
    Verdict last = verdict;
    return last != null && scheduler.getNanoTime() - last.nanos < HOLD_TIME.toNanos()
        ? last.factor
        : 1;
  }

  /** {@code wasWarmingUp} is the result of {@link #isWarmingUp} at the start of the job. */
  public void recordFactor(double measuredFactor, boolean wasWarmingUp) {
    double factor = wasWarmingUp ? measuredFactor / WARM_UP_FACTOR : measuredFactor;
    if (factor >= MIN_SLOW_FACTOR) {
      LOGGER.info(
          "This node has taken {} times as long as most for a job, and hands over its leaders for {} minutes",
          Math.round(10 * factor) / 10.0,
          HOLD_TIME.toMinutes());
    }
    verdict = factor >= MIN_SLOW_FACTOR ? new Verdict(factor, scheduler.getNanoTime()) : null;
  }
}
