package dev.fdrepair.bench.quality;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.bench.quality.Calibration.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CalibrationTest {
  private final List<Outcome> outcomes = new ArrayList<>();

  @Test
  void reviewsATenthWhenFewDecisionsAreWrong() {
    addOutcomes(1, 79, 1);
    addOutcomes(0.75, 10, 0);
    addOutcomes(0.5, 7, 3);
    Calibration calibration = Calibration.fromOutcomes(outcomes);
    assertThat(calibration.confidentShare()).isEqualTo(0.8);
    assertThat(calibration.confidentAccuracy()).isEqualTo(0.9875);
    assertThat(calibration.reviewedShare()).isEqualTo(0.1);
    assertThat(calibration.reviewRecall()).isEqualTo(0.75);
    assertThat(calibration.bins()).hasSize(3).startsWith(new Calibration.Bin(0.5, 10, 0.5, 0.7));
  }

  @Test
  void reviewsTwiceTheErrorRateWhenManyAreWrong() {
    addOutcomes(0.9, 55, 5);
    addOutcomes(0.6, 25, 15);
    Calibration calibration = Calibration.fromOutcomes(outcomes);
    assertThat(calibration.reviewedShare()).isEqualTo(0.4);
    assertThat(calibration.reviewRecall()).isEqualTo(0.75);
  }

  private void addOutcomes(double confidence, int rightCount, int wrongCount) {
    outcomes.addAll(Collections.nCopies(rightCount, new Outcome(confidence, true)));
    outcomes.addAll(Collections.nCopies(wrongCount, new Outcome(confidence, false)));
  }
}
