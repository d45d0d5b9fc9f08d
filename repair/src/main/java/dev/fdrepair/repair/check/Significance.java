package dev.fdrepair.repair.check;

/** The statistical test behind the verdicts of {@link FalseRuleGuard}. */
final class Significance {
  /** The 99th percentile of the standard normal distribution. */
  private static final double CRITICAL_Z_SCORE = 2.326;

  private Significance() {}

  /**
   * Whether {@code count} successes in {@code trialCount} trials show that the probability of a
   * success exceeds {@code probability}, by a one-sided likelihood-ratio test at the 1% level.
   *
   * @param trialCount may be an estimate; a value below {@code count} is raised to it
   */
  static boolean exceedsProbability(double count, double trialCount, double probability) {
    double boundedTrialCount = Math.max(count, trialCount);
    double expectedCount = probability * boundedTrialCount;
    double deviance =
        computeDeviance(count, expectedCount)
            + computeDeviance(boundedTrialCount - count, boundedTrialCount - expectedCount);
    return count > expectedCount && deviance > CRITICAL_Z_SCORE * CRITICAL_Z_SCORE;
  }

  private static double computeDeviance(double observedCount, double expectedCount) {
    return observedCount == 0
        ? 0
        : 2 * observedCount * StrictMath.log(observedCount / expectedCount);
  }
}
