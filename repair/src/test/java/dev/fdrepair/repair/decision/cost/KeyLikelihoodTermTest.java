package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLikelihoodTermTest {
  /** A color that a quarter of the rows have is worth 0.8 ln 4, and an identifier 0.8 ln 200. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          no key changes             | 0 plate=#9                         | plate               | 0
          nothing agrees             | 9 vehicle=V0                       | vehicle=-           | 0
          a category agrees          | 8 vehicle=V0                       | vehicle=-           | 1.11
          an identifier agrees       | 9 vehicle=V0 plate=#0              | vehicle=-           | 4.24
          many identifiers agree     | 0 plate=#9                         | vehicle=-           | 8
          a recovered key was sought | 9 vehicle=V0                       | vehicle=V9          | -2
          a copied record            | 0 driver=#9 name=#9 license=#9     | driver name license | -2
          a unique record            | 9 driver=#500 name=#500 license=#500; 0 driver=#9 name=#9 license=#9 | driver name license | 2
          """)
  void computesCost(String description, String rows, String repairs, double expectedCost) {
    assertThat(computeCost(FleetTable.createTable(rows), repairs))
        .isCloseTo(expectedCost, within(0.1));
  }

  @ParameterizedTest
  @CsvSource({"driver -> plate, 8", "driver -> vehicle, 0"})
  void agreementIsACopyIfTheRowHasMoreIdentifiersOfAnotherEntity(String rule, double expectedCost) {
    VersionedTable table = FleetTable.createTable("500 driver=#0 name=#0 license=#0", rule);

    assertThat(computeCost(table, "driver=-")).isCloseTo(expectedCost, within(0.1));
  }

  private static double computeCost(VersionedTable table, String repairs) {
    var fixture = new TermFixture(table);
    var term =
        new KeyLikelihoodTerm(
            fixture.getRules(),
            fixture.getErrors(),
            new PriorBound(fixture.getRules(), fixture.getErrors()),
            new KeyAgreement(fixture.getRules(), fixture.getErrors()));
    return term.computeCost(fixture.createHypothesis(ADDED_ROW, repairs));
  }
}
