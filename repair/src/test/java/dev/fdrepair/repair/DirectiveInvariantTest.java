package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directives and markers hold on every path that chooses a value. */
class DirectiveInvariantTest {
  private static final List<RepairOptions> PATHS =
      List.of(
          new RepairOptions(RepairPolicy.GUARDED, 1, 1),
          new RepairOptions(RepairPolicy.MERGE, 1, 1),
          VersionedTable.FALLBACK_ONLY);

  @ParameterizedTest
  @ValueSource(strings = {"prefer latest month for price", "trust month = '12' weight 1000"})
  void selectedValueWinsAmongManyValues(String directive) {
    VersionedTable table = createPriceHistory("SKU0", directive);

    table.runPass();

    assertThat(table.getRows().subList(0, 12)).allMatch(row -> row.startsWith("SKU0 20.77 "));
  }

  @Test
  void markerKeyIsClearedDespiteAPreference() {
    VersionedTable table = createPriceHistory("N/A", "prefer latest month for price");

    table.runPass();

    assertThat(table.getRows()).contains("- 20.00 1", "- 20.77 12");
  }

  @ParameterizedTest
  @CsvSource({"TBD, protect customer", "TBD, ''", "N/A, protect customer", "unknown, ''"})
  void frequentPlaceholderLosesToManyValues(String placeholder, String directive) {
    for (RepairOptions options : PATHS) {
      var table =
          new VersionedTable(
                  "customer phone", "customer -> phone", "ignore phone = 'TBD'", directive)
              .addRows(800, row -> "A%d 617-555-%d".formatted(row / 4, 1000 + row / 4))
              .addRows(6, row -> "C1 617-556-" + (1000 + row * 137))
              .addRows(2, _ -> "C1 " + placeholder);

      table.runPass(options);

      assertThat(table.getRows().subList(800, 808))
          .doesNotContain("C1 " + placeholder)
          .anyMatch(row -> row.startsWith("C1 617"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TBD, 20.50",
    "N/A, 20.50",
    "000-000-0000, 20.50",
    "9999999999, 20.50",
    "999.99, 999.99",
    "00:00:00, 00:00:00",
    "11/11/11, 11/11/11"
  })
  void newestValueWinsUnlessItIsMissing(String newestPrice, String expectedPrice) {
    for (RepairOptions options : PATHS) {
      var table =
          new VersionedTable(
                  "sku price month",
                  "sku -> price",
                  "protect sku",
                  "ignore price = 'TBD'",
                  "prefer latest month for price")
              .addRows("S 10.25 1", "S 10.25 2", "S 20.50 3", "S %s 4".formatted(newestPrice));

      table.runPass(options);

      assertThat(table.getRows()).allMatch(row -> row.startsWith("S " + expectedPrice));
    }
  }

  @Test
  void ignoredValueLosesAfterADetachInItsGroup() {
    var table =
        new VersionedTable(
                "customer phone zip city",
                "customer ~> zip",
                "zip -> city",
                "phone -> city",
                "ignore zip = 'TBD'")
            .addRows(
                "C015 555-1555 10226 Tulsaa",
                "C015 555-1518 10791 Tulsaa",
                "C015 555-1555 TBD TBD",
                "C018 555-1444 10565 Tulsaa",
                "C015 555-1555 TBD Tulsaa",
                "TBD - 10226 Denvera",
                "C004 555-1000 10226 Denvera");

    table.runPass();

    assertThat(table.getCell(1, "zip")).isEqualTo("10791");
  }

  @Test
  void mergeRefusesToOrderAMovedRowWithAnotherTimeUnit() {
    var table =
        new VersionedTable(
                "phone zip city time", "phone -> zip", "zip -> city", "prefer latest time for city")
            .addRows(5, _ -> "555-0100 10001 Salem 2026-03-01")
            .addRows("555-0100 10002 Lynn 1577836800000");

    assertThatThrownBy(() -> table.runPass(new RepairOptions(RepairPolicy.MERGE, 1, 1)))
        .hasMessageContainingAll("1577836800000", "2026-03-01");
  }

  @Test
  void rewriteCarriesNoTimeToAGroupWithAnotherUnit() {
    var table =
        new VersionedTable(
                "phone zip city time",
                "phone -> city",
                "zip -> city",
                "prefer latest time for city")
            .addRows(
                "555-0100 10001 Salem 2026-03-01",
                "555-0200 10001 Salem -",
                "555-0200 10002 Lynn 1577836800000",
                "555-0200 10003 Salem -");

    table.runPass();

    assertThat(table.getCell(0, "city")).isEqualTo("Salem");
  }

  @ParameterizedTest
  @CsvSource({
    "11111, 11112, 50000",
    "11111, 11000, 11200",
    "99999, 500, 100000",
    "11-111, 11-110, 5"
  })
  void sequentialIdKeepsItsPriceHistory(String id, String secondId, String thirdId) {
    VersionedTable table =
        createPriceHistory(id, "prefer latest month for price")
            .addRows(secondId + " 7.00 1", thirdId + " 8.00 1");

    assertThat(listLimitBreaches(table, 0.1)).isEmpty();
    table.runPass();

    assertThat(table.getRows().subList(0, 12)).allMatch(row -> row.startsWith(id + " 20.77 "));
  }

  @Test
  void isolatedIdWithAUsualRowCountTripsAGuardUnlessItIsProtected() {
    VersionedTable table = createPriceHistory("11111", "prefer latest month for price");

    assertThat(listLimitBreaches(table, 1))
        .singleElement()
        .asString()
        .contains("ignore sku = '11111'", "`protect sku`");
    table.setRules("sku -> price", "prefer latest month for price", "protect sku");
    assertThat(listLimitBreaches(table, 0.1)).isEmpty();
    table.runPass();

    assertThat(table.getRows().subList(0, 12)).allMatch(row -> row.startsWith("11111 20.77 "));
  }

  @ParameterizedTest
  @ValueSource(ints = {11111, 99999, 1234567})
  void idThatResemblesADefaultKeepsAHistoryLikeThoseOfOtherIds(int id) {
    var table =
        new VersionedTable("sku price month", "sku -> price", "prefer latest month for price");
    for (int index = 0; index < 300; index++) {
      int sku = id - index;
      int priceStep = index % 5 == 0 ? 7 : 0;
      table.addRows(
          30 - index % 13,
          month -> "%d %d.50 %d".formatted(sku, 20 + month * priceStep, month + 1));
    }

    assertThat(listLimitBreaches(table, 0.9)).isEmpty();
    table.runPass();

    assertThat(table.getRows().subList(0, 30)).allMatch(row -> row.startsWith(id + " 223.50 "));
  }

  @ParameterizedTest
  @CsvSource({"99999, 30", "11111, 150", "000_000_0000, 10", "(987)654-3210, 300", "Null, 30"})
  void defaultKeyIsClearedUnderEachDirective(String phone, int rowCount) {
    for (String directive :
        List.of(
            "prefer latest time for street",
            "prefer edits for street",
            "trust time = '3' weight 100")) {
      VersionedTable table = createTableWithDefaultPhone(phone, rowCount, directive);
      table.writeCells(CellOrigin.EDIT, 5, "street=Harbor12");
      List<String> expected =
          table.getRows().stream().map(row -> row.replace(phone + " ", "- ")).toList();

      table.runPass();

      assertThat(table.getRows()).as(directive).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "26, 1"})
  void historiesThatTheSampleMissesAreComparedWithEachOther(int priceCount, int breachCount) {
    var table = new VersionedTable("sku price day", "sku -> price", "prefer latest day for price");
    table.addRows(
        5 * priceCount, row -> "%d %d.50 %d".formatted(11111 + row % 5, 20 + row, row + 1));
    table.addRows(100_000, row -> "%d %d.50 1".formatted(20_000 + row / 4, row / 4 % 500));

    assertThat(listLimitBreaches(table, 0.9)).hasSize(breachCount);
    table.runPass();

    assertThat(table.getRow(0)).startsWith("11111 ");
  }

  @Test
  void severalPlaceholdersWithManyValuesTripAGuard() {
    var table =
        new VersionedTable("phone street time", "phone -> street", "prefer latest time for street");
    for (String phone : List.of("none", "TBD", "800-555-0100", "555-555-1212", "123-456-7890")) {
      table.addRows(60, row -> "%s Elm%d %d".formatted(phone, row * 37, row + 1));
    }
    table.addRows(200_000, row -> "617-%d Oak%1$d 1".formatted(2_000_000 + row / 2));

    assertThat(listLimitBreaches(table, 0.1))
        .hasSize(2)
        .allMatch(message -> message.contains("60 different values"));
  }

  @ParameterizedTest
  @CsvSource({"31, 200", "2, 10"})
  void acceptedIdWithTheOnlyHistoryTripsAGuardAndKeepsItsKey(int acceptedCount, int newCount) {
    var table =
        new VersionedTable("sku price day", "sku -> price", "prefer latest day for price")
            .addRows(
                200 * acceptedCount,
                row -> "%d %d.50 %d".formatted(11111 + row % 200, 20 + row / 200, 1 + row / 200));
    table.runPass();
    table.addRows(newCount, row -> "11111 %d.25 %d".formatted(60 + row % 10, 100 + row));

    assertThat(listLimitBreaches(table, 0.9))
        .singleElement()
        .asString()
        .contains("11 different values", "ignore sku = '11111'");
    table.runPass();

    assertThat(table.getRows())
        .filteredOn(row -> row.startsWith("11111 69.25 "))
        .hasSize(acceptedCount + newCount);
  }

  @Test
  void acceptedDefaultKeyTripsAGuardBelowTheValueLimits() {
    VersionedTable table = createTableWithDefaultPhone("99999", 3, "prefer latest time for street");
    table.runPass();
    table.addRows(15, row -> "99999 Ash%d %d".formatted(row * 37, 10 + row));

    assertThat(listLimitBreaches(table, 0.1))
        .singleElement()
        .asString()
        .contains("ignore phone = '99999'");
  }

  @ParameterizedTest
  @CsvSource({"1, Elm1", "3, -", "3, N/A"})
  void defaultKeyWithoutTwoAcceptedValuesIsCleared(int acceptedCount, String street) {
    VersionedTable table =
        createTableWithDefaultPhone("99999", 0, "prefer latest time for street")
            .addRows(acceptedCount, _ -> "99999 %s 1".formatted(street));
    table.runPass();
    table.addRows(30, row -> "99999 Ash%d %d".formatted(row * 37, 10 + row));
    List<String> expected =
        table.getRows().stream().map(row -> row.replace("99999 ", "- ")).toList();

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @Test
  void passWithoutTheRuleAcceptsNoDefaultKey() {
    VersionedTable table = createTableWithDefaultPhone("99999", 30, "");
    table.setRules("street -> time");
    table.runPass();
    table.setRules("phone -> street", "prefer latest time for street");

    table.runPass();

    assertThat(table.getRow(1)).isEqualTo("- Elm37 1");
  }

  @Test
  void acceptedIdWithMostOfTheRowsTripsNoGuard() {
    var table =
        new VersionedTable("sku price day", "sku -> price", "prefer latest day for price")
            .addRows("11111 20.50 1", "11111 20.50 2", "11112 30.50 1");
    table.runPass();
    table.addRows(12, row -> "11111 %d.25 %d".formatted(60 + row, 10 + row));

    assertThat(listLimitBreaches(table, 0.9)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 2000})
  void idThatResemblesADefaultKeepsAHistoryOfTwoDependents(int historyCount) {
    VersionedTable table = createPriceAndCostHistories(historyCount);

    table.runPass();

    assertThat(table.getRows().subList(0, 10))
        .allMatch(row -> row.startsWith("11111 130.49 123.20 "));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 3000})
  void defaultKeyKeepsTwoDependents(int rowCount) {
    var table =
        new VersionedTable(
                "phone street name time",
                "phone -> street, name",
                "prefer latest time for street",
                "prefer latest time for name")
            .addRows(rowCount, row -> "99999 Elm%d Ann%d %d".formatted(row * 37, row * 53, row + 1))
            .addRows(4000, row -> "617-555-%d Oak%1$d Bob%1$d 1".formatted(1000 + row / 4));

    table.runPass();

    assertThat(table.getRow(1)).isEqualTo("- Elm37 Ann53 2");
  }

  @Test
  void defaultKeyIsClearedAmongLargerGroups() {
    var table =
        new VersionedTable("zip city time", "zip -> city", "prefer latest time for city")
            .addRows(30, row -> "99999 City%d %d".formatted(row, row))
            .addRows(4000, row -> "%d Town%d 1".formatted(20_000 + row / 100, row / 100));

    table.runPass();

    assertThat(table.getRow(1)).isEqualTo("- City1 1");
  }

  @Test
  void historiesOfSkewedLengthTripNoGuard() {
    var table = new VersionedTable("sku price day", "sku -> price", "prefer latest day for price");
    for (int rank = 1; rank <= 3000; rank++) {
      String sku = "SKU" + rank;
      table.addRows(
          Math.ceilDiv(180, rank), day -> "%s %d.50 %d".formatted(sku, 20 + day, day + 1));
    }

    assertThat(listLimitBreaches(table, 0.9)).isEmpty();
  }

  @Test
  void editDoesNotOverwriteTheRowsOfAPlaceholder() {
    VersionedTable table =
        createTableWithDefaultPhone("123-456-7890", 300, "prefer edits for street");
    table.writeCells(CellOrigin.EDIT, 5, "street=Harbor12");

    table.runPass();

    assertThat(table.getRow(1)).isEqualTo("- Elm37 1");
  }

  @ParameterizedTest
  @CsvSource({"300, 100", "30, 0"})
  void newestValueAmongHundredsOrInAnOutlierTripsAGuard(int valueCount, int otherGroupSize) {
    VersionedTable table =
        createTableWithDefaultPhone("800-555-0100", valueCount, "prefer latest time for street")
            .addRows(10 * otherGroupSize, row -> "617-556-%d Ash%1$d 1".formatted(1000 + row % 10));

    assertThat(listLimitBreaches(table, 0.1))
        .singleElement()
        .asString()
        .contains(valueCount + " different values", "ignore phone = '800-555-0100'");
  }

  /** The city follows from the zip, and can be mistaken for the source of the rows. */
  @ParameterizedTest
  @CsvSource({"5, 5", "11, 9", "17, 43"})
  void commonMarkerNeedsSeveralTimesTheRowsOfAValue(int markerCount, int valueCount) {
    var table = new VersionedTable("k zip city", "k -> zip");
    for (int group = 0; group < 200; group++) {
      int zip = group < 24 ? group % 3 : group % 30;
      String valueRow = "C%d %d City%d".formatted(group, 20_000 + 7 * zip, zip);
      String markerRow = "C%d N/A -".formatted(group);
      if (group < 24) {
        table.addRows(markerCount, _ -> markerRow).addRows(valueCount, _ -> valueRow);
      } else {
        String row = group < 60 ? markerRow : valueRow;
        table.addRows(6, _ -> row);
      }
    }

    table.runPass();

    assertThat(table.getRows().subList(0, 24 * (markerCount + valueCount)))
        .noneMatch(row -> row.contains("N/A"));
  }

  private static List<String> listLimitBreaches(VersionedTable table, double maxRewriteShare) {
    var options = new RepairOptions(RepairPolicy.GUARDED, maxRewriteShare, 1);
    return table
        .runJob(context -> RepairPass.runFullPass(context, options))
        .getFirst()
        .limitBreaches();
  }

  private static VersionedTable createTableWithDefaultPhone(
      String phone, int rowCount, String directive) {
    return new VersionedTable("phone street time", "phone -> street", directive)
        .addRows(rowCount, row -> "%s Elm%d %d".formatted(phone, row * 37, row))
        .addRows(4000, row -> "617-555-%d Oak%1$d 1".formatted(1000 + row / 4));
  }

  private static VersionedTable createPriceAndCostHistories(int historyCount) {
    var table =
        new VersionedTable(
            "sku price cost day",
            "sku -> price, cost",
            "prefer latest day for price",
            "prefer latest day for cost");
    for (int index = 0; index < 2000; index++) {
      int sku = 11111 + index;
      boolean hasHistory = index < historyCount;
      table.addRows(
          hasHistory ? 10 : 4,
          day -> {
            int price = 10 + sku % 500 + (hasHistory ? day : 0);
            return "%d %d.49 %d.20 %d".formatted(sku, price, price - 7, 1000 + day);
          });
    }
    return table;
  }

  private static VersionedTable createPriceHistory(String sku, String directive) {
    return new VersionedTable("sku price month", "sku -> price", directive)
        .addRows(12, month -> "%s 20.%02d %d".formatted(sku, month * 7, month + 1))
        .addRows(
            1200, row -> "SKU%d %d.00 %d".formatted(1 + row / 12, 21 + row / 12, 1 + row % 12));
  }
}
