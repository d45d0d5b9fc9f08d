package dev.fdrepair.testkit.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.model.RestartModel.Rule;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The small cases of journal/design/partial-reports.md. */
class RestartModelTest {
  @Test
  void reportsOfAllVotersAreSafe() {
    assertThat(new RestartModel(3, 3, 3, 1, Set.of()).checkSafety().counterexample()).isEmpty();
  }

  @Test
  void partialReportsElectTwoLeadersOfOneTerm() {
    assertThat(new RestartModel(5, 4, 1, 1, Set.of()).checkSafety().counterexample())
        .filteredOn(step -> step.contains("becomes the leader (term 1)"))
        .hasSize(2);
  }

  @Test
  void boundTermsAreSafeOnlyIfTheRestartedReplicaRaisesThem() {
    assertThat(
            new RestartModel(5, 4, 1, 1, Set.of(Rule.BOUND_TERMS)).checkSafety().counterexample())
        .isNotEmpty();
    assertThat(
            new RestartModel(5, 4, 1, 1, Set.of(Rule.BOUND_TERMS, Rule.RAISE_TERMS))
                .checkSafety()
                .counterexample())
        .isEmpty();
  }

  @Test
  void crashVectorsLetARestartedReplicaWinWithVotesForItsFormerLog() {
    assertThat(
            new RestartModel(4, 3, 3, 1, Set.of(Rule.CRASH_VECTORS)).checkSafety().counterexample())
        .containsSubsequence(
            "replica 1 campaigns (term 3)",
            "replica 1 loses its disk (term 0)",
            "replica 1 campaigns (term 3)",
            "replica 1 becomes the leader (term 3)");
  }
}
