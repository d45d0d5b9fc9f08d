package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.RandomCatalog.LabelKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lossy copy or a stale value is not a change, and a new value on most rows is one. */
class LoadedValueInvariantTest {
  private static final int ITEM_COUNT = 10;

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void loadedCopyNeverReplacesItsOriginal(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
    Map<Integer, String> copies = new HashMap<>();
    List<UnaryOperator<String>> formats = listFormats(kind);
    for (int item = 0; item < ITEM_COUNT; item++) {
      String label = catalog.drawLabel();
      int rowCount = item == 0 ? 400 : catalog.random.nextInt(2, 12);
      List<Integer> rows = catalog.addItem(Collections.nCopies(rowCount, label), i -> i % 4);
      String copy = formats.get(catalog.random.nextInt(formats.size())).apply(label);
      rows.subList(1, rowCount).forEach(row -> copies.put(row, copy));
      expectedLabels.put(rows, label);
    }
    catalog.table.runPass();
    catalog.table.loadCells("label", copies);

    catalog.table.runPass();

    assertLabels(catalog, expectedLabels);
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void formatOfOneSourceLosesWhateverItsRowCount(long seed, LabelKind kind) {
    for (UnaryOperator<String> format : listFormats(kind)) {
      var catalog = new RandomCatalog(seed, kind);
      catalog.addBackground(seed % 2 == 0, format);
      Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
      for (int item = 0; item < ITEM_COUNT; item++) {
        String label = catalog.drawLabel();
        int copyCount = item == 0 ? 300 : catalog.random.nextInt(1, 12);
        List<String> labels = new ArrayList<>(List.of(label));
        labels.addAll(Collections.nCopies(copyCount, format.apply(label)));
        expectedLabels.put(catalog.addItem(labels, index -> index == 0 ? 1 : 0), label);
      }

      catalog.table.runPass();

      assertLabels(catalog, expectedLabels);
    }
  }

  /** A history forgets a replaced value of over 512 bytes, and the sample omits one of over 256. */
  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "300, false", "300, true", "600, false", "600, true"})
  void valueFillsThreeGapsWhateverItsLength(int length, boolean isReloaded) {
    String text = "x".repeat(length);
    var table =
        new VersionedTable("product text", "product -> text")
            .addRows(1000, row -> "P" + row + " " + (row % 50 == 0 ? "-" : row + text));
    table.runPass();
    if (isReloaded) {
      table.loadCells(
          "text",
          IntStream.range(0, 1000)
              .filter(row -> row % 50 != 0)
              .boxed()
              .collect(Collectors.toMap(row -> row, row -> (row + 1) + text)));
    }
    table.addRows("Q 777" + text, "Q -", "Q -", "Q -");

    table.runPass();

    assertThat(table.getRows().subList(1000, 1004)).containsOnly("Q 777" + text);
  }

  @Test
  void valueThatOnlyOneSourceHasIsNoFormat() {
    var table =
        new VersionedTable("feed system zip city", "feed -> system", "zip -> city")
            .addRows("F0 brokergateway 0 City0")
            .addRows(
                1800,
                i ->
                    "F%d %s %d %s"
                        .formatted(
                            i % 6,
                            i % 6 == 0 ? "broker-gateway" : "system" + i % 6,
                            i / 9,
                            i % 18 == 5 ? "-" : "City" + i / 9));

    table.runPass();

    assertThat(table.getRows())
        .filteredOn(row -> row.startsWith("F0"))
        .allMatch(row -> row.contains("broker-gateway"));
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void newValueFromIndependentSourcesOnMostRowsIsAChange(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    List<List<Integer>> items = addConsistentItems(catalog, 9, 4);
    for (List<Integer> rows : items.subList(0, ITEM_COUNT / 2)) {
      catalog.table.writeCells(CellOrigin.EDIT, rows.getLast(), "label=" + catalog.drawNewLabel());
    }
    catalog.table.runPass();
    Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
    for (List<Integer> rows : items) {
      String label = catalog.drawNewLabel();
      for (int row : rows.subList(0, catalog.random.nextInt(5, 9))) {
        catalog.table.writeCells(CellOrigin.LOAD, row, "label=" + label);
      }
      expectedLabels.put(rows, label);
    }

    catalog.table.runPass();

    assertLabels(catalog, expectedLabels);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void novelValueOfOneLoadIsAChangeWithoutASourceColumn(boolean hasOlderEdit) {
    var catalog = new RandomCatalog(1, LabelKind.CODE);
    catalog.addBackground(false);
    List<Integer> rows = addConsistentItems(catalog, 9, 4).getFirst();
    if (hasOlderEdit) {
      catalog.table.writeCells(CellOrigin.EDIT, rows.getLast(), "label=" + catalog.drawNewLabel());
      catalog.table.runPass();
    }
    String label = catalog.drawNewLabel();
    catalog.table.loadCells("label", Maps.toMap(rows.subList(0, 8), _ -> label));

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly(label);
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void oneSourceThatSendsAReplacedValueAgainLoses(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
    Map<Integer, String> changes = new HashMap<>();
    Map<Integer, String> staleLabels = new HashMap<>();
    for (List<Integer> rows : addConsistentItems(catalog, 5, 1)) {
      String label = catalog.drawNewLabel();
      rows.forEach(row -> changes.put(row, label));
      rows.subList(0, catalog.random.nextInt(3, 5))
          .forEach(row -> staleLabels.put(row, catalog.table.getCell(row, "label")));
      expectedLabels.put(rows, label);
    }
    catalog.table.loadCells("label", changes);
    catalog.table.runPass();
    catalog.table.loadCells("label", staleLabels);

    catalog.table.runPass();

    assertLabels(catalog, expectedLabels);
  }

  @Test
  void majorityFromOneKnownSourceDoesNotSupersedeAnEdit() {
    var catalog = new RandomCatalog(1, LabelKind.CODE);
    catalog.addBackground(true);
    List<Integer> rows =
        catalog.addItem(Collections.nCopies(5, catalog.drawLabel()), i -> Math.max(0, i - 2));
    String edited = catalog.drawNewLabel();
    String loaded = catalog.drawNewLabel();
    rows.subList(3, 5)
        .forEach(row -> catalog.table.writeCells(CellOrigin.EDIT, row, "label=" + edited));
    catalog.table.loadCells("label", Maps.toMap(rows.subList(0, 3), _ -> loaded));

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly(edited);
  }

  @Test
  void staleLoadOfOneRowDoesNotUndoAChange() {
    var catalog = new RandomCatalog(1, LabelKind.CODE);
    catalog.addBackground(false);
    List<Integer> rows = addConsistentItems(catalog, 9, 4).getFirst();
    String oldLabel = catalog.table.getCell(rows.getFirst(), "label");
    String label = catalog.drawNewLabel();
    catalog.table.loadCells("label", Maps.toMap(rows.subList(0, 7), _ -> label));
    catalog.table.loadCells("label", Map.of(rows.getFirst(), oldLabel));

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly(label);
  }

  @Test
  void defaultThatAlsoFillsOtherGroupsIsNoChange() {
    var catalog = new RandomCatalog(1, LabelKind.CODE);
    catalog.addBackground(false);
    List<Integer> rows = addConsistentItems(catalog, 5, 4).getFirst();
    String label = catalog.table.getCell(rows.getFirst(), "label");
    Map<Integer, String> defaults =
        new HashMap<>(Maps.toMap(rows.subList(0, 4), _ -> "Kx9999-100"));
    IntStream.range(0, 40).forEach(index -> defaults.put(20 * index, "Kx9999-100"));
    catalog.table.loadCells("label", defaults);

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly(label);
  }

  @Test
  void loadThatCorrectsAnAcceptedFormatIsNoCopy() {
    var catalog = new RandomCatalog(1, LabelKind.TEXT);
    catalog.addBackground(false);
    List<Integer> rows = catalog.addItem(Collections.nCopies(4, "SALEM-HARBOR"), index -> index);
    catalog.table.runPass();
    catalog.table.loadCells("label", Maps.toMap(rows.subList(0, 3), _ -> "Salem-Harbor"));

    catalog.table.runPass();

    assertThat(catalog.listLabels(rows)).containsOnly("Salem-Harbor");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600, 2000})
  void lossyCopyOfALongValueIsReverted(int length) {
    var random = new Random(length);
    var table = new VersionedTable("sku text", "sku -> text");
    Map<Integer, String> copiesByRow = new HashMap<>();
    for (int sku = 0; sku < 200; sku++) {
      String text =
          random.ints(length, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
      for (int copy = 0; copy < 8; copy++) {
        if (sku < 10 && copy > 0) {
          copiesByRow.put(
              table.getRowCount(),
              sku % 2 == 0 ? text.toUpperCase(Locale.ROOT) : text.substring(0, length / 2));
        }
        table.addRows("S" + sku + " " + text);
      }
    }
    table.runPass();
    List<String> expectedRows = table.getRows();
    table.loadCells("text", copiesByRow);

    assertThat(table.runPass().size()).isEqualTo(copiesByRow.size());
    assertThat(table.getRows()).isEqualTo(expectedRows);
  }

  /** Adds items whose rows come from {@code sourceCount} sources in turn, and runs a pass. */
  private static List<List<Integer>> addConsistentItems(
      RandomCatalog catalog, int rowCount, int sourceCount) {
    List<List<Integer>> items = new ArrayList<>();
    for (int item = 0; item < ITEM_COUNT; item++) {
      items.add(
          catalog.addItem(
              Collections.nCopies(rowCount, catalog.drawLabel()), i -> i % sourceCount));
    }
    catalog.table.runPass();
    return items;
  }

  private static List<UnaryOperator<String>> listFormats(LabelKind kind) {
    return kind == LabelKind.PRICE
        ? List.of(
            label -> label.substring(0, label.indexOf('.')),
            label -> label.replace('.', ','),
            label -> "00" + label)
        : List.of(
            label -> label.toUpperCase(Locale.ROOT),
            label -> label.replace("-", ""),
            label -> label.substring(0, 6),
            label -> label + "__");
  }

  private static void assertLabels(RandomCatalog catalog, Map<List<Integer>, String> expected) {
    expected.forEach((rows, label) -> assertThat(catalog.listLabels(rows)).containsOnly(label));
  }
}
