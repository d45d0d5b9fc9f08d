package dev.fdrepair.repair.decision.cost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectiveTermTest {
  /** The first of two rows takes the value of the second. Costs are in units of a directive. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          no directive             |                             | Salem 2 | Lynn 1  | 0
          lose an ignored value    | ignore city = 'TBD'         | TBD 1   | Salem 1 | 0
          take an ignored value    | ignore city = 'TBD'         | Salem 1 | TBD 1   | 2
          the same instead of NULL | ignore city = 'TBD'         | - 1     | TBD 1   | 2
          take a built-in marker   |                             | Salem 1 | N/A 1   | 0
          take a newer value       | prefer latest day for city  | Salem 1 | Lynn 2  | 0
          take an older value      | prefer latest day for city  | Salem 2 | Lynn 1  | 1
          take an equally old one  | prefer latest day for city  | Salem 1 | Lynn 1  | 0
          """)
  void computesCost(
      String description, String directive, String row, String otherRow, int expectedCost) {
    var fixture =
        new TermFixture(
            new VersionedTable("zip city day", "zip -> city", directive == null ? "" : directive)
                .addRows("1 " + row, "1 " + otherRow));

    assertThat(
            new DirectiveTerm(fixture.getRules()).computeCost(fixture.createHypothesis(0, "city")))
        .isEqualTo(expectedCost * DirectiveTerm.DIRECTIVE_COST);
  }
}
