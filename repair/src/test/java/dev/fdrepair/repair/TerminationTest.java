package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass ends, but not before its votes have stopped making progress. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TerminationTest {
  @Test
  void detachThatRestoresANullEndsThePass() {
    var table =
        new VersionedTable(
                "policy phone zip", "policy -> phone", "phone -> zip", "protect policy, zip")
            .addRows(
                "P2 617-555-0101 02134",
                "P2 413-555-9988 02134",
                "P0 413-555-9988 01752",
                "P2 - 78701");

    table.runPass();

    assertThat(table.getRows()).contains("P2 - 02134", "P2 - 78701");
  }

  @Test
  void referenceValuesStayAndTheSharedKeyIsCleared() {
    VersionedTable table = createSharedPhoneTable("");

    table.runPass();

    assertThat(table.getRows())
        .isIn(List.of("555-0101 02134", "- 78701"), List.of("- 02134", "555-0101 78701"));
  }

  @Test
  void conflictOfForcedValuesNamesTheRuleAndRows() {
    assertThatThrownBy(createSharedPhoneTable("protect phone")::runPass)
        .hasMessageContainingAll("no repair exists", "rule \"phone -> zip\"", "row (0)", "row (1)");
  }

  @Test
  void clearedCellIsRestoredIfItsNullWouldViolateProtectedColumns() {
    var table =
        new VersionedTable("a b v k p", "a, b -> v", "k -> p where b is null", "protect v, k, p")
            .addRows(100, row -> "A%d B V%1$d K%1$d P".formatted(row / 4))
            .addRows("A0 B other K0 Q", "- - V0 K0 P");

    table.runPass(VersionedTable.FALLBACK_ONLY);

    assertThat(table.getRow(100)).isEqualTo("- B other K0 Q");
  }

  @ParameterizedTest
  @CsvSource({
    "5, 0, 'zip, city'",
    "40, 1, 'zip, city'",
    "40, 1, 'zip, city, county'",
    "5, 0, 'zip, city, county'"
  })
  void valueOfAnotherRuleTakesProtectedRowsOutOfAnIsNullRule(
      int valueCount, int nullCount, String protectedColumns) {
    var table =
        new VersionedTable(
                "zip city county state",
                "county -> state",
                "zip -> city where state is null",
                "protect " + protectedColumns)
            .addRows("01970 Salem Essex -", "01970 Lynn Essex -")
            .addRows(valueCount, _ -> "01915 Beverly Essex MA")
            .addRows(nullCount, _ -> "01960 Peabody Essex -")
            .addRows(200, row -> "Z%d City%1$d County%1$d -".formatted(row / 4));

    table.runPass();

    assertThat(table.getRows().subList(0, 2)).anyMatch(row -> row.endsWith(" MA"));
    assertThat(table.runPass()).isEmpty();
  }

  @Test
  void valueThatLostTheVoteTakesNoRowOutOfAnIsNullRule() {
    var table =
        new VersionedTable(
                "customer deleted zip city",
                "customer -> deleted",
                "zip -> city where deleted is null",
                "protect zip, city")
            .addRows(
                200,
                row ->
                    "c%d %s z%d city%d"
                        .formatted(
                            row / 10,
                            row == 9 ? "2020-01-01" : "-",
                            row / 5,
                            row == 0 ? 99 : row / 5));

    assertThatThrownBy(table::runPass)
        .hasMessageContainingAll(
            "the pass found no repair", "zip -> city", "row (0)", "set its column \"deleted\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"protect account", "name -> account"})
  void valueThatLostTheVoteIsNotRestoredAndSpreadToItsGroup(String accountRule) {
    var table =
        new VersionedTable(
                "email name account deleted",
                "email -> name where deleted is null",
                "account -> deleted",
                accountRule,
                "protect email, name")
            .addRows(
                1200,
                row ->
                    "u%d@x.org N%1$d A%1$d %s"
                        .formatted(
                            row / 3, row / 3 % 9 == 0 ? "2025-01-" + (10 + row / 3 % 19) : "-"))
            .addRows("info@x.org Ann X -", "info@x.org Bob Y 2026-01-01")
            .addRows(50, _ -> "bob@x.org Bob Y -");

    assertThatThrownBy(table::runPass)
        .hasMessageContainingAll("the pass found no repair", "email -> name");
  }

  @Test
  void passInventsNoValueToTakeRowsOutOfAnIsNullRule() {
    var table =
        new VersionedTable(
                "email name deleted", "email -> name where deleted is null", "protect email, name")
            .addRows("a@b.org Ann -", "a@b.org Bob -", "a@b.org Cy 2026-01-01");

    assertThatThrownBy(table::runPass)
        .hasMessageContainingAll(
            "email -> name",
            "(0)",
            "(1)",
            "all its columns outside \"is null\" are protected",
            "set its column \"deleted\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceValuesConflictUnderIsNullUntilTheUserSetsTheColumn(boolean hasState) {
    var table =
        new VersionedTable(
                "code zip city state",
                "code -> city from master",
                "zip -> city where state is null",
                "code -> state",
                "protect code, zip")
            .addRows(
                "a 01970 Salem -", "b 01970 Lynn " + (hasState ? "MA" : "-"), "c 01970 Salem MA");
    table.setReferenceValue(0, "a", "Salem");
    table.setReferenceValue(0, "b", "Lynn");

    if (hasState) {
      assertThat(table.runPass()).isEmpty();
    } else {
      assertThatThrownBy(table::runPass)
          .hasMessageContainingAll(
              "the pass found no repair",
              "rule \"zip -> city where state is null\"",
              "row (0)",
              "row (1)",
              "correct or delete a conflicting row, or set its column \"state\"");
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 8", "12, 11", "18, 17"})
  void consecutiveTyposInAChainAreCorrected(int columnCount, int typoCount) {
    var table =
        new VersionedTable(
            IntStream.range(0, columnCount).mapToObj(i -> "c" + i).collect(Collectors.joining(" ")),
            IntStream.range(1, columnCount)
                .mapToObj(i -> "c%d -> c%d".formatted(i - 1, i))
                .toArray(String[]::new));
    int[] values = new Random(1).ints(1000L * columnCount, 100_000_000, 999_999_999).toArray();
    List<String> expectedRows = new ArrayList<>();
    for (int row = 0; row < 6000; row++) {
      List<String> cells = new ArrayList<>();
      for (int column = 0; column < columnCount; column++) {
        cells.add(Integer.toString(values[1000 * column + ((row / 6) >> (column / 2))]));
      }
      expectedRows.add(String.join(" ", cells));
      if (row % 600 == 0) {
        int position = row / 600 % 9;
        cells
            .subList(columnCount - typoCount, columnCount)
            .replaceAll(cell -> replaceDigit(cell, position, 1 + expectedRows.size() / 5400));
      }
      table.addRows(String.join(" ", cells));
    }

    assertThat(table.runPass().size()).isEqualTo(10 * typoCount);
    assertThat(table.getRows()).isEqualTo(expectedRows);
  }

  private static String replaceDigit(String number, int position, int increment) {
    char[] digits = number.toCharArray();
    digits[position] = (char) ('0' + (digits[position] - '0' + increment) % 10);
    return new String(digits);
  }

  private static VersionedTable createSharedPhoneTable(String directive) {
    var table =
        new VersionedTable("phone zip", "id -> zip from master", "phone -> zip", directive)
            .addRows("555-0101 02134", "555-0101 78701");
    table.setReferenceValue(0, "0", "02134");
    table.setReferenceValue(0, "1", "78701");
    return table;
  }
}
