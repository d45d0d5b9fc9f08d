package dev.fdrepair.repair.classes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VotingBudgetTest {
  @ParameterizedTest
  @CsvSource({"0, 1, 26", "1000000, 1, 3", "0, 0, 4"})
  void votingEndsAtTheLimitOrWhenTheRestIsNegligibleOrStalled(
      long rewriteCount, int groupsRepairedPerIteration, int expectedIterations) {
    var budget = new VotingBudget(20, rewriteCount);
    int iterationCount = 0;

    while (budget.tryStartIteration(
        new long[] {100L - (long) iterationCount * groupsRepairedPerIteration})) {
      iterationCount++;
    }

    assertThat(iterationCount).isEqualTo(expectedIterations);
  }
}
