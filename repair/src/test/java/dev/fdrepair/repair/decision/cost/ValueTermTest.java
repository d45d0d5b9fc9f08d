package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTermTest {
  /** Vehicle 500 has only the added rows. The first one gives up its value. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          plausible value          | 0 plate=#9                                    | plate       | 0     | 0
          NULL in a full column    | 0 plate=-                                     | plate       | -6.3  | -6.2
          NULL marker              | 0 plate=N/A                                   | plate       | -9    | -9
          default number           | 0 plate=00000                                 | plate       | -9    | -9
          NULL beside a marker     | 500 plate=-; 500 plate=N/A                    | plate       | 0     | 0
          marker beside NULL       | 500 plate=N/A; 500 plate=-                    | plate       | -9    | -9
          value that ties NULL     | 500 plate=AB; 500 plate=-                     | plate       | 0     | 0
          malformed value          | 0 plate=see_note                              | plate       | -11   | -7
          typo of a frequent value | 2 color=whyte                                 | color       | -20   | -12
          marker in a key          | 0 vehicle=N/A; 1 vehicle=N/A                  | vehicle=-   | -9    | -9
          copied block             | 0 plate=N/A policy=N/A                        | plate policy | 0    | 0
          """)
  void computesCost(
      String description, String rows, String repairs, double minCost, double maxCost) {
    assertThat(computeCost(FleetTable.createTable(rows), ADDED_ROW, repairs))
        .isBetween(minCost, maxCost);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          another value           | 530917462853 | 0    | 0
          one digit of a long one | 274619538207 | -4.5 | -4.5
          malformed value         | see_note     | -11  | -7
          """)
  void computesCostOfRevertingAnEdit(
      String description, String plate, double minCost, double maxCost) {
    VersionedTable table = FleetTable.createTable("500 plate=274619538107; 500 plate=274619538107");
    table.writeCells(CellOrigin.EDIT, ADDED_ROW, "plate=" + plate);

    assertThat(computeCost(table, ADDED_ROW, "plate")).isBetween(minCost, maxCost);
  }

  @Test
  void keyIsNoTypoOfARarerKey() {
    String rows = "500 vehicle=V738201; 500 vehicle=V738201; 501 vehicle=V738201";
    String similarRow = "; 500 vehicle=V378201";
    assertThat(computeCost(FleetTable.createTable(rows + similarRow), ADDED_ROW, "vehicle=V378201"))
        .isZero();
    assertThat(
            computeCost(
                FleetTable.createTable(rows + similarRow.repeat(3)), ADDED_ROW, "vehicle=V378201"))
        .isNegative();
  }

  @Test
  void acceptedNumberIsNoTypoOfItsLoadedRevision() {
    assertThat(computeCostAfterLoad("192.73")).isEqualTo(computeCostAfterLoad("845.10"));
  }

  private static double computeCostAfterLoad(String plate) {
    VersionedTable table = FleetTable.createTable("500 plate=199.73; 500 plate=199.73");
    table.runPass();
    table.writeCells(CellOrigin.LOAD, ADDED_ROW + 1, "plate=" + plate);
    return computeCost(table, ADDED_ROW, "plate");
  }

  @Test
  void transposedColumnsAreCheaperThanTwoOtherValues() {
    String plate = FleetTable.getCell(0, "plate");

    assertThat(
            computeCost(
                FleetTable.createTable("0 plate=red color=" + plate), ADDED_ROW, "plate color"))
        .isLessThan(-ValueTerm.MAX_SIMILARITY);
    assertThat(
            computeCost(FleetTable.createTable("0 plate=#9 color=blue"), ADDED_ROW, "plate color"))
        .isZero();
  }

  private static double computeCost(VersionedTable table, int row, String repairs) {
    var fixture = new TermFixture(table);
    var priors = new PriorBound(fixture.getRules(), fixture.getErrors());
    return new ValueTerm(fixture.getRules(), fixture.getErrors(), priors)
        .computeCost(fixture.createHypothesis(row, repairs));
  }
}
