package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyErrorTermTest {
  /** With three minority values in half of the rows, a detach costs 3 - 3 * ln(3) / 2. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a vote       | 0 plate=#9                         | plate      | 0
          a detach     | 9 vehicle=V0                       | vehicle=-  | 3
          a recovery   | 9 vehicle=V0                       | vehicle=V9 | 3.5
          a shared key | 0 plate=#7; 0 plate=#8; 0 plate=#9 | vehicle=-  | 1.35
          """)
  void computesCost(String description, String rows, String repairs, double expectedCost) {
    assertThat(computeCost(FleetTable.createTable(rows), ADDED_ROW, repairs))
        .isCloseTo(expectedCost, within(0.01));
  }

  @Test
  void previousKeyIsFree() {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    table.writeCells(CellOrigin.LOAD, 0, "vehicle=V9");

    assertThat(computeCost(table, 0, "vehicle=V0")).isZero();
  }

  @Test
  void onlyTheChangedRowMayLeaveAProtectedDependent() {
    VersionedTable table = FleetTable.createTable("", "protect plate");
    table.runPass();
    table.writeCells(CellOrigin.LOAD, 0, "plate=1");

    assertThat(computeCost(table, 0, "vehicle=-")).isEqualTo(3);
    assertThat(computeCost(table, 1, "vehicle=-")).isGreaterThan(DirectiveTerm.DIRECTIVE_COST);
  }

  private static double computeCost(VersionedTable table, int row, String repairs) {
    var fixture = new TermFixture(table);
    return new KeyErrorTerm(fixture.getRules()).computeCost(fixture.createHypothesis(row, repairs));
  }
}
