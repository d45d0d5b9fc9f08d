package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorRateTermTest {
  /** One error costs ln(601 + 1000) = 7.38. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one cell                 | 0 plate=#9                      | plate                | 7.38
          two cells of a block     | 0 plate=#9 policy=#9            | plate policy         | 9.38
          three cells of a block   | 0 plate=#9 policy=#9 chassis=#9 | plate chassis policy | 10.38
          a key and its dependents | 0 driver=#9 name=#9 license=#9  | driver name license  | 10.38
          a block over two groups  | 0 plate=#9 driver=#9 name=#9    | plate driver name    | 11.38
          unrelated cells          | 0 plate=#9 name=#9              | plate name           | 13.38
          a key is one cell        | 9 vehicle=V0                    | vehicle=-            | 7.38
          """)
  void computesCost(String description, String rows, String repairs, double expectedCost) {
    var fixture = new TermFixture(FleetTable.createTable(rows));
    var term = new ErrorRateTerm(fixture.getRules(), fixture.getErrors());

    assertThat(term.computeCost(fixture.createHypothesis(ADDED_ROW, repairs)))
        .isCloseTo(expectedCost, within(0.01));
  }
}
