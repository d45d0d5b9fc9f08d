package dev.fdrepair.repair.decision.cost;

import static dev.fdrepair.repair.decision.cost.FleetTable.ADDED_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.VersionedTable;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PriorBoundTest {
  private static final double EVIDENCE = 5;

  /** The rows with {@code color} give it up for {@code otherColor}, which one row has. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          close vote                 | 2 | green    | white | 5
          clear majority             | 3 | green    | white | 0.25
          copies of one typo         | 5 | whyte    | white | 5
          too many for a typo        | 6 | whyte    | white | 0.25
          copies of a malformed one  | 5 | #12      | white | 5
          copies of a marker         | 5 | N/A      | white | 5
          too many for a marker      | 6 | N/A      | white | 0.25
          too many NULLs             | 6 | -        | white | 0.25
          one value in two formats   | 9 | WHITE    | white | 5
          """)
  void boundsEvidenceAgainstAMajority(
      String description, int rowCount, String color, String otherColor, double expectedEvidence) {
    VersionedTable table =
        createTable().addRows(rowCount, _ -> "X " + color).addRows("X " + otherColor);

    assertThat(boundEvidence(table, EVIDENCE)).isEqualTo(expectedEvidence);
  }

  @Test
  void boundsEvidenceForAMinority() {
    VersionedTable table = createTable().addRows("X white").addRows(3, _ -> "X green");

    assertThat(boundEvidence(table, -EVIDENCE)).isEqualTo(-0.25);
    assertThat(boundEvidence(table, EVIDENCE)).isEqualTo(EVIDENCE);
  }

  @ParameterizedTest
  @CsvSource({"green, 0.25", "whyte, 5", "N/A, 5", "12?, 5"})
  void boundsEvidenceAgainstAPlausibleEdit(String color, double expectedEvidence) {
    VersionedTable table = createTable().addRows(3, _ -> "X white");
    table.writeCells(CellOrigin.EDIT, ADDED_ROW, "color=" + color);

    assertThat(boundEvidence(table, EVIDENCE)).isEqualTo(expectedEvidence);
  }

  private static VersionedTable createTable() {
    return new VersionedTable("vehicle color", "vehicle -> color")
        .addRows(ADDED_ROW, row -> row + " " + createWord(row % 100));
  }

  private static String createWord(long seed) {
    return new SplittableRandom(seed)
        .ints(5, 'a', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static double boundEvidence(VersionedTable table, double evidence) {
    var fixture = new TermFixture(table);
    return new PriorBound(fixture.getRules(), fixture.getErrors())
        .boundEvidence(fixture.createHypothesis(ADDED_ROW, "color").repairs().getFirst(), evidence);
  }
}
