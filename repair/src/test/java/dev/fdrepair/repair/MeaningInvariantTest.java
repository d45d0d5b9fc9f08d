package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.RandomCatalog.LabelKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass guesses neither which column is a time nor which value is a NULL. */
class MeaningInvariantTest {
  private static final List<String> MARKERS = List.of("", "Null", "N/A", "unknown", "?", "NaN");

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void undeclaredDateColumnChangesNoDecision(long seed) {
    assertThat(repairHouseholds(seed, true)).isEqualTo(repairHouseholds(seed, false));
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void markerWithAClearMajorityIsAValue(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
    for (String marker : MARKERS) {
      List<String> strayLabels = List.of(catalog.drawLabel(), marker + "l", "-");
      List<String> labels = new ArrayList<>(List.of(strayLabels.get(catalog.random.nextInt(3))));
      labels.addAll(Collections.nCopies(catalog.random.nextInt(6, 200), marker));
      expectedLabels.put(catalog.addItem(labels, index -> index % 4), marker);
    }

    catalog.table.runPass();

    expectedLabels.forEach(
        (rows, label) -> assertThat(catalog.listLabels(rows)).containsOnly(label));
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void ignoredValueOrStrayMarkerNeverOverwritesNull(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind, "ignore label = 'TBD'");
    catalog.addBackground(seed % 2 == 0);
    List<Integer> rows = new ArrayList<>();
    for (String marker : MARKERS) {
      List<String> labels = new ArrayList<>(Collections.nCopies(catalog.random.nextInt(1, 3), "-"));
      labels.addAll(Collections.nCopies(catalog.random.nextInt(1, 4), marker));
      rows.addAll(catalog.addItem(labels, index -> index % 4));
    }
    for (int ignoredCount : new int[] {1, catalog.random.nextInt(2, 20), 400}) {
      List<String> labels = new ArrayList<>(List.of("-"));
      labels.addAll(Collections.nCopies(ignoredCount, "TBD"));
      rows.addAll(catalog.addItem(labels, index -> index % 4));
    }

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly("-");
  }

  @ParameterizedTest
  @CsvSource({"EDIT, TBD", "EDIT, N/A", "LOAD, TBD", "LOAD, N/A"})
  void writtenMarkerDoesNotSpreadToAcceptedNulls(CellOrigin origin, String marker) {
    var catalog = new RandomCatalog(1, LabelKind.TEXT, "ignore label = 'TBD'");
    catalog.addBackground(false);
    List<Integer> rows = catalog.addItem(Collections.nCopies(3, "-"), index -> index);
    catalog.table.runPass();
    catalog.table.writeCells(origin, rows.getFirst(), "label=" + marker);

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly("-");
  }

  @Test
  void emptyStringThatTheColumnUsesOutvotesNull() {
    List<String> colors = List.of("-", "-", "", "red", "blue", "amber");
    var table =
        new VersionedTable("bird color", "bird -> color")
            .addRows(900, i -> i / 5 + " " + (i % 150 == 10 ? "-" : colors.get(i / 5 % 6)));

    table.runPass();

    assertThat(table.getRows())
        .isEqualTo(
            IntStream.range(0, 900).mapToObj(i -> i / 5 + " " + colors.get(i / 5 % 6)).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "Null; Nulll; customer -> surname",
        "Hull; Null; customer -> surname",
        "Null; Nulll; customer ~> surname",
        "Null; Ortega; customer -> surname|trust feed = 'crm' weight 100",
        "Null; Ortega; customer -> surname|prefer latest day for surname"
      })
  void evidenceDecidesWhetherNullIsASurname(String expected, String other, String rules) {
    var table =
        new VersionedTable("customer surname feed day", rules.replace('|', '\n'))
            .addRows(5, _ -> "7 " + expected + " crm 2")
            .addRows("7 " + other + " web 1");

    table.runPass();

    assertThat(table.getRows().subList(0, 5)).containsOnly("7 " + expected + " crm 2");
  }

  @ParameterizedTest
  @CsvSource({"N/A, 1", "N/A, 2", "unknown, 3", "000-000-0000, 2"})
  void markerInAKeyColumnDoesNotMergeEntities(String marker, int rowCount) {
    var table =
        createPhoneTable("")
            .addRows(rowCount, _ -> marker + " " + createStreet(200))
            .addRows(marker + " " + createStreet(201));
    List<String> expected = listStreets(table);

    table.runPass();

    assertThat(listStreets(table)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"'', N/A", "ignore phone = 'TBD', TBD"})
  void markerIsNotRestoredAsAKey(String directive, String marker) {
    VersionedTable table = createPhoneTable(directive).addRows(marker + " " + createStreet(201));
    int row = table.getRowCount() - 1;
    table.runPass();
    table.writeCells(CellOrigin.LOAD, row, "phone=" + table.getCell(0, "phone"));

    table.runPass();

    assertThat(table.getCell(row, "phone")).isNotEqualTo(marker);
  }

  private static VersionedTable createPhoneTable(String directive) {
    return new VersionedTable("phone street", "phone -> street", directive)
        .addRows(600, i -> "617-555-" + (1000 + i / 3 * 41) + " " + createStreet(i / 3));
  }

  private static String createStreet(long seed) {
    return new SplittableRandom(seed)
        .ints(9, 'a', 'f')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static List<String> listStreets(VersionedTable table) {
    return IntStream.range(0, table.getRowCount())
        .mapToObj(row -> table.getCell(row, "street"))
        .toList();
  }

  /** Returns the repaired streets. Some rows have a wrong address, and the latest or first date. */
  private static List<String> repairHouseholds(long seed, boolean isWrongRowLatest) {
    var random = new SplittableRandom(seed);
    var table = new VersionedTable("household street zip born", "household -> street, zip");
    for (int household = 0; household < 400; household++) {
      String address = drawAddress(random);
      int rowCount = random.nextInt(2, 6);
      for (int index = 0; index < rowCount; index++) {
        boolean isWrong = index == 0 && household < 20;
        int year = 1950 + random.nextInt(20) + ((index == 0) == isWrongRowLatest ? 30 : 0);
        table.addRows(
            "H%d %s %d-0%d-1%d"
                .formatted(
                    household,
                    isWrong ? drawAddress(random) : address,
                    year,
                    random.nextInt(1, 10),
                    random.nextInt(10)));
      }
    }
    table.runPass();
    return listStreets(table);
  }

  private static String drawAddress(SplittableRandom random) {
    return "Elm_" + random.nextInt(1, 100_000) + " " + random.nextInt(10_000, 100_000);
  }
}
