package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SupportTermTest {
  /** n rows of unknown sources cost (1.5 + 2 * 0.8) ln n, and n entities a further 1.5 ln n. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one row                 | 0 plate=#9                         | plate        | 0
          two rows                | 0 plate=#9; 0 plate=#9             | plate        | 2.15
          two rows in two columns | 0 plate=#9 policy=#9; 0 plate=#9 policy=#9 | plate policy | 2.15
          two rows of one entity  | 0 name=#9; 0 name=#9               | name         | 2.15
          two entities            | 500 driver=#0 name=#9; 501 driver=#0 name=#9 | name         | 3.19
          """)
  void computesCost(String description, String rows, String repairs, double expectedCost) {
    assertThat(computeCost(FleetTable.createTable(rows), ADDED_ROW, repairs))
        .isCloseTo(expectedCost, within(0.01));
  }

  @Test
  void staleRowsCostLessThanWrongOnes() {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    table.writeCells(CellOrigin.EDIT, 0, "plate=1");

    assertThat(computeCost(table, 1, "plate")).isCloseTo(0.7 * Math.log(2), within(0.01));
  }

  /** Separate loads change two of a vehicle's three rows. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a plausible value, 123456789012, 5.62",
    "a malformed value, UNREADABLE, 2.15",
  })
  void independentLoadsConfirmAChange(String description, String plate, double expectedCost) {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    table.writeCells(CellOrigin.LOAD, 0, "plate=" + plate);
    table.writeCells(CellOrigin.LOAD, 1, "plate=" + plate);

    assertThat(computeCost(table, 0, "plate")).isCloseTo(expectedCost, within(0.01));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"a plausible value, false, 0.49", "a typo, true, 2.15"})
  void rowsLagOnlyBehindAPlausibleLoad(String description, boolean isTypo, double expectedCost) {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    String plate = isTypo ? "1" + FleetTable.getCell(0, "plate").substring(1) : "123456789012";
    table.writeCells(CellOrigin.LOAD, 0, "plate=" + plate);

    assertThat(computeCost(table, 1, "plate")).isCloseTo(expectedCost, within(0.01));
  }

  private static double computeCost(VersionedTable table, int row, String repairs) {
    var fixture = new TermFixture(table);
    return new SupportTerm(fixture.getRules(), fixture.getErrors())
        .computeCost(fixture.createHypothesis(row, repairs));
  }
}
