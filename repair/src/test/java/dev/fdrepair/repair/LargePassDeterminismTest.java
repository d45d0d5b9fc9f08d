package dev.fdrepair.repair;

import static dev.fdrepair.repair.RepairPolicy.GUARDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables that are large enough for a pass to divide its work into chunks. */
class LargePassDeterminismTest {
  @Test
  void workerCountDoesNotChangeTheRewrites() {
    var table =
        new TextTable("k a b c p q r s", "k -> a, b, c", "p -> q, r, s")
            .addRows(1_050_000, row -> formatEntity(row) + " " + formatPair(row, 500));
    table.setMemoryBudget(8 << 20);

    table.setWorkerCount(1);
    Set<String> rewrites = table.repairRows(GUARDED).keySet();
    table.setWorkerCount(3);

    assertThat(Sets.symmetricDifference(rewrites, table.repairRows(GUARDED).keySet())).isEmpty();
  }

  @Test
  void coreCountDoesNotChangeTheRewrites() {
    var table =
        new TextTable("k a b c p q r s", "k -> a, b, c", "p -> q, r, s")
            .addRows(65_520, row -> formatEntity(row / 5, row / 5) + " " + formatPair(row, 4))
            .addRows(formatEntity(1, 2) + " - - - -");
    table.setWorkerCount(1);

    table.setParallelism(12);
    Set<String> rewrites = table.repairRows(GUARDED).keySet();
    table.setParallelism(512);

    assertThat(Sets.symmetricDifference(rewrites, table.repairRows(GUARDED).keySet())).isEmpty();
  }

  @Test
  void memoryBudgetDoesNotChangeTheDecisions() {
    var table =
        new TextTable("k a b c p q r s", "k -> a, b, c", "p -> q, r, s")
            .addRows(
                20_000,
                row ->
                    formatEntity(row / 5 + (row % 7 == 0 ? 9 : 0), row / 5)
                        + " "
                        + formatPair(row, 2));
    Map<String, Decision> decisions =
        Maps.transformValues(table.repairRows(GUARDED), Rewrite::decision);

    table.setMemoryBudget(1 << 20);
    table.setWorkerCount(2);

    assertThat(decisions)
        .hasSizeGreaterThan(5000)
        .isEqualTo(Maps.transformValues(table.repairRows(GUARDED), Rewrite::decision));
  }

  @ParameterizedTest
  @CsvSource({
    "Boston, prefer edits for city, 1048576",
    "TBD, ignore city = 'TBD', 1048576",
    "TBD, ignore city = 'TBD', 67108864"
  })
  void everyRowOfALargeMajorityIsRewrittenIfItLoses(
      String majorityValue, String directive, long memoryBudgetBytes) {
    var table =
        new TextTable("zip city", "zip -> city", directive)
            .addRows(6000, _ -> "01907 " + majorityValue)
            .addEditedRow("01907 Salem");
    table.setMemoryBudget(memoryBudgetBytes);

    assertThat(table.repairRows(GUARDED).keySet())
        .hasSize(6000)
        .allMatch(text -> text.endsWith("city=Salem vote"));
  }

  @Test
  void noPlaceholderFillsANullCellHoweverManyThereAre() {
    var table = new TextTable("customer phone street", "customer -> phone", "phone -> street");
    for (int index = 0; index < 1100; index++) {
      String phone = "000" + index;
      table
          .addRows("C%s - home".formatted(phone))
          .addRows(2, _ -> "C%s %s home".formatted(phone, phone))
          .addRows(10, i -> "P%s-%d %s street%d".formatted(phone, i, phone, i));
    }
    table.addRows(150_000, i -> "D" + i / 2 + " " + i / 2 + " road" + i / 2);

    assertThat(table.repairRows(GUARDED).keySet())
        .filteredOn(text -> !text.endsWith("phone=- placeholder"))
        .isEmpty();
  }

  /** Five rows form an entity. A few rows have the key of another entity. */
  private static String formatEntity(int row) {
    int entity = row / 5;
    return formatEntity(row % 500_000 == 48_397 ? entity - 1000 : entity, entity);
  }

  private static String formatEntity(int keyEntity, int entity) {
    return String.join(
        " ", hashCell(0, keyEntity), hashCell(1, entity), hashCell(2, entity), hashCell(3, entity));
  }

  /** Two rows form a pair. One pair in {@code tiePeriod} is tied in one column. */
  private static String formatPair(int row, int tiePeriod) {
    int pair = row / 2;
    int tiedColumn = pair % tiePeriod == 0 && row % 2 == 1 ? pair / tiePeriod % 3 : -1;
    var cells = new StringBuilder(hashCell(4, pair));
    for (int column = 0; column < 3; column++) {
      cells.append(" v").append((pair + (column == tiedColumn ? 17 : 0)) % 50);
    }
    return cells.toString();
  }

  private static String hashCell(int column, int number) {
    return Long.toHexString(Hashes.mixBits(8L * number + column) >>> 16);
  }
}
