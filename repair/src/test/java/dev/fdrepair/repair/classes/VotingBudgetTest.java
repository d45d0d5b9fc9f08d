package dev.fdrepair.repair.classes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VotingBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "100, true, 1, 26",
    "30000, true, 1, 1",
    "30000, false, 1, 26",
    "1000000, false, 1, 3",
    "100, true, 0, 4"
  })
  void votingEndsAtTheLimitOrWhenTheRestIsNegligibleOrStalled(
      long initialGroupCount,
      boolean isInferenceComplete,
      int groupsRepairedPerIteration,
      int expectedIterations) {
    var budget = new VotingBudget(20, initialGroupCount, isInferenceComplete);
    int iterationCount = 0;

    while (budget.tryStartIteration(
        new long[] {100L - (long) iterationCount * groupsRepairedPerIteration})) {
      iterationCount++;
    }

    assertThat(iterationCount).isEqualTo(expectedIterations);
  }
}
