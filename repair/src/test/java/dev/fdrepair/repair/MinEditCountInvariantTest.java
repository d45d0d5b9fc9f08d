package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Decision;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The more entities confirm a value, the more independent edits it takes to overturn it. */
class MinEditCountInvariantTest {
  private static final String NEW_PREMIUM = "1764.00";

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void requiredEditCountGrowsWithTheEntityCount(long seed) {
    var random = new SplittableRandom(seed);
    int rowsPerPolicy = random.nextInt(1, 5);

    int fewCount = countRequiredEdits(random.nextInt(2, 5), rowsPerPolicy);
    int dozensCount = countRequiredEdits(random.nextInt(24, 60), rowsPerPolicy);
    int hundredsCount = countRequiredEdits(random.nextInt(250, 400), rowsPerPolicy);

    assertThat(fewCount).isEqualTo(1);
    assertThat(dozensCount).isBetween(2, 4);
    assertThat(hundredsCount).isBetween(7, 20);
  }

  @Test
  void editsOfOneEntityAreOneObservation() {
    VersionedTable table = createPlan(40, 12);
    for (int row = 0; row < 12; row++) {
      table.writeCells(CellOrigin.EDIT, row, "premium=" + NEW_PREMIUM);
    }

    table.runPass();

    assertThat(table.getCell(12, "premium")).isEqualTo("1200.00");
  }

  @Test
  void editOfOneDigitOfAnIdentifierDoesNotSpreadToManyRows() {
    var table =
        new VersionedTable("customer phone", "customer -> phone")
            .addRows(100, _ -> "C 327-459-5532")
            .addRows(
                600,
                i ->
                    "C%d %d-%d-%d"
                        .formatted(i / 2, 200 + i / 2, 999 - i / 2 * 3, 1000 + i / 2 * 29));
    table.runPass();
    table.writeCells(CellOrigin.EDIT, 0, "phone=727-459-5532");

    table.runPass();

    assertThat(table.getRows().subList(0, 100)).containsOnly("C 327-459-5532");
  }

  /** Edits one policy after another, each followed by a pass, until the plan has the premium. */
  private static int countRequiredEdits(int policyCount, int rowsPerPolicy) {
    VersionedTable table = createPlan(policyCount, rowsPerPolicy);
    int editCount = 0;
    List<Decision> decisions = List.of();
    while (!table.getCell(policyCount * rowsPerPolicy - 1, "premium").equals(NEW_PREMIUM)) {
      table.writeCells(CellOrigin.EDIT, editCount++ * rowsPerPolicy, "premium=" + NEW_PREMIUM);
      decisions = table.runPass();
    }
    assertThat(decisions).allMatch(decision -> decision.confidence() > 0.4);
    return editCount;
  }

  /** Returns a table whose first rows are those of one plan, after a pass. */
  private static VersionedTable createPlan(int policyCount, int rowsPerPolicy) {
    var table =
        new VersionedTable("policy plan premium", "policy -> plan", "plan -> premium")
            .addRows(policyCount * rowsPerPolicy, i -> "P" + i / rowsPerPolicy + " A 1200.00")
            .addRows(400, i -> "Q%d B%d %d.00".formatted(i, i % 20, 1320 + 120 * (i % 20)));
    table.runPass();
    return table;
  }
}
