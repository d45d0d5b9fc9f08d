package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntityTermTest {
  /** Vehicles 500 and 501 are in no other row. The colors of vehicles 0, 8 and 500 are equal. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one identifier         | 8 vehicle=V0           | plate                     | 0
          two identifiers        | 8 vehicle=V0           | plate chassis             | 3
          three identifiers      | 8 vehicle=V0           | plate chassis policy      | 6
          a category             | 9 vehicle=V0           | plate chassis color       | 4.5
          a NULL                 | 8 vehicle=V0 policy=-  | plate chassis policy      | 3
          one of three agrees    | 8 vehicle=V0 policy=#0 | plate chassis             | 1.5
          as many agree          | 0 plate=#8 chassis=#8  | plate chassis             | 0
          a copied record        | 148 vehicle=V0         | plate driver name license | 3
          a unique record        | 500 vehicle=V0         | plate driver name license | 9
          a detach               | 8 vehicle=V0           | vehicle=-                 | 0
          """)
  void computesCost(String description, String rows, String repairs, double expectedCost) {
    assertThat(computeCost(FleetTable.createTable(rows), ADDED_ROW, repairs))
        .isCloseTo(expectedCost, within(0.3));
  }

  @Test
  void typoIsNoLostIdentifier() {
    String typo = FleetTable.getCell(0, "chassis").substring(1);

    assertThat(
            computeCost(
                FleetTable.createTable("8 vehicle=V0 chassis=" + typo), ADDED_ROW, "plate chassis"))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"EDIT", "LOAD"})
  void revertingAWriteOfTheDependentsIsFree(CellOrigin origin) {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    for (String column : new String[] {"plate", "chassis", "policy", "driver"}) {
      table.writeCells(origin, 0, column + "=" + FleetTable.getCell(500, column));
    }

    assertThat(computeCost(table, 0, "plate chassis policy")).isZero();
  }

  private static double computeCost(VersionedTable table, int row, String repairs) {
    var fixture = new TermFixture(table);
    var agreement = new KeyAgreement(fixture.getRules(), fixture.getErrors());
    return new EntityTerm(fixture.getRules(), fixture.getErrors(), agreement)
        .computeCost(fixture.createHypothesis(row, repairs));
  }
}
