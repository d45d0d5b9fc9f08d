package dev.fdrepair.server.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpeedEstimatorTest {
  private static final Estimate FIRST_ESTIMATE = new Estimate(100, 0, false);

  private final Queue<Double> probeSpeeds = new ArrayDeque<>();
  private final SpeedEstimator estimator = new SpeedEstimator(_ -> probeSpeeds.remove());

  @ParameterizedTest
  @CsvSource({"60, 60, 0.5", "10, 100, 0.5", "20, 25, 0.125", "400, 400, 1"})
  void onlyALargeRepeatedChangeOfTheProbeOverridesTheJobs(
      double firstProbe, double secondProbe, double expectedSpeed) {
    estimator.recordJob(FIRST_ESTIMATE, 0.25, true);
    estimator.recordJob(FIRST_ESTIMATE, 1, false);
    probeSpeeds.addAll(List.of(firstProbe, secondProbe));

    assertThat(estimator.estimateSpeed().jobSpeed()).isCloseTo(expectedSpeed, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "1, 2, 1", "3, 5, 1", "8, 8, 0.2"})
  void onlyALastingSlowdownOverridesTheSpeedOfAFixedShare(
      int slowProbeCount, int probeCount, double expectedSpeed) {
    estimator.recordJob(FIRST_ESTIMATE, 1, true);
    probeSpeeds.addAll(Collections.nCopies(slowProbeCount, 20.0));
    probeSpeeds.addAll(Collections.nCopies(probeCount - slowProbeCount, 90.0));

    assertThat(estimator.confirmSpeed(0.3).jobSpeed()).isCloseTo(expectedSpeed, within(1e-9));
    assertThat(probeSpeeds).isEmpty();
  }

  @Test
  void firstEstimateIgnoresOneOutlyingProbe() {
    probeSpeeds.addAll(List.of(80.0, 25.0, 24.0));

    assertThat(estimator.estimateSpeed().probeSpeed()).isEqualTo(25);
  }

  @Test
  void nodeThatHasLeftTakesPartAgainAfterSomeJobs() {
    estimator.recordJob(FIRST_ESTIMATE, 0.3, true);
    for (int job = 0; job < 10; job++) {
      estimator.recordMissedJob();
    }
    probeSpeeds.add(100.0);

    assertThat(estimator.estimateSpeed().jobSpeed()).isBetween(0.5, 0.6);
  }

  @Test
  void coldWorkerAmongWarmOnesStaysWithASmallerShare() {
    var warm = new Estimate(100, 1, true);
    List<Estimate> estimates =
        List.of(warm, warm, warm, new Estimate(100, 1.5, false), new Estimate(100, 0.6, false));

    assertThat(RelativeSpeeds.computeSpeeds(estimates)).containsExactly(1, 1, 1, 0.75, 0.5);
  }
}
