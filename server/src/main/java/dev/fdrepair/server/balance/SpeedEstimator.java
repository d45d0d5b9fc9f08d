package dev.fdrepair.server.balance;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates this node's speed from its busy times in earlier jobs. A probe of the CPU misses most
 * causes of a slow job, so it only replaces a missing history and detects a large change.
 * Thread-safe.
 */
final class SpeedEstimator {
  /** Longer than the period in which Linux enforces a CPU quota. */
  private static final Duration PROBE_DURATION = Duration.ofMillis(150);

  private static final Duration SHORT_PROBE_DURATION = Duration.ofMillis(40);

  private static final int MAX_CONFIRMING_PROBE_COUNT = 7;

  /** Two probes that differ from the earlier ones by this factor show a change of the machine. */
  private static final double MIN_PROBE_CHANGE = 2;

  /** A node that leaves jobs is not measured, so its estimate grows until it takes part again. */
  private static final double GROWTH_PER_MISSED_JOB = 1.2;

  private final ToDoubleFunction<Duration> probe;
  private volatile double latestProbeSpeed;

  @GuardedBy("this")
  private @Nullable Estimate history;

  @GuardedBy("this")
  private boolean isWarm;

  /**
   * @param probeSpeed in a unit that all nodes share, or 0 without a probe
   * @param jobSpeed relative to the median worker, or 0 if no job has measured it
   * @param isWarm whether the process has run a large pass, and so has compiled its code
   */
  record Estimate(double probeSpeed, double jobSpeed, boolean isWarm) {
    static final Estimate UNKNOWN = new Estimate(0, 0, false);
  }

  SpeedEstimator(ToDoubleFunction<Duration> probe) {
    this.probe = probe;
  }

  /** Blocks the calling task for up to three probes, because a single one can be far off. */
  Estimate estimateSpeed() {
    Estimate last = getHistory();
    double probeSpeed = probe.applyAsDouble(PROBE_DURATION);
    if (last == null || hasChanged(last, probeSpeed)) {
      double thirdSpeed = last == null ? probe.applyAsDouble(PROBE_DURATION) : last.probeSpeed;
      probeSpeed =
          Quantiles.median().compute(probeSpeed, probe.applyAsDouble(PROBE_DURATION), thirdSpeed);
    }
    latestProbeSpeed = probeSpeed;
    return new Estimate(probeSpeed, last == null ? 0 : scaleJobSpeed(last, probeSpeed), isWarm());
  }

  /**
   * Returns the estimate of the earlier jobs, unless the probes show for a whole second that the
   * job speed has fallen below {@code minJobSpeed}. In a large cluster, some node always stalls for
   * one or two probes. Usually blocks only for one short probe.
   */
  Estimate confirmSpeed(double minJobSpeed) {
    Estimate last = getHistory();
    if (last == null || last.jobSpeed < minJobSpeed) {
      return estimateSpeed();
    }
    double probeSpeed = probe.applyAsDouble(SHORT_PROBE_DURATION);
    List<Double> probeSpeeds = new ArrayList<>();
    while (scaleJobSpeed(last, probeSpeed) < minJobSpeed) {
      if (probeSpeeds.size() == MAX_CONFIRMING_PROBE_COUNT) {
        return new Estimate(probeSpeed, scaleJobSpeed(last, probeSpeed), last.isWarm);
      }
      probeSpeeds.add(probe.applyAsDouble(PROBE_DURATION));
      probeSpeed = Quantiles.median().compute(probeSpeeds);
    }
    return last;
  }

  /** Returns the probe of the latest {@link #estimateSpeed}, or 0. */
  double getLatestProbeSpeed() {
    return latestProbeSpeed;
  }

  /** Whether two probes in a row are below {@code probeSpeed}. Blocks for them. */
  boolean isSlowerThan(double probeSpeed) {
    return probe.applyAsDouble(SHORT_PROBE_DURATION) < probeSpeed
        && probe.applyAsDouble(PROBE_DURATION) < probeSpeed;
  }

  /** Records a job that started at {@code estimate} and then ran at {@code jobSpeed}. */
  synchronized void recordJob(Estimate estimate, double jobSpeed, boolean isPass) {
    isWarm |= isPass;
    history =
        history == null || hasChanged(history, estimate.probeSpeed)
            ? new Estimate(estimate.probeSpeed, jobSpeed, isWarm)
            : new Estimate(
                Math.sqrt(history.probeSpeed * estimate.probeSpeed),
                Math.sqrt(history.jobSpeed * jobSpeed),
                isWarm);
  }

  synchronized void recordMissedJob() {
    if (history != null && history.jobSpeed < RelativeSpeeds.MIN_WORKER_SPEED) {
      history = new Estimate(history.probeSpeed, GROWTH_PER_MISSED_JOB * history.jobSpeed, isWarm);
    }
  }

  /** The earlier probes may have been disturbed, so a faster one restores at most the median. */
  private static double scaleJobSpeed(Estimate last, double probeSpeed) {
    return hasChanged(last, probeSpeed)
        ? Math.min(Math.max(1, last.jobSpeed), last.jobSpeed * probeSpeed / last.probeSpeed)
        : last.jobSpeed;
  }

  private static boolean hasChanged(Estimate last, double probeSpeed) {
    return Math.max(probeSpeed / last.probeSpeed, last.probeSpeed / probeSpeed) > MIN_PROBE_CHANGE;
  }

  private synchronized @Nullable Estimate getHistory() {
    return history;
  }

  private synchronized boolean isWarm() {
    return isWarm;
  }
}
