package dev.fdrepair.repair.decision.cost;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfidenceTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a NULL                            | 0 plate=-                             | 0.99 | 1
          a plausible value against 3 rows  | 0 plate=#9                            | 0.9  | 0.99
          a plausible value against 12 rows | 0 plate=#9; 0; 0; 0; 0; 0; 0; 0; 0; 0 | 0.99 | 1
          a recovered key                   | 149 vehicle=V0                        | 0.8  | 0.93
          a detached key                    | 500 vehicle=V0                        | 0    | 0.25
          """)
  void dependsOnTheKindOfRepair(
      String description, String rows, float minConfidence, float maxConfidence) {
    assertThat(Iterables.getOnlyElement(FleetTable.createTable(rows).runPass()).confidence())
        .isBetween(minConfidence, maxConfidence);
  }

  @ParameterizedTest
  @CsvSource({"0, 0.99, 1", "1, 0.99, 1", "8, 0.9, 0.98"})
  void thirdValueOfSeveralRowsLimitsTheFillingOfANull(
      int thirdValueRowCount, float minConfidence, float maxConfidence) {
    var table =
        new VersionedTable("flight gate", "flight -> gate")
            .addRows("F1 -")
            .addRows(13, _ -> "F1 North")
            .addRows(thirdValueRowCount, _ -> "F1 Harbor");

    assertThat(table.runPass())
        .isNotEmpty()
        .allSatisfy(
            decision -> assertThat(decision.confidence()).isLessThanOrEqualTo(maxConfidence))
        .anySatisfy(
            decision -> assertThat(decision.confidence()).isGreaterThanOrEqualTo(minConfidence));
  }

  @Test
  void plausibleLoadedValueMayBeARealChange() {
    VersionedTable table = FleetTable.createTable("0; ".repeat(20));
    table.runPass();
    table.writeCells(CellOrigin.LOAD, 0, "color=blue");

    assertThat(Iterables.getOnlyElement(table.runPass()).confidence()).isBetween(0.9f, 0.98f);
  }
}
