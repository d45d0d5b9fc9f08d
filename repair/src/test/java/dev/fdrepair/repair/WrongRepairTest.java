package dev.fdrepair.repair;

import static dev.fdrepair.repair.CustomerTable.NEWEST_DAY;
import static dev.fdrepair.repair.CustomerTable.NULL;
import static dev.fdrepair.repair.CustomerTable.getCell;
import static dev.fdrepair.repair.CustomerTable.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests the tables in which a pass once overwrote a correct cell. Each has a file in journal/bugs.
 * A test first asserts that the same table is repaired correctly without the bug's trigger.
 */
class WrongRepairTest {
  private static final String CUSTOMER_RULE =
      "customer -> first, last, birth, email, phone, street, zip";
  private static final String PHONE_RULE = "phone -> street, zip";
  private static final String NEW_EMAIL = "wickmorford326@example.com";
  private static final String OLD_EMAIL = "mia.dalton7@example.com";
  private static final String BIRTH_DATE = "1961-09-15";
  private static final String OWNER_BIRTH_DATE = "1942-08-14";
  private static final String STREET = "12 Harbor Rd";
  private static final String OTHER_STREET = "1328 Holbra Ave";

  @ParameterizedTest
  @CsvSource({"false, email phone street zip city", "true, phone", "true, email"})
  void sparseRowWithAnotherCustomersIdKeepsItsBirthDate(boolean isHousemate, String nullColumns) {
    assertThat(repairMistypedId(isHousemate, List.of())).isEqualTo(BIRTH_DATE);
    assertThat(repairMistypedId(isHousemate, Splitter.on(' ').splitToList(nullColumns)))
        .isEqualTo(BIRTH_DATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"email, phone, street, zip", "email, street, zip"})
  void rowWithAWrongPhoneDoesNotChangeThatHouseholdsStreet(String latestColumns) {
    assertThat(repairWrongPhone("")).isEqualTo(STREET);
    assertThat(repairWrongPhone("prefer latest day for " + latestColumns)).isEqualTo(STREET);
  }

  @Test
  void trustedTypoLosesToAHeavierMajority() {
    assertThat(repairTrustedTypo(3)).isEqualTo("Gilford");
    assertThat(repairTrustedTypo(10)).isEqualTo("Gilford");
  }

  @ParameterizedTest
  @ValueSource(strings = {"N/A", "000-000-0000"})
  void markerInACompositeKeyMergesNoAddresses(String marker) {
    assertThat(repairMarkerPhone(PHONE_RULE, marker)).isEqualTo(STREET);
    assertThat(repairMarkerPhone("last, " + PHONE_RULE, marker)).isEqualTo(STREET);
  }

  @Test
  void editedFirstEmailBeatsThreeLoadedNulls() {
    assertThat(repairFirstEmailEdit(3)).isEqualTo(NEW_EMAIL);
    assertThat(repairFirstEmailEdit(4)).isEqualTo(NEW_EMAIL);
  }

  @Test
  void loadedEmailWinsATieWithNullBesideARevertedPhone() {
    assertThat(repairLoadedEmail(false)).isEqualTo(NEW_EMAIL);
    assertThat(repairLoadedEmail(true)).isEqualTo(NEW_EMAIL);
  }

  @Test
  void uncommonEmailWinsATieWithNullAlthoughItsRowsLoseTheirPhone() {
    CustomerTable customers = createTableWithNullEmails();
    Map<String, String> household = customers.drawHousehold();
    Map<String, String> record = with(customers.drawCustomer(household), "feed", "south");
    String email = "R7@acme-corp.co.uk";
    customers.addRows(3, customers.drawCustomer(household));
    customers.addRows(2, with(record, "email", NULL));
    int row =
        customers.addRows(2, with(record, "email", email, "phone", "617-555-0142")).getFirst();

    assertThat(repairCell(customers, row, "email")).isEqualTo(email);
  }

  @ParameterizedTest
  @EnumSource(names = {"EDIT", "LOAD"})
  void mistypedPhoneBesideANewStreetIsReverted(CellOrigin origin) {
    CustomerTable customers = createTable(PHONE_RULE, "");
    Map<String, String> household = with(customers.drawHousehold(), "phone", "617-555-0142");
    List<Integer> rows = customers.addRows(2, customers.drawCustomer(household));
    customers.addRows(4, customers.drawCustomer(household));
    customers.table.runPass();
    customers.writeCells(origin, rows.getFirst(), "phone", "617-555-0742", "street", STREET);

    assertThat(repairCell(customers, rows.getLast(), "phone")).isEqualTo("617-555-0142");
  }

  @Test
  void moveToASimilarRareZipNeedsNoNarrowerKey() {
    CustomerTable customers = createTable("", "");
    Map<String, String> record = with(customers.drawCustomer(), "zip", "45491", "city", "Dayton");
    customers.addRows(1, with(customers.drawCustomer(), "zip", "45492", "city", "Dayton"));
    List<Integer> rows = customers.addRows(3, record);
    customers.table.runPass();
    customers.writeCells(CellOrigin.EDIT, rows.getFirst(), "zip", "45492", "street", STREET);

    customers.table.runPass();

    assertThat(customers.getCells(rows.getLast(), List.of("street", "zip")))
        .containsExactly(STREET, "45492");
  }

  @Test
  void anotherCustomersEmailFillsNoGap() {
    CustomerTable customers = createTableWithNullEmails();
    Map<String, String> owner = customers.drawCustomer();
    customers.addRows(3, owner);
    List<Integer> rows = customers.addRows(2, with(customers.drawCustomer(), "email", NULL));
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, rows.getFirst(), "email", getCell(owner, "email"));

    assertThat(repairCell(customers, rows.getLast(), "email")).isEqualTo(NULL);
  }

  @Test
  void commonSpellingWinsATieOfUncommonValues() {
    CustomerTable customers = createTable(PHONE_RULE, "");
    List<Integer> rows = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      Map<String, String> record = customers.drawCustomer();
      rows.addAll(customers.addRows(1, with(record, "email", "berman" + index + "@example.com")));
      customers.addRows(
          1,
          with(record, "email", "berman" + index + "@e" + "sdtlmnrb".charAt(index) + "ample.com"));
    }

    customers.table.runPass();

    assertThat(rows).allMatch(row -> customers.table.getCell(row, "email").endsWith("example.com"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"email", "last"})
  void nameInTheEmailDecidesATie(String column) {
    CustomerTable customers = createTable(PHONE_RULE, "");
    Map<Integer, String> expectedByRow = new HashMap<>();
    for (int index = 0; index < 8; index++) {
      Map<String, String> record = customers.drawCustomer();
      String other = getCell(customers.drawCustomer(), column);
      expectedByRow.put(customers.addRows(1, record).getFirst(), getCell(record, column));
      customers.addRows(1, with(record, column, other));
    }

    customers.table.runPass();

    assertThat(expectedByRow)
        .allSatisfy((row, expected) ->
            assertThat(customers.table.getCell(row, column)).isEqualTo(expected));
  }

  @Test
  void usualMarkerInACompositeKeyKeepsItsRows() {
    var table = new VersionedTable("street unit rating", "street, unit -> rating");
    table.addRows(
        1500,
        row ->
            "Road%d %s %s"
                .formatted(
                    row / 5,
                    row / 5 % 2 == 0 ? "N/A" : "U" + row / 10 % 30,
                    row / 5 % 3 == 0 ? "Masonry" : "Frame"));
    table.addRows("Road0 N/A Masxnry");

    table.runPass();

    assertThat(table.getRow(1500)).isEqualTo("Road0 N/A Masonry");
  }

  @Test
  void moveWithoutAnEmailKeepsItsId() {
    var customers = new CustomerTable(0, "customer -> email, phone, street");
    customers.addHouseholds(400, 0);
    Map<String, String> record = customers.drawCustomer();
    customers.addRows(2, record);
    Map<String, String> moved =
        with(record, "email", NULL, "phone", "617-555-0142", "street", STREET);

    assertThat(repairCell(customers, customers.addRows(1, moved).getFirst(), "customer"))
        .isEqualTo(getCell(record, "customer"));
  }

  @Test
  void newUnitInMostRowsIsAChange() {
    CustomerTable customers = createTable(PHONE_RULE, "");
    Map<Integer, String> streetsByRow = new HashMap<>();
    Map<Integer, String> expectedByRow = new HashMap<>();
    for (int index = 0; index < 12; index++) {
      String building = customers.drawStreet();
      List<Integer> rows =
          customers.addRows(8, with(customers.drawCustomer(), "street", building + " Apt 26"));
      rows.subList(0, 7).forEach(row -> streetsByRow.put(row, building + " Apt 14"));
      expectedByRow.put(rows.getLast(), building + " Apt 14");
    }
    customers.table.runPass();
    customers.table.loadCells("street", streetsByRow);

    customers.table.runPass();

    assertThat(expectedByRow)
        .allSatisfy((row, expected) ->
            assertThat(customers.table.getCell(row, "street")).isEqualTo(expected));
  }

  @Test
  void moveWithATypoInOneRowKeepsItsZip() {
    assertMovesAreWhole(173);
  }

  @Test
  void manyMovesToOneSimilarZipKeepIt() {
    assertMovesAreWhole(0);
  }

  /** Moves three of five rows of 24 customers, whose old zips are {@code zipDistance} apart. */
  private static void assertMovesAreWhole(int zipDistance) {
    CustomerTable customers = createTable(PHONE_RULE, "");
    Map<Integer, Map<String, String>> cellsByRow = new HashMap<>();
    Map<Integer, List<List<String>>> addressesByRow = new HashMap<>();
    for (int index = 0; index < 24; index++) {
      String prefix = Integer.toString(5000 + zipDistance * index);
      Map<String, String> record =
          with(customers.drawCustomer(), "zip", prefix + 1, "city", "Dover");
      List<Integer> rows = customers.addRows(5, record);
      String street = customers.drawStreet();
      for (int row : rows.subList(0, 3)) {
        String cell = row == rows.getFirst() ? street + "x" : street;
        cellsByRow.put(row, Map.of("street", cell, "zip", prefix + 2));
      }
      addressesByRow.put(
          rows.getLast(),
          List.of(List.of(getCell(record, "street"), prefix + 1), List.of(street, prefix + 2)));
    }
    customers.table.runPass();
    customers.table.loadRows(cellsByRow);

    customers.table.runPass();

    assertThat(addressesByRow)
        .allSatisfy((row, addresses) ->
            assertThat(addresses).contains(customers.getCells(row, List.of("street", "zip"))));
  }

  @Test
  void editedMoveToASimilarZipThatNoRowHasKeepsIt() {
    CustomerTable customers = createTable("", "");
    Map<String, String> record = customers.drawCustomer();
    String zip = getCell(record, "zip").substring(0, 4) + '7';
    List<Integer> rows = customers.addRows(2, record);
    customers.table.runPass();
    customers.writeCells(CellOrigin.EDIT, rows.getFirst(), "street", "9 Cove St", "zip", zip);

    customers.table.runPass();

    assertThat(customers.getCells(rows.getLast(), List.of("street", "zip")))
        .containsExactly("9 Cove St", zip);
  }

  @Test
  void tieGoesToTheSurnameWithinAnEmail() {
    CustomerTable customers = createTable("", "");
    Map<Integer, String> expectedByRow = new HashMap<>();
    for (int index = 0; index < 12; index++) {
      Map<String, String> record = with(customers.drawCustomer(), "feed", "north");
      String last = getCell(record, "last");
      record =
          with(
              record, "email", "j%s%d@example.com".formatted(last.toLowerCase(Locale.ROOT), index));
      customers.addRows(1, record);
      String other = getCell(customers.drawCustomer(), "last");
      expectedByRow.put(customers.addRows(1, with(record, "last", other)).getFirst(), last);
    }

    customers.table.runPass();

    assertThat(expectedByRow)
        .allSatisfy((row, expected) ->
            assertThat(customers.table.getCell(row, "last")).isEqualTo(expected));
  }

  @Test
  void tieGoesToARareSurnameThatTheEmailSpellsOut() {
    CustomerTable customers = createTable("", "");
    Map<String, String> record =
        with(customers.drawCustomer(), "last", "Whitby", "email", "gary.whitby9@example.com");
    int row = customers.addRows(1, record).getFirst();
    customers.addRows(1, with(record, "last", "Harson"));

    assertThat(repairCell(customers, row, "last")).isEqualTo("Whitby");
  }

  @Test
  void repeatedEditOfARareZipIsKept() {
    CustomerTable customers = createTable("", "");
    Map<String, String> record = customers.drawCustomer();
    String zip = getCell(record, "zip").substring(0, 4) + '7';
    List<Integer> rows = customers.addRows(2, record);
    for (int count = 0; count < 2; count++) {
      customers.table.runPass();
      assertThat(customers.table.getCell(rows.getFirst(), "zip")).isEqualTo(getCell(record, "zip"));
      customers.writeCells(CellOrigin.EDIT, rows.getFirst(), "zip", zip);
    }

    assertThat(repairCell(customers, rows.getLast(), "zip")).isEqualTo(zip);
  }

  @Test
  void capitalAtTheEndOfANameIsATypo() {
    CustomerTable customers = createTable(PHONE_RULE, "");
    int row = customers.addRows(4, with(customers.drawCustomer(), "last", "Brawickkel")).getFirst();
    customers.table.runPass();
    customers.writeCells(CellOrigin.EDIT, row, "last", "BrawickkeL");

    assertThat(repairCell(customers, row, "last")).isEqualTo("Brawickkel");
  }

  @ParameterizedTest
  @CsvSource({"2026-03-01, 20260231", "20260301083000, 20260302083000"})
  void newestBasicDateWins(String oldTime, String unrelatedTime) {
    assertThat(repairBasicDate("2026-03-01", "2026-03-02")).isEqualTo(NEW_EMAIL);
    assertThat(repairBasicDate(oldTime, unrelatedTime)).isEqualTo(NEW_EMAIL);
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "protect customer, 1"})
  void entitiesThatShareAProtectedKeyAbortThePass(String directive, int expectedCount) {
    CustomerTable customers = createTable(PHONE_RULE, directive);
    int row = addEntitiesWithOneId(customers);
    var options = new RepairOptions(RepairPolicy.GUARDED, 0.1, 1);

    assertThat(customers.table.runJob(context -> RepairPass.runFullPass(context, options)))
        .allSatisfy(result ->
            assertThat(result.limitBreaches())
                .hasSize(expectedCount)
                .allMatch(message -> message.contains(row + " the values of another entity")));
  }

  @Test
  void entitiesThatShareAProtectedKeyStayTwoUnderAnApproximateRule() {
    var customers = new CustomerTable(0, CUSTOMER_RULE.replace("->", "~>"), "protect customer");
    customers.addHouseholds(400, 0);
    int row = addEntitiesWithOneId(customers);

    assertThat(repairCell(customers, row, "birth")).isEqualTo(BIRTH_DATE);
  }

  /** Returns the birth date of a new row that has another customer's id. */
  private static String repairMistypedId(boolean isHousemate, List<String> nullColumns) {
    CustomerTable customers = createTable(PHONE_RULE, "");
    Map<String, String> owner = drawOwner(customers);
    customers.addRows(3, owner);
    customers.table.runPass();
    Map<String, String> other =
        withOtherPerson(isHousemate ? owner : drawStranger(customers, owner));
    for (String column : nullColumns) {
      other = with(other, column, NULL);
    }
    int row = customers.addRows(1, with(other, "day", NEWEST_DAY)).getFirst();
    return repairCell(customers, row, "birth");
  }

  /** Returns the street of a household whose phone was loaded into a stranger's row. */
  private static String repairWrongPhone(String directive) {
    CustomerTable customers = createTable(PHONE_RULE, directive);
    Map<String, String> household = with(customers.drawHousehold(), "street", STREET);
    int row = customers.addRows(3, customers.drawCustomer(household)).getFirst();
    customers.addRows(3, customers.drawCustomer(household));
    int strangerRow =
        customers.addRows(3, with(customers.drawCustomer(), "street", OTHER_STREET)).getFirst();
    customers.table.runPass();
    customers.writeCells(
        CellOrigin.LOAD, strangerRow, "phone", getCell(household, "phone"), "day", NEWEST_DAY);
    return repairCell(customers, row, "street");
  }

  /** Returns the surname of 29 rows after a typo in one row of weight {@code trustWeight}. */
  private static String repairTrustedTypo(int trustWeight) {
    var customers =
        new CustomerTable(0, "customer -> last, street", "trust feed = 'HQ' weight " + trustWeight);
    for (int index = 0; index < 100; index++) {
      customers.addRows(30, customers.drawCustomer());
    }
    Map<String, String> record = with(customers.drawCustomer(), "last", "Gilford");
    int trustedRow = customers.addRows(1, with(record, "feed", "HQ")).getFirst();
    int row = customers.addRows(10, with(record, "feed", "north")).getFirst();
    customers.addRows(10, with(record, "feed", "south"));
    customers.addRows(9, with(record, "feed", "east"));
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, trustedRow, "last", "Giqford");
    return repairCell(customers, row, "last");
  }

  /** Returns the street of the older of two customers with one surname and {@code marker}. */
  private static String repairMarkerPhone(String phoneRule, String marker) {
    CustomerTable customers = createTable(phoneRule, "prefer latest day for street, zip");
    Map<String, String> older = with(customers.drawCustomer(), "street", STREET);
    Map<String, String> newer =
        with(customers.drawCustomer(), "street", OTHER_STREET, "day", NEWEST_DAY);
    int row = customers.addRows(1, with(older, "last", "Smith", "phone", marker)).getFirst();
    customers.addRows(1, with(newer, "last", "Smith", "phone", marker));
    return repairCell(customers, row, "street");
  }

  /** Returns the email of the edited row among {@code rowCount} that had none. */
  private static String repairFirstEmailEdit(int rowCount) {
    CustomerTable customers = createTableWithNullEmails();
    Map<String, String> record = with(customers.drawCustomer(), "email", NULL, "feed", "south");
    int row = customers.addRows(rowCount, record).getFirst();
    customers.table.runPass();
    customers.writeCells(CellOrigin.EDIT, row, "email", NEW_EMAIL);
    return repairCell(customers, row, "email");
  }

  /** Returns the email that a load gave two of four rows that had none. */
  private static String repairLoadedEmail(boolean repeatsRevertedPhone) {
    CustomerTable customers = createTableWithNullEmails();
    Map<String, String> household = customers.drawHousehold();
    Map<String, String> record =
        with(customers.drawCustomer(household), "email", NULL, "feed", "south");
    List<Integer> rows = customers.addRows(4, record);
    customers.addRows(3, customers.drawCustomer(household));
    customers.table.runPass();
    String revertedPhone = "617-555-0142";
    customers.writeCells(CellOrigin.LOAD, rows.getFirst(), "phone", revertedPhone);
    assertThat(repairCell(customers, rows.getFirst(), "phone")).isEqualTo(getCell(record, "phone"));
    for (int row : rows.subList(0, 2)) {
      if (repeatsRevertedPhone) {
        customers.writeCells(CellOrigin.LOAD, row, "email", NEW_EMAIL, "phone", revertedPhone);
      } else {
        customers.writeCells(CellOrigin.LOAD, row, "email", NEW_EMAIL);
      }
    }
    return repairCell(customers, rows.getFirst(), "email");
  }

  /** Returns the email of a row that was loaded with the time 20270105. */
  private static String repairBasicDate(String oldTime, String unrelatedTime) {
    var customers = new CustomerTable(0, CUSTOMER_RULE, "prefer latest day for email");
    for (int index = 0; index < 200; index++) {
      customers.addRows(3, with(customers.drawCustomer(), "day", oldTime));
    }
    customers.addRows(1, with(customers.drawCustomer(), "day", unrelatedTime));
    int row =
        customers
            .addRows(3, with(customers.drawCustomer(), "email", OLD_EMAIL, "day", oldTime))
            .getFirst();
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, row, "email", NEW_EMAIL, "day", "20270105");
    return repairCell(customers, row, "email");
  }

  /** Returns a row that shares only its id with three other rows. */
  private static int addEntitiesWithOneId(CustomerTable customers) {
    Map<String, String> owner = drawOwner(customers);
    customers.addRows(3, owner);
    return customers.addRows(1, withOtherPerson(drawStranger(customers, owner))).getFirst();
  }

  private static Map<String, String> drawOwner(CustomerTable customers) {
    return with(
        customers.drawCustomer(),
        "first",
        "Luis",
        "birth",
        OWNER_BIRTH_DATE,
        "email",
        "luis.harton13@example.com");
  }

  private static Map<String, String> drawStranger(
      CustomerTable customers, Map<String, String> owner) {
    return with(customers.drawCustomer(), "customer", getCell(owner, "customer"));
  }

  private static Map<String, String> withOtherPerson(Map<String, String> record) {
    return with(record, "first", "John", "birth", BIRTH_DATE, "email", "john.harton72@example.com");
  }

  private static CustomerTable createTable(String phoneRule, String directive) {
    var customers = new CustomerTable(0, CUSTOMER_RULE, phoneRule, "zip -> city", directive);
    customers.addHouseholds(400, 0);
    return customers;
  }

  /** About 5% of the customers have no email. */
  private static CustomerTable createTableWithNullEmails() {
    CustomerTable customers = createTable(PHONE_RULE, "");
    for (int index = 0; index < 40; index++) {
      customers.addRows(1 + index % 4, with(customers.drawCustomer(), "email", NULL));
    }
    return customers;
  }

  private static String repairCell(CustomerTable customers, int row, String column) {
    customers.table.runPass();
    return customers.table.getCell(row, column);
  }
}
