package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExceptionTermTest {
  /** One error costs 7.38, and a ratio of 3:1 rows 0.88. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          an exact rule                | 0 plate=#9                         |               | 15.64
          a tie                        | 0 plate=#9; 0 plate=#9; 0 plate=#9 |               | 14.76
          two columns of one group     | 0 plate=#9 policy=#9               |               | 15.64
          two groups                   | 0 plate=#9 name=#9                 |               | 18.64
          an approximate rule          | 500 plate=#0                       | plate ~> name | 7.26
          a further value in the group | 500 plate=#0; 501 plate=#0         | plate ~> name | 5.46
          """)
  void computesCost(String description, String rows, String rule, double expectedCost) {
    var fixture =
        new TermFixture(
            rule == null ? FleetTable.createTable(rows) : FleetTable.createTable(rows, rule));
    var term = new ExceptionTerm(fixture.getRules(), fixture.getErrors());

    assertThat(term.computeCost(fixture.createHypothesis(ADDED_ROW, "").candidate().getConflicts()))
        .isCloseTo(expectedCost, within(0.01));
  }
}
