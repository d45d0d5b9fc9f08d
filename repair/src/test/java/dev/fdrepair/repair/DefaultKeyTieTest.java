package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.repair.pass.RepairPass;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ties between a real value and one such as 99999, in a column that is also a determinant. */
class DefaultKeyTieTest {
  @ParameterizedTest
  @CsvSource({"2, 1", "2, 2", "5, 1", "5, 5", "40, 1", "40, 3"})
  void realKeyWinsAndKeepsItsDependent(int tieCount, int priceCount) {
    for (String directive : List.of("", "prefer latest day for price", "protect price")) {
      VersionedTable table = createTable(directive);
      List<String> expected = addTies(table, tieCount, priceCount);

      table.runPass();

      assertThat(table.getRows()).as(directive).endsWith(expected.toArray(String[]::new));
    }
  }

  @Test
  void defaultKeyBesideASecondCodeAndHistoriesLosesItsTies() {
    VersionedTable table =
        createTable("prefer latest day for price")
            .addRows("B900000 99998 1.00 1")
            .addRows(
                60,
                row ->
                    "B%d %d %d.49 %d"
                        .formatted(600000 + row % 5 * 31, 30000 + row % 5, 600 + row, 1 + row));
    List<String> expected = addTies(table, 12, 12);

    table.runPass();

    assertThat(table.getRows()).endsWith(expected.toArray(String[]::new));
  }

  @Test
  void idThatResemblesADefaultWinsIfAnotherRuleContradictsTheOtherValue() {
    VersionedTable table =
        createTable("")
            .addRows(8, row -> "B%d 77777 777.15 1".formatted(800000 + row / 4))
            .addRows("B700000 77777 777.15 1", "B700000 20003 777.15 2");

    table.runPass();

    assertThat(table.getRows()).endsWith("B700000 77777 777.15 1", "B700000 77777 777.15 2");
  }

  @Test
  void defaultKeyThatMajoritiesReplaceTripsNoGuard() {
    VersionedTable table =
        createTable("prefer latest day for price")
            .addRows(
                60,
                row ->
                    "B%d %d %d.49 %d"
                        .formatted(600000 + row % 5 * 31, 30000 + row % 5, 600 + row, 1 + row))
            .addRows(
                96,
                row ->
                    "B%d %d %d.95 %d"
                        .formatted(
                            700000 + row / 8 * 7919,
                            row % 8 == 0 ? 99999 : 40000 + row / 8 * 26,
                            15 + row / 8 * 9,
                            1 + row));
    var options = new RepairOptions(RepairPolicy.GUARDED, 0.1, 1);

    assertThat(
            table
                .runJob(context -> RepairPass.runFullPass(context, options))
                .getFirst()
                .limitBreaches())
        .isEmpty();
    table.runPass();

    assertThat(table.getRows()).filteredOn(row -> row.matches("B7\\d+ 40\\d+ .*")).hasSize(96);
  }

  /** Returns the added rows as they are correct. */
  private static List<String> addTies(VersionedTable table, int tieCount, int priceCount) {
    List<String> expected =
        IntStream.range(0, 2 * tieCount)
            .map(row -> row / 2)
            .mapToObj(tie ->
                "B%d %d %d.95 %d"
                    .formatted(
                        700000 + tie * 7919, 40000 + tie * 26, 15 + tie % priceCount * 9, 5 + tie))
            .toList();
    table.addRows(
        expected.size(),
        row ->
            row % 2 == 0 ? expected.get(row) : expected.get(row).replaceFirst(" \\d+", " 99999"));
    return expected;
  }

  private static VersionedTable createTable(String directive) {
    return new VersionedTable("barcode sku price day", "barcode -> sku", "sku -> price", directive)
        .addRows(
            2000,
            row ->
                "B%d %d %d.49 %d"
                    .formatted(100000 + row / 4 * 101, 20000 + row / 4, 10 + row / 4, 1 + row % 4));
  }
}
