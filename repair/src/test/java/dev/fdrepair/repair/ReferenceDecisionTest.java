package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a row under a rule with {@code from} keeps its key or its dependents. */
class ReferenceDecisionTest {
  @ParameterizedTest
  @ValueSource(strings = {"12345", "TBD", "00000"})
  void placeholderWithoutAReferenceRowIsCleared(String zip) {
    VersionedTable table = createTableWithManyCities(zip);
    List<String> expected =
        table.getRows().stream().map(row -> row.replace(zip + " ", "- ")).toList();

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @Test
  void keyWithAReferenceRowIsNoPlaceholder() {
    VersionedTable table = createTableWithManyCities("12345");
    table.setReferenceValue(0, "12345", "Schenectady");

    table.runPass();

    assertThat(table.getRows().subList(0, 30)).containsOnly("12345 Schenectady");
  }

  static Stream<UnaryOperator<String>> listCellErrors() {
    return Stream.of(
        cell -> cell.toUpperCase(Locale.ROOT),
        cell -> cell + "________",
        cell -> cell.substring(0, 7),
        cell -> cell.substring(0, 3) + cell.substring(4));
  }

  @ParameterizedTest
  @MethodSource("listCellErrors")
  void rowWithVariantsOfTheReferenceValuesKeepsItsKey(UnaryOperator<String> cellError) {
    assertRowsTakeReferenceValues(cells -> cells.stream().map(cellError));
  }

  @Test
  void rowWithReformattedCellsAndAnOutdatedCellKeepsItsKey() {
    var random = new Random(2);
    assertRowsTakeReferenceValues(cells ->
        Stream.of(
            cells.get(0).toUpperCase(Locale.ROOT),
            cells.get(1).toUpperCase(Locale.ROOT),
            cells.get(2) + "________",
            createWord(random)));
  }

  private static void assertRowsTakeReferenceValues(
      Function<List<String>, Stream<String>> rowError) {
    var random = new Random(1);
    var table =
        new VersionedTable(
            "customer name street company email",
            "customer -> name, street, company, email from customers");
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      String key = "C" + (100000 + index * 613);
      List<String> cells = Stream.generate(() -> createWord(random)).limit(4).toList();
      for (int rule = 0; rule < cells.size(); rule++) {
        table.setReferenceValue(rule, key, cells.get(rule));
      }
      String correctRow = key + " " + String.join(" ", cells);
      String row =
          index % 50 == 0
              ? key + " " + rowError.apply(cells).collect(Collectors.joining(" "))
              : correctRow;
      table.addRows(row, row, row);
      expected.addAll(List.of(correctRow, correctRow, correctRow));
    }

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowWithTheKeyOfASimilarEntityKeepsItsDependents(boolean hasSimilarCodes) {
    var random = new Random(1);
    var table = new VersionedTable("sku name slug code", "sku -> name, slug, code from catalog");
    for (int index = 0; index < 500; index++) {
      String model = createWord(random);
      String previousCells = "";
      for (String size : List.of("L", "XL")) {
        String key = "P" + (100000 + 610 * index + size.length());
        List<String> cells =
            List.of(
                model + "_Shirt_" + size,
                "shirt-" + model + size,
                hasSimilarCodes ? model + "/" + size : createWord(random));
        for (int rule = 0; rule < cells.size(); rule++) {
          table.setReferenceValue(rule, key, cells.get(rule));
        }
        table.addRows(3, _ -> key + " " + String.join(" ", cells));
        if (index % 50 == 0 && !previousCells.isEmpty()) {
          table.addRows(key + " " + previousCells);
        }
        previousCells = String.join(" ", cells);
      }
    }
    UnaryOperator<String> dependents = row -> row.substring(row.indexOf(' '));
    List<String> expected = table.getRows().stream().map(dependents).toList();

    table.runPass();

    assertThat(table.getRows().stream().map(dependents).toList()).isEqualTo(expected);
  }

  private static String createWord(Random random) {
    return Character.toString(random.nextInt('A', 'Z'))
        + random.ints(10, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
  }

  private static VersionedTable createTableWithManyCities(String zip) {
    var table =
        new VersionedTable("zip city", "zip -> city from zips")
            .addRows(30, row -> "%s Town%d".formatted(zip, row * 7))
            .addRows(2000, row -> "%d Town%d".formatted(20001 + row / 10, row / 10));
    table.setReferenceValue(0, "20001", "Town0");
    return table;
  }
}
