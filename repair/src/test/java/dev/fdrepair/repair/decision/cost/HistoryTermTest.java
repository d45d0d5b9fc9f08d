package dev.fdrepair.repair.decision.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryTermTest {
  /** After a pass, one write changes row 0. Row 1 has the same vehicle, and row 3 the next one. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          revert an edit                  | EDIT | plate=1            | 0 | plate        | 4.5
          revert two cells of an edit     | EDIT | plate=1 policy=2   | 0 | plate policy | 6
          follow an edit                  | EDIT | plate=1            | 1 | plate        | 0.5
          follow two cells of an edit     | EDIT | plate=1 policy=2   | 1 | plate policy | 0.5
          follow an edited key            | EDIT | driver=D1          | 0 | name license | 0.5
          follow a key with five cells    | EDIT | vehicle=V1         | 0 | plate chassis policy color driver | 0.9
          revert a load                   | LOAD | plate=1            | 0 | plate        | 0
          follow a load                   | LOAD | plate=1            | 1 | plate        | 0
          blame an accepted dependent     | LOAD | vehicle=V1         | 0 | plate        | 3
          blame an accepted key           | LOAD | plate=1            | 0 | vehicle=-    | 8
          the same after another repair   | LOAD | plate=1 name=2     | 0 | name vehicle=- | 8
          restore a loaded key            | LOAD | vehicle=V1         | 0 | vehicle=V0   | 0
          """)
  void computesCost(
      String description,
      CellOrigin origin,
      String assignments,
      int row,
      String repairs,
      double expectedCost) {
    VersionedTable table = FleetTable.createTable("");
    table.runPass();
    table.writeCells(origin, 0, assignments);

    assertThat(new HistoryTerm().computeCost(new TermFixture(table).createHypothesis(row, repairs)))
        .isCloseTo(expectedCost, within(0.01));
  }

  /** An edit changes the city of row 0, and then rows are inserted. */
  @ParameterizedTest
  @CsvSource({"'', 0.5", "Oslo, 2", "Oslo Rome, 0.5"})
  void laterInsertConfirmsTheOldValue(String insertedCities, double expectedCost) {
    var table = new VersionedTable("zip city", "zip -> city").addRows(3, _ -> "1 Oslo");
    table.runPass();
    table.writeCells(CellOrigin.EDIT, 0, "city=Rome");
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(insertedCities)
        .forEach(city -> table.insertRow("1 " + city));

    assertThat(new HistoryTerm().computeCost(new TermFixture(table).createHypothesis(1, "city")))
        .isCloseTo(expectedCost, within(0.01));
  }
}
