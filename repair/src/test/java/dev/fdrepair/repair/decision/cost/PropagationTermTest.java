package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.Conflict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PropagationTermTest {
  /** The vehicle's four rows have the same driver, and cost 4.3 as witnesses. */
  @ParameterizedTest
  @CsvSource({"driver=-, 6.31", "driver=D9, 11.68"})
  void changingAKeyPaysForTheRowsOfItsUpstreamGroup(String repairs, double expectedCost) {
    var fixture = new TermFixture(FleetTable.createTable("0 name=#9 license=#9"));
    var supportTerm = new SupportTerm(fixture.getRules(), fixture.getErrors());
    Candidate candidate = fixture.createHypothesis(ADDED_ROW, repairs).candidate();
    Conflict conflict = Iterables.getOnlyElement(candidate.getConflicts());

    assertThat(
            new PropagationTerm(fixture.getRules(), fixture.getErrors(), supportTerm)
                .computeCost(candidate, conflict))
        .isCloseTo(expectedCost, within(0.01));
  }

  @Test
  void rowsWithTheSameErrorAreNoSupport() {
    var fixture = new TermFixture(FleetTable.createTable("500 driver=#0; 500 driver=#0"));

    assertThat(fixture.createHypothesis(ADDED_ROW, "driver=-").candidate().getConflicts())
        .isEmpty();
  }
}
