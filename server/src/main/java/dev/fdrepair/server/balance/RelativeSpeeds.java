package dev.fdrepair.server.balance;

import com.google.common.math.Quantiles;
import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;

/** Converts the workers' estimates to speeds at which the median worker has about 1. */
final class RelativeSpeeds {
  /**
   * Below this speed, a worker leaves the job. Requests, the compiler and the job's fixed costs
   * take most of such a machine, so it would delay the others even with a small share.
   */
  static final double MIN_WORKER_SPEED = 0.5;

  /** A short probe exaggerates small differences. */
  private static final double PROBE_EXPONENT = 0.7;

  /** The speed of a process that must still compile a pass's code, among others that need not. */
  private static final double COLD_SPEED = 0.5;

  private RelativeSpeeds() {}

  static double[] computeSpeeds(List<Estimate> estimates) {
    double medianProbeSpeed = computeMedian(estimates.stream().mapToDouble(Estimate::probeSpeed));
    double medianJobSpeed = computeMedian(estimates.stream().mapToDouble(Estimate::jobSpeed));
    boolean areMostWarm =
        2 * estimates.stream().filter(Estimate::isWarm).count() > estimates.size();
    double[] speeds = new double[estimates.size()];
    Arrays.setAll(
        speeds,
        worker -> {
          Estimate estimate = estimates.get(worker);
          if (estimate.probeSpeed() == 0) {
            return 1;
          }
          double speed =
              estimate.jobSpeed() > 0
                  ? estimate.jobSpeed() / medianJobSpeed
                  : dampProbeSpeed(estimate.probeSpeed() / medianProbeSpeed);
          // A cold worker stays in the job, because only a pass compiles its code.
          return areMostWarm && !estimate.isWarm()
              ? Math.max(Math.min(speed, MIN_WORKER_SPEED), COLD_SPEED * speed)
              : speed;
        });
    return speeds;
  }

  private static double dampProbeSpeed(double speed) {
    return speed < MIN_WORKER_SPEED ? speed : StrictMath.pow(speed, PROBE_EXPONENT);
  }

  /** Returns the median of the positive {@code speeds}, or 1 if there is none. */
  static double computeMedian(DoubleStream speeds) {
    double[] positiveSpeeds = speeds.filter(speed -> speed > 0).toArray();
    return positiveSpeeds.length == 0 ? 1 : Quantiles.median().compute(positiveSpeeds);
  }
}
