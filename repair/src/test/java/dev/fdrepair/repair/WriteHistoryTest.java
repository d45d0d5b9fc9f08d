package dev.fdrepair.repair;

import static dev.fdrepair.core.table.CellOrigin.EDIT;
import static dev.fdrepair.core.table.CellOrigin.LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteHistoryTest {
  @Test
  void editSpreadsToItsEntityAndSurvivesAStaleFeed() {
    VersionedTable table = createCustomer("");
    table.writeCells(EDIT, 0, "street=NewRoad");
    table.runPass();
    assertThat(table.getRows()).containsOnly("555 NewRoad");

    IntStream.range(2, 5).forEach(row -> table.writeCells(LOAD, row, "street=ElmStreet"));
    table.runPass();

    assertThat(table.getRows()).containsOnly("555 NewRoad");
  }

  @ParameterizedTest
  @CsvSource({
    "'', street=ElmStreat",
    "'', street=N/A",
    "prefer majority for street, street=NewRoad"
  })
  void editIsReverted(String directive, String assignment) {
    VersionedTable table = createCustomer(directive);
    table.writeCells(EDIT, 0, assignment);

    table.runPass();

    assertThat(table.getRows()).containsOnly("555 ElmStreet");
  }

  @ParameterizedTest
  @CsvSource({"ElmStreat", "N/A"})
  void editThatIsRepeatedAfterItsReversalIsConfirmed(String street) {
    VersionedTable table = createCustomer("");
    table.writeCells(EDIT, 0, "street=" + street);
    table.runPass();
    assertThat(table.getRows()).containsOnly("555 ElmStreet");

    table.writeCells(EDIT, 0, "street=" + street);
    table.runPass();

    assertThat(table.getRows()).containsOnly("555 " + street);
  }

  @Test
  void repeatedEditDoesNotRenameTheCityOfAHundredEntities() {
    var table =
        new VersionedTable("phone zip city", "phone -> zip", "zip -> city")
            .addRows(200, i -> i / 2 + " 02134 Boston");
    for (int attempt = 0; attempt < 3; attempt++) {
      table.writeCells(EDIT, 0, "city=Austin");
      table.runPass();
    }

    assertThat(table.getRows()).allMatch(row -> row.endsWith("02134 Boston"));
  }

  @Test
  void clearedIdentifierDoesNotSpread() {
    var table =
        new VersionedTable("customer email", "customer -> email", "email -> customer")
            .addRows(3, _ -> "C a@x")
            .addRows(900, i -> i + " -");
    table.writeCells(EDIT, 0, "email=-");

    table.runPass();

    assertThat(table.getRows().subList(0, 3)).containsOnly("C a@x");
  }

  @Test
  void oneEditDoesNotRenameACity() {
    var table =
        new VersionedTable("phone zip city", "phone -> zip", "zip -> city")
            .addRows(200, i -> i / 2 + " 02134 Boston");
    table.writeCells(EDIT, 0, "city=Austin");

    assertThat(table.runPass()).singleElement().matches(decision -> decision.confidence() < 0.9);
    assertThat(table.getRows()).allMatch(row -> row.endsWith("Boston"));
  }

  @ParameterizedTest
  @CsvSource({"0, 1001", "8, 960"})
  void overruledEditsAddUpForAWeek(int intervalDays, String expectedPremium) {
    var table =
        new VersionedTable("policy plan premium", "policy -> plan", "plan -> premium")
            .addRows(300, i -> i + " A 960");
    for (int row = 0; row < 8; row++) {
      table.advanceTime(intervalDays * 86_400_000L);
      table.writeCells(EDIT, row, "premium=1001");
      table.runPass();
    }

    assertThat(table.getRows()).allMatch(row -> row.endsWith(" " + expectedPremium));
  }

  @Test
  void editWithAnotherEntitysValueIsReverted() {
    var table =
        new VersionedTable("customer phone", "customer -> phone")
            .addRows(300, i -> "C" + i / 3 + " " + (1_000_003 + i / 3 * 89_017));
    List<String> expected = table.getRows();
    table.writeCells(EDIT, 3, "phone=1000003");

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @Test
  void householdMemberKeepsTheNewStreetAndEveryCustomerId() {
    var table =
        new VersionedTable("customer phone street", "phone -> street", "customer -> street")
            .addRows(5, i -> (i < 2 ? "C1" : "C2") + " 555 ElmStreet");
    table.writeCells(EDIT, 0, "street=NewRoad");
    table.writeCells(EDIT, 1, "street=NewRoad");

    table.runPass();

    assertThat(table.getRows())
        .allMatch(row -> row.startsWith("C2") || (row.startsWith("C1") && row.endsWith("NewRoad")));
  }

  @ParameterizedTest
  @CsvSource({
    "'', street=New zip=78701 state=TX",
    "'', street=New zip=78701",
    "'prefer edits for street, zip', street=New zip=78701",
    "'prefer edits for street, zip, state', street=New zip=78701 state=TX"
  })
  void customerWhoMovesLosesOnlyTheAreaCode(String directive, String assignments) {
    List<String> policies =
        List.of(
            "617 Elm 02134 Suffolk MA",
            "617 Oak 02134 Suffolk MA",
            "857 Ash 02135 Suffolk MA",
            "857 Fir 02139 Middlesex MA",
            "617 Yew 02139 Middlesex MA",
            "857 Bay 02139 Middlesex MA",
            "512 Main 78701 Travis TX");
    var table =
        new VersionedTable(
                "policy phone area street zip county state",
                "policy -> phone",
                "phone -> street, zip, area",
                "zip -> county, state",
                "county -> state",
                "area -> state",
                directive)
            .addRows(14, i -> "P" + i / 2 + " T" + i / 2 + " " + policies.get(i / 2));
    table.runPass();
    List<String> expected = new ArrayList<>(table.getRows());
    Collections.fill(expected.subList(0, 2), "P0 T0 - New 78701 Travis TX");
    table.writeCells(EDIT, 0, assignments);

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @Test
  void mistypedCodeDoesNotSpread() {
    VersionedTable table = createDevices(20);
    List<String> expected = table.getRows();
    table.runPass();
    table.writeCells(EDIT, 0, "tag=EQ-10080");

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  /** The vote disregards 1% of a large group as a coincidence, but those rows are no witnesses. */
  @Test
  void rowsWithOneWrongKeyDoNotConfirmIt() {
    VersionedTable table = createDevices(115).addRows(15, _ -> "EQ-77777 S0 M0");

    table.runPass();

    assertThat(table.getRows())
        .filteredOn(row -> row.contains(" S0 "))
        .containsOnly("EQ-10000 S0 M0");
  }

  @Test
  void editUnderAnImpliedRuleErasesNoKey() {
    var table =
        new VersionedTable(
                "doctor unit unit_name",
                "doctor -> unit",
                "unit -> unit_name",
                "doctor -> unit_name")
            .addRows(300, row -> "D" + row / 60 + " U0 Surgery")
            .addRows(600, row -> "E" + row / 6 + " V" + row / 60 + " Ward" + row / 60);
    table.runPass();
    IntStream.range(0, 2).forEach(row -> table.writeCells(EDIT, row, "unit_name=Theatre"));

    table.runPass();

    assertThat(table.getRows().subList(0, 300)).allMatch(row -> row.contains(" U0 "));
  }

  @Test
  void independentLoadsOutweighAnOlderEdit() {
    VersionedTable table = createCustomer("").addRows(5, _ -> "555 ElmStreet");
    table.writeCells(EDIT, 0, "street=NewRoad");
    table.runPass();
    IntStream.range(1, 5).forEach(row -> table.writeCells(LOAD, row, "street=OakLane"));

    table.runPass();

    assertThat(table.getRows()).containsOnly("555 OakLane");
  }

  /** Returns devices with two equivalent keys. The first has {@code rowCount} rows. */
  private static VersionedTable createDevices(int rowCount) {
    return new VersionedTable("tag serial model", "tag -> serial, model", "serial -> tag")
        .addRows(rowCount, _ -> "EQ-10000 S0 M0")
        .addRows(
            900,
            row -> "EQ-%d S%d M%d".formatted(10_277 + row / 3 * 277, 1 + row / 3, row / 3 % 40));
  }

  private static VersionedTable createCustomer(String directive) {
    return new VersionedTable("phone street", "phone -> street", directive)
        .addRows(5, _ -> "555 ElmStreet");
  }
}
