package dev.fdrepair.repair;

import static dev.fdrepair.repair.CustomerTable.NEWEST_DAY;
import static dev.fdrepair.repair.CustomerTable.NULL;
import static dev.fdrepair.repair.CustomerTable.getCell;
import static dev.fdrepair.repair.CustomerTable.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Decision;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests which values {@code prefer latest} and {@code trust} select, and which they must not. */
class SelectedValueTest {
  private static final String CUSTOMER_RULE =
      "customer -> first, last, birth, email, phone, street, zip";
  private static final String LATEST = "prefer latest day for email, phone, street, zip, birth";
  private static final String TRUST = "trust feed = 'HQ' weight 3";
  private static final String OLD_DAY = "2026-03-01";
  private static final List<String> RECORD_COLUMNS =
      Splitter.on(' ').splitToList("customer first last birth email phone street zip city");

  private CustomerTable customers = new CustomerTable(0);

  @ParameterizedTest
  @CsvSource({
    "street, 17 Garcordal Ave, 17 Garcqrdal Ave",
    "street, 17 Garcordal Ave, 17 Garcordal Avr",
    "street, 17 Garcordal Ave, 17 Qarcordal Ave",
    "street, 17 Garcordal Ave, 17 GARCORDAL AVE",
    "street, 17 Garcordal Ave, 17 Garcor",
    "email, ann.lee7@example.com, ann.lee7@examgle.com",
    "phone, 617-555-0142, 617-555-142",
    "phone, 617-555-0142, 6175550142",
    "zip, 42761, 42769"
  })
  void newestDamagedCopyLosesAndReachesTheReview(String column, String original, String copy) {
    for (boolean hasHistory : new boolean[] {false, true}) {
      createTable(LATEST);
      Map<String, String> record = with(drawOldCustomer(), column, original);
      List<Integer> rows = addRowsWithNewest(3, record, hasHistory, column, copy);

      assertThat(customers.table.runPass()).isNotEmpty().allMatch(SelectedValueTest::needsReview);
      assertRecord(rows, record);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "street, 12 Harbor Rd, 14 Harbor Rd",
    "street, 12 Harbor Rd Apt 4B, 12 Harbor Rd Apt 4C",
    "street, 12 Harbor Rd Block II, 12 Harbor Rd Block III",
    "street, 12 Harbor Rd Apt 4, 12 Harbor Rd",
    "street, 17 GARCORDAL AVE, 17 Garcordal Ave",
    "email, ann.lee7@examgle.com, ann.lee7@example.com",
    "phone, 617-555-01a2, 617-555-0142",
    "birth, 1984-10-16, 1985-10-16"
  })
  void newestRevisionOrCorrectionWins(String column, String original, String revision) {
    createTable(LATEST);
    Map<String, String> record = with(drawOldCustomer(), column, original);
    List<Integer> rows = addRowsWithNewest(3, record, true, column, revision);

    customers.table.runPass();

    assertRecord(rows, with(record, column, revision));
  }

  @ParameterizedTest
  @CsvSource({
    "street, 12 Oak St, 12 Oak Ct",
    "street, 12 4th St, 12 5th St",
    "street, 12 Hill Rd, 12 Mill Rd",
    "street, 17 Garcordal Ave, 17 Garcondal Ave",
    "email, ann.lee7@example.com, ann.lee8@example.com",
    "phone, 617-555-0142, 617-555-0742",
    "phone, 617-555-014, 617-555-0142",
    "zip, 07940, 07960"
  })
  void selectedValueThatMayBeAChangeOrATypoWinsAndReachesTheReview(
      String column, String original, String revision) {
    for (String directive : List.of(LATEST, TRUST)) {
      createTable(directive);
      Map<String, String> record = with(drawOldCustomer(), column, original);
      List<Integer> rows = customers.addRows(2, record);
      customers.table.runPass();
      customers.writeCells(
          CellOrigin.LOAD, rows.getLast(), column, revision, "day", NEWEST_DAY, "feed", "HQ");

      assertThat(customers.table.runPass()).singleElement().matches(SelectedValueTest::needsReview);
      assertRecord(rows, with(record, column, revision));
    }
  }

  @ParameterizedTest
  @CsvSource({"EDIT, 1", "LOAD, 2"})
  void similarValueWinsIfAClientOrASecondRowConfirmsIt(CellOrigin origin, int writeCount) {
    createTable(LATEST);
    Map<String, String> record = with(drawOldCustomer(), "phone", "617-555-0142");
    customers.addRows(2, customers.drawCustomer(record));
    List<Integer> rows = customers.addRows(5, record);
    customers.table.runPass();
    for (int row : rows.subList(0, writeCount)) {
      customers.writeCells(origin, row, "phone", "617-555-0742", "day", NEWEST_DAY);
    }

    customers.table.runPass();

    assertRecord(rows, with(record, "phone", "617-555-0742"));
  }

  @ParameterizedTest
  @CsvSource({"617-555-0142, 617-555-0742", "617-555-0742, 617-555-0142"})
  void housematesTellAPhoneFromItsTypo(String olderPhone, String newerPhone) {
    createTable(LATEST);
    Map<String, String> household =
        with(customers.drawHousehold(), "phone", "617-555-0142", "day", OLD_DAY);
    customers.addRows(4, customers.drawCustomer(household));
    Map<String, String> record = customers.drawCustomer(household);
    List<Integer> rows =
        addRowsWithNewest(2, with(record, "phone", olderPhone), false, "phone", newerPhone);

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void typoOfANewValueGivesThatValueItsTime() {
    createTable(LATEST);
    Map<String, String> record = drawOldCustomer();
    List<Integer> rows = customers.addRows(6, record);
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, rows.get(0), "street", "9 Cove St", "day", "2026-12-30");
    customers.writeCells(CellOrigin.LOAD, rows.get(1), "street", "9 Cove St", "day", "2026-12-30");
    customers.writeCells(CellOrigin.LOAD, rows.get(2), "street", "9 Cove Sr", "day", NEWEST_DAY);

    customers.table.runPass();

    assertRecord(rows, with(record, "street", "9 Cove St"));
  }

  @ParameterizedTest
  @CsvSource({"last, Dalton, Dakton", "last, Dalton, DALTON", "birth, 1984-10-16, 1984-19-16"})
  void trustedDamagedCopyLosesAndReachesTheReview(String column, String original, String copy) {
    createTable(TRUST);
    Map<String, String> record = with(drawOldCustomer(), column, original);
    List<Integer> rows = new ArrayList<>(customers.addRows(2, record));
    rows.addAll(customers.addRows(1, with(record, "feed", "HQ")));
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, rows.getLast(), column, copy);

    assertThat(customers.table.runPass()).singleElement().matches(SelectedValueTest::needsReview);
    assertRecord(rows, record);
  }

  @Test
  void unrelatedValueOfOneTrustedRowWinsAndReachesTheReview() {
    createTable(TRUST);
    Map<String, String> record =
        with(drawOldCustomer(), "first", "Karen", "email", "k.lee7@example.com");
    List<Integer> rows = customers.addRows(2, record);
    customers.addRows(1, with(record, "feed", "HQ", "first", "Priya"));

    assertThat(customers.table.runPass()).isNotEmpty().allMatch(SelectedValueTest::needsReview);
    assertRecord(rows, with(record, "first", "Priya"));
  }

  @ParameterizedTest
  @CsvSource({"email, true", "email, false", "street, true", "phone, true", "phone, false"})
  void newestValueOfAnotherEntityLoses(String column, boolean hasHistory) {
    createTable(LATEST);
    Map<String, String> owner = drawOldCustomer();
    Map<String, String> record = drawOldCustomer();
    List<Integer> ownerRows = customers.addRows(3, owner);
    List<Integer> rows = addRowsWithNewest(3, record, hasHistory, column, getCell(owner, column));

    assertThat(customers.table.runPass()).isNotEmpty().allMatch(SelectedValueTest::needsReview);
    assertRecord(rows, record);
    assertRecord(ownerRows, owner);
  }

  @Test
  void trustedEmailOfAnotherEntityLosesToAHeavierMajority() {
    createTable(TRUST);
    Map<String, String> owner = drawOldCustomer();
    Map<String, String> record = drawOldCustomer();
    customers.addRows(2, owner);
    List<Integer> rows = customers.addRows(4, record);
    rows.addAll(customers.addRows(1, with(record, "feed", "HQ")));
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, rows.getLast(), "email", getCell(owner, "email"));

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void newestEmailOfAnotherEntityFillsNoGap() {
    createTable(LATEST);
    Map<String, String> owner = drawOldCustomer();
    Map<String, String> record = with(drawOldCustomer(), "email", NULL);
    customers.addRows(2, owner);
    List<Integer> rows = addRowsWithNewest(2, record, true, "email", getCell(owner, "email"));

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void entityMayTakeAValueThatAnotherGivesUp() {
    createTable(LATEST);
    Map<String, String> giver = drawOldCustomer();
    Map<String, String> taker = drawOldCustomer();
    List<Integer> giverRows = customers.addRows(3, giver);
    List<Integer> takerRows = addRowsWithNewest(3, taker, true, "email", getCell(giver, "email"));
    customers.writeCells(
        CellOrigin.LOAD, giverRows.getFirst(), "email", "ann.lee7@example.com", "day", NEWEST_DAY);

    customers.table.runPass();

    assertRecord(giverRows, with(giver, "email", "ann.lee7@example.com"));
    assertRecord(takerRows, with(taker, "email", getCell(giver, "email")));
  }

  @Test
  void trustedTypoOfACategoryLoses() {
    var table = new VersionedTable("item status feed", "item -> status", TRUST);
    List<String> statuses = List.of("active", "inactive", "active", "leave");
    table.addRows(1200, row -> "I%d %s north".formatted(row / 3, statuses.get(row / 3 % 4)));
    table.addRows("A active north", "A active north", "A actrve HQ");

    table.runPass();

    assertThat(table.getRow(1202)).isEqualTo("A active HQ");
  }

  @Test
  void entitiesMayExchangeTheirValues() {
    createTable(LATEST);
    Map<String, String> left = drawOldCustomer();
    Map<String, String> right = drawOldCustomer();
    List<Integer> leftRows = customers.addRows(3, left);
    List<Integer> rightRows = addRowsWithNewest(3, right, true, "email", getCell(left, "email"));
    customers.writeCells(
        CellOrigin.LOAD, leftRows.getFirst(), "email", getCell(right, "email"), "day", NEWEST_DAY);

    customers.table.runPass();

    assertRecord(leftRows, with(left, "email", getCell(right, "email")));
    assertRecord(rightRows, with(right, "email", getCell(left, "email")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyRowOfACustomerGivesNoAddressWithAWrongPhone(boolean hasMoved) {
    createTable(LATEST);
    Map<String, String> owner = drawOldCustomer();
    Map<String, String> record = drawOldCustomer();
    List<Integer> ownerRows = customers.addRows(3, owner);
    List<Integer> rows = addRowsWithNewest(1, record, true, "phone", getCell(owner, "phone"));
    if (hasMoved) {
      record = with(record, "street", customers.drawStreet());
      customers.writeCells(CellOrigin.LOAD, rows.getFirst(), "street", getCell(record, "street"));
    }

    customers.table.runPass();

    assertRecord(rows, record);
    assertRecord(ownerRows, owner);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        LATEST + "|north|north",
        TRUST + "|HQ|north",
        TRUST + "|north|HQ",
        "\"\"|north|north"
      })
  void wrongPhoneExchangesNoSimilarZip(String directive, String feed, String ownerFeed) {
    createTable(directive);
    Map<String, String> owner =
        with(drawOldCustomer(), "zip", "99250", "city", "Alamo", "feed", ownerFeed);
    Map<String, String> record =
        with(drawOldCustomer(), "zip", "99251", "city", "Alamo", "feed", feed);
    List<Integer> ownerRows = customers.addRows(1, owner);
    List<Integer> rows = addRowsWithNewest(1, record, true, "phone", getCell(owner, "phone"));

    customers.table.runPass();

    assertRecord(rows, record);
    assertRecord(ownerRows, owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"prefer latest day for last, email", TRUST})
  void correctionOfAnAcceptedTypoWins(String directive) {
    createTable(directive);
    Map<String, String> record =
        with(drawOldCustomer(), "last", "Kowalski", "email", "ann.kowalski@example.com");
    Map<String, String> other = drawOldCustomer();
    for (int index = 0; index < 10; index++) {
      customers.addRows(2, with(drawOldCustomer(), "email", "ann.lee" + index + "@example.con"));
    }
    List<Integer> rows = customers.addRows(2, with(record, "last", "Kowalsk"));
    List<Integer> otherRows =
        customers.addRows(2, with(other, "email", getCell(other, "email").replace("com", "con")));
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, rows.getFirst(), "feed", "HQ");
    customers.writeCells(CellOrigin.LOAD, otherRows.getFirst(), "feed", "HQ");
    writeRecord(rows.getFirst(), record);
    writeRecord(otherRows.getFirst(), other);

    customers.table.runPass();

    assertRecord(rows, record);
    assertRecord(otherRows, other);
  }

  @Test
  void typoBesideANewPhoneLoses() {
    createTable(LATEST);
    customers.table.setRules(
        "customer -> first, last, birth, email, phone", "phone -> street, zip", LATEST);
    customers.addRows(8, with(drawOldCustomer(), "street", "12 Maple Dr"));
    Map<String, String> record = with(drawOldCustomer(), "street", "6081 Maple Dr");
    List<Integer> rows = customers.addRows(4, record);
    customers.table.runPass();
    record = with(record, "phone", "617-555-0142");
    writeRecord(rows.getFirst(), with(record, "street", "6081 Maplee Dr"));

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void cityConfirmsANewZipBesideAWrongState() {
    var table =
        new VersionedTable(
            "customer zip city state day",
            "customer -> zip",
            "zip -> city, state",
            "prefer latest day for zip, city, state");
    table.addRows(
        1200,
        row ->
            "C%d %d Town%d S%d 2026-03-01"
                .formatted(row / 2, 10_000 + row / 12 * 731, row / 12 * 37, row / 300));
    table.runPass();
    table.writeCells(CellOrigin.LOAD, 0, "zip=46550 city=Town1850 state=Ohio day=2027-01-02");

    table.runPass();

    assertThat(List.of(table.getRow(0), table.getRow(1), table.getRow(600)))
        .allMatch(row -> row.contains("46550 Town1850 S2"));
  }

  /** A wrong surname in the trusted row has the same rows and history as a married name. */
  @Test
  void trustedSurnameWinsBesideTheFormerEmailAndReachesTheReview() {
    createTable(TRUST);
    IntStream.range(0, 12)
        .forEach(_ -> customers.addRows(4, with(drawOldCustomer(), "last", "Jones")));
    Map<String, String> record =
        with(drawOldCustomer(), "last", "Harcor", "email", "ann.harcor7@example.com");
    List<Integer> rows = customers.addRows(2, record);
    customers.addRows(1, with(record, "feed", "HQ", "last", "Jones"));

    assertThat(customers.table.runPass()).isNotEmpty().allMatch(SelectedValueTest::needsReview);
    assertRecord(rows, with(record, "last", "Jones"));
  }

  @ParameterizedTest
  @ValueSource(strings = {LATEST, TRUST})
  void customerMayTakeTheEmailOfASpouse(String directive) {
    createTable(directive);
    Map<String, String> record = drawOldCustomer();
    Map<String, String> spouse = with(customers.drawCustomer(record), "last", "Winthrop");
    List<Integer> rows = customers.addRows(2, record);
    List<Integer> spouseRows = customers.addRows(2, spouse);
    customers.table.runPass();
    String email = getCell(spouse, "email");
    customers.writeCells(
        CellOrigin.LOAD, rows.getLast(), "email", email, "day", NEWEST_DAY, "feed", "HQ");

    assertThat(customers.table.runPass()).singleElement().matches(SelectedValueTest::needsReview);
    assertRecord(rows, with(record, "email", email));
    assertRecord(spouseRows, spouse);
  }

  @ParameterizedTest
  @ValueSource(strings = {LATEST, LATEST + ", city", TRUST})
  void moveWithAStaleCityKeepsItsZip(String directive) {
    for (boolean hasHistory : new boolean[] {false, true}) {
      createTable(directive);
      Map<String, String> neighbor = with(drawOldCustomer(), "zip", "93527", "city", "Newport");
      IntStream.range(0, 10)
          .forEach(_ ->
              customers.addRows(3, with(drawOldCustomer(), "zip", "93527", "city", "Newport")));
      List<Integer> neighborRows = customers.addRows(2, neighbor);
      Map<String, String> record = drawOldCustomer();
      Map<String, String> moved = with(record, "street", "9 Cove St", "zip", "93527");
      List<Integer> rows = customers.addRows(1, record);
      rows.addAll(
          customers.addRows(1, with(hasHistory ? record : moved, "feed", "HQ", "day", NEWEST_DAY)));
      if (hasHistory) {
        customers.table.runPass();
        writeRecord(rows.getLast(), moved);
      }

      customers.table.runPass();

      assertRecord(rows, with(moved, "city", "Newport"));
      assertRecord(neighborRows, neighbor);
    }
  }

  @Test
  void trustedMoveToASimilarZipThatNoRowHasKeepsZipAndCity() {
    createTable(TRUST);
    customers.table.setRules(CUSTOMER_RULE, "zip -> city", TRUST);
    Map<String, String> record = drawOldCustomer();
    List<Integer> rows = customers.addRows(1, record);
    rows.addAll(customers.addRows(1, with(record, "feed", "HQ")));
    customers.table.runPass();
    String zip = getCell(record, "zip").substring(0, 4) + '7';
    record = with(record, "street", "9 Cove St", "zip", zip, "city", "Newport");
    writeRecord(rows.getLast(), record);

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 2"})
  void newRelativeMayReportAMove(boolean hasHistory, int rowCount) {
    createTable(LATEST);
    Map<String, String> member = drawOldCustomer();
    List<Integer> rows = customers.addRows(3, member);
    if (hasHistory) {
      customers.table.runPass();
    }
    String[] address = {"street", "9 Cove St", "zip", "93527", "city", "Newport"};
    Map<String, String> relative = with(customers.drawCustomer(member), address);
    List<Integer> relativeRows = customers.addRows(rowCount, with(relative, "day", NEWEST_DAY));

    customers.table.runPass();

    assertRecord(rows, with(member, address));
    assertRecord(relativeRows, relative);
  }

  @ParameterizedTest
  @ValueSource(strings = {"prefer latest day for street, zip", "trust day = '2027-01-02' weight 9"})
  void newOrderWithANewAddressKeepsItsCustomer(String directive) {
    var table =
        new VersionedTable(
            "order total customer street zip day",
            "order -> customer, total",
            "customer -> street, zip",
            directive);
    table.addRows(
        1200,
        row ->
            "O%d %d C%d Road%d %d 2026-03-01"
                .formatted(row, 37 * row, row / 3, row / 3 * 7919, 10_000 + row / 12 * 731));
    table.runPass();
    table.insertRow("O1200 15 C0 Cove 93527 2027-01-02");

    table.runPass();

    assertThat(List.of(table.getRow(0), table.getRow(1200)))
        .allMatch(row -> row.contains(" C0 Cove 93527 "));
  }

  @Test
  void wrongPhoneInTheFirstLoadMovesNoHousehold() {
    createTable(LATEST);
    Map<String, String> owner = drawOldCustomer();
    List<Integer> ownerRows = customers.addRows(3, owner);
    Map<String, String> stranger = with(drawOldCustomer(), "street", "9 Cove St");
    List<Integer> rows =
        customers.addRows(1, with(stranger, "phone", getCell(owner, "phone"), "day", NEWEST_DAY));

    customers.table.runPass();

    assertRecord(ownerRows, owner);
    assertRecord(rows, with(stranger, "phone", NULL));
  }

  /** A stranger with a wrong phone has the same rows as a member who has missed a move. */
  @Test
  void onlyRowWithAnOlderAddressFollowsItsPhoneAndReachesTheReview() {
    createTable(LATEST);
    Map<String, String> household = with(customers.drawHousehold(), "day", NEWEST_DAY);
    customers.addRows(3, customers.drawCustomer(household));
    Map<String, String> member = with(customers.drawCustomer(household), "last", "Winthrop");
    String[] address = {"street", "9 Cove St", "zip", "93527", "city", "Newport", "day", OLD_DAY};
    List<Integer> rows = customers.addRows(1, with(member, address));

    assertThat(customers.table.runPass()).isNotEmpty().allMatch(SelectedValueTest::needsReview);
    assertRecord(rows, member);
  }

  @Test
  void newCustomerWithAWrongPhoneMovesNoHousehold() {
    createTable(LATEST);
    Map<String, String> owner = drawOldCustomer();
    List<Integer> ownerRows = customers.addRows(3, owner);
    customers.table.runPass();
    Map<String, String> record = with(customers.drawCustomer(), "day", NEWEST_DAY);
    List<Integer> rows = customers.addRows(1, with(record, "phone", getCell(owner, "phone")));

    customers.table.runPass();

    assertRecord(ownerRows, owner);
    assertRecord(rows, with(record, "phone", NULL));
  }

  @Test
  void insertedRowOfAMemberMovesItsHousehold() {
    createTable(LATEST);
    Map<String, String> household = with(customers.drawHousehold(), "day", OLD_DAY);
    Map<String, String> member = customers.drawCustomer(household);
    Map<String, String> housemate = customers.drawCustomer(household);
    customers.addRows(1, member);
    List<Integer> rows = customers.addRows(3, housemate);
    customers.table.runPass();
    String[] address = {"street", "9 Cove St", "zip", "93527", "city", "Newport"};
    customers.addRows(1, with(with(member, address), "day", NEWEST_DAY));

    customers.table.runPass();

    assertRecord(rows, with(housemate, address));
  }

  @Test
  void rowsThatTakeANewPhoneTogetherOutvoteATypoOfTheirLoad() {
    createTable(LATEST);
    Map<String, String> record = with(drawOldCustomer(), "street", "6993 Fenberg Rd");
    Map<String, String> housemate = customers.drawCustomer(record);
    List<Integer> rows = customers.addRows(6, record);
    int housemateRow = customers.addRows(1, housemate).getFirst();
    customers.table.runPass();
    record = with(record, "phone", "617-555-0142");
    for (int row : rows) {
      writeRecord(row, record);
    }
    writeRecord(
        housemateRow, with(housemate, "phone", "617-555-0142", "street", "6953 Fenberg Rd"));

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void customerMayJoinAnotherHousehold() {
    createTable(LATEST);
    Map<String, String> owner = drawOldCustomer();
    Map<String, String> record = drawOldCustomer();
    List<Integer> ownerRows = customers.addRows(3, owner);
    List<Integer> rows = customers.addRows(3, record);
    customers.table.runPass();
    for (String column : List.of("phone", "street", "zip", "city")) {
      record = with(record, column, getCell(owner, column));
    }
    writeRecord(rows.getFirst(), record);

    customers.table.runPass();

    assertRecord(rows, record);
    assertRecord(ownerRows, owner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unchangedCityRefutesAZipOnlyIfOtherMovesHaveTheirCities(boolean hasCities) {
    createTable(LATEST);
    List<List<Integer>> movers = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      movers.add(customers.addRows(2, with(drawOldCustomer(), "zip", "80110", "city", "Oldham")));
    }
    Map<String, String> record = with(drawOldCustomer(), "zip", "80110", "city", "Oldham");
    customers.addRows(12, with(drawOldCustomer(), "zip", "93527", "city", "Newport"));
    List<Integer> rows = addRowsWithNewest(3, record, true, "zip", "93527");
    for (List<Integer> mover : movers) {
      customers.writeCells(CellOrigin.LOAD, mover.getFirst(), "zip", "93527", "day", NEWEST_DAY);
      if (hasCities) {
        customers.writeCells(CellOrigin.LOAD, mover.getFirst(), "city", "Newport");
      }
    }

    customers.table.runPass();

    assertRecord(rows, hasCities ? record : with(record, "zip", "93527", "city", "Newport"));
    assertThat(customers.table.getCell(movers.getFirst().getLast(), "city")).isEqualTo("Newport");
  }

  @ParameterizedTest
  @CsvSource({"email, ann.lee7@example.com", "zip, 07960"})
  void missingStreetWinsWithNeitherAnEmailNorATypo(String column, String value) {
    createTable(LATEST);
    Map<String, String> record = with(drawOldCustomer(), "zip", "07940");
    List<Integer> rows = addRowsWithNewest(3, record, true, column, value);
    customers.writeCells(CellOrigin.LOAD, rows.getLast(), "street", NULL);

    customers.table.runPass();

    assertThat(rows.stream().map(row -> customers.table.getCell(row, "street")))
        .containsOnly(getCell(record, "street"));
  }

  @ParameterizedTest
  @CsvSource({"street, Keine Angabe", "city, Keine Angabe", "city, Onbekend"})
  void newestTextThatMayBeAMarkerReachesTheReview(String column, String text) {
    createTable("");
    customers.table.setRules("customer -> street, city", "prefer latest day for street, city");
    addRowsWithNewest(3, drawOldCustomer(), true, column, text);

    assertThat(customers.table.runPass()).isNotEmpty().allMatch(SelectedValueTest::needsReview);
  }

  @ParameterizedTest
  @ValueSource(strings = {NULL, "N/A"})
  void missingSurnameDoesNotWinWithANewEmail(String missing) {
    createTable("prefer latest day for last, email");
    Map<String, String> record = with(drawOldCustomer(), "email", "ann.lee7@example.com");
    List<Integer> rows = addRowsWithNewest(3, record, true, "email", "jo.kim12@example.com");
    customers.writeCells(CellOrigin.LOAD, rows.getLast(), "last", missing);

    customers.table.runPass();

    assertRecord(rows, with(record, "email", "jo.kim12@example.com"));
  }

  @Test
  void wrongZipInTheNewestRowOfAMoveLoses() {
    createTable(LATEST);
    customers.addRows(30, with(drawOldCustomer(), "zip", "80110", "city", "Oldham"));
    Map<String, String> record = drawOldCustomer();
    List<Integer> rows = customers.addRows(3, record);
    customers.table.runPass();
    String[] address = {"street", "9 Cove St", "zip", "93527", "city", "Newport"};
    rows.subList(0, 2).forEach(row -> customers.writeCells(CellOrigin.LOAD, row, address));
    writeRecord(rows.getLast(), with(with(record, address), "zip", "80110"));

    customers.table.runPass();

    assertRecord(rows, with(record, address));
  }

  @ParameterizedTest
  @CsvSource({"v%d.%d.1, v2.3.1, v2.3.7", "%d%02d, 214, 214B", "10.%d.%d.33, 10.1.2.33, 10.1.2.34"})
  void newestSimilarCodeWins(String format, String original, String revision) {
    var table = new VersionedTable("item code day", "item -> code", "prefer latest day for code");
    table.addRows(
        1200,
        row -> "I%d %s 2026-03-01".formatted(row / 2, format.formatted(1 + row / 2 % 9, row / 30)));
    table.addRows(2, _ -> "A " + original + " 2026-03-01").runPass();
    table.writeCells(CellOrigin.LOAD, 1201, "code=" + revision + " day=2027-01-02");

    table.runPass();

    assertThat(table.getCell(1200, "code")).isEqualTo(revision);
  }

  @Test
  void newUnitConfirmsNoWrongZip() {
    createTable(LATEST);
    customers.addRows(30, with(drawOldCustomer(), "zip", "80110", "city", "Oldham"));
    customers.addRows(30, with(drawOldCustomer(), "zip", "93527", "city", "Newport"));
    Map<String, String> record = with(drawOldCustomer(), "street", "12 Harbor Rd");
    List<Integer> rows = customers.addRows(3, record);
    int moverRow = customers.addRows(2, drawOldCustomer()).getFirst();
    customers.table.runPass();
    // A move with its city shows that the feeds maintain the cities.
    customers.writeCells(
        CellOrigin.LOAD, moverRow, "zip", "93527", "city", "Newport", "day", NEWEST_DAY);
    record = with(record, "street", "12 Harbor Rd Apt 20");
    writeRecord(rows.getLast(), with(record, "zip", "80110"));

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void missingEmailDoesNotWinWithANewSurname() {
    createTable("prefer latest day for last, email");
    IntStream.range(0, 60)
        .forEach(_ -> customers.addRows(2, with(drawOldCustomer(), "email", NULL)));
    Map<String, String> record = drawOldCustomer();
    List<Integer> rows = addRowsWithNewest(3, record, true, "last", "Winthrop");
    customers.writeCells(CellOrigin.LOAD, rows.getLast(), "email", "N/A");

    customers.table.runPass();

    assertRecord(rows, with(record, "last", "Winthrop"));
  }

  @Test
  void wrongStreetInOneRowRevertsNoNewPhone() {
    createTable(LATEST);
    customers.table.setRules(
        "customer -> first, last, birth, email, phone", "phone -> street, zip", LATEST);
    Map<List<Integer>, Map<String, String>> recordsByRows = new LinkedHashMap<>();
    for (int index = 0; index < 100; index++) {
      Map<String, String> record = drawOldCustomer();
      recordsByRows.put(
          customers.addRows(5, record), with(record, "phone", "617-555-" + (1000 + 79 * index)));
    }
    customers.table.runPass();
    recordsByRows.forEach((rows, record) -> {
      rows.subList(0, 4).forEach(row -> writeRecord(row, record));
      customers.writeCells(
          CellOrigin.LOAD, rows.getFirst(), "street", customers.drawStreet(), "day", "2026-12-01");
    });

    customers.table.runPass();

    recordsByRows.forEach(this::assertRecord);
  }

  @Test
  void trustedInitialLosesToTheNameInTheEmail() {
    createTable(TRUST);
    Map<String, String> record =
        with(drawOldCustomer(), "first", "Mary", "email", "mary.lee7@example.com");
    List<Integer> rows = customers.addRows(2, record);
    customers.addRows(1, with(record, "feed", "HQ", "first", "Nary"));

    customers.table.runPass();

    assertRecord(rows, record);
  }

  @Test
  void newestNationalIdOfARelativeLoses() {
    var table =
        new VersionedTable(
            "customer number house day",
            "customer -> number, house",
            "prefer latest day for number");
    table.addRows(
        1200,
        row ->
            "C%d %d H%d 2026-03-01".formatted(row / 2, 100_000_000 + row / 2 * 1_234_577, row / 4));
    table.runPass();
    table.writeCells(
        CellOrigin.LOAD, 1, "number=" + table.getCell(2, "number") + " day=2027-01-02");

    table.runPass();

    assertThat(table.getCell(1, "number")).isEqualTo("100000000");
  }

  @Test
  void newEmailConfirmsNoWrongZip() {
    createTable(TRUST);
    customers.table.setRules(CUSTOMER_RULE, "zip -> city", TRUST);
    customers.addRows(30, with(drawOldCustomer(), "zip", "80110", "city", "Oldham"));
    Map<String, String> record = drawOldCustomer();
    List<Integer> rows = customers.addRows(2, record);
    rows.addAll(customers.addRows(1, with(record, "feed", "HQ")));
    customers.table.runPass();
    writeRecord(rows.getLast(), with(record, "email", "jo.kim12@example.com", "zip", "80110"));

    customers.table.runPass();

    assertThat(customers.table.getCell(rows.getLast(), "zip")).isEqualTo(getCell(record, "zip"));
  }

  @Test
  void trustedInsertWithANewEmailAndAWrongPhoneMovesNoHousehold() {
    createTable(TRUST);
    customers.table.setRules(
        "customer -> first, last, birth, email, phone",
        "phone -> street, zip",
        "zip -> city",
        TRUST);
    Map<List<Integer>, Map<String, String>> ownersByRows = new LinkedHashMap<>();
    List<Map<String, String>> inserts = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      Map<String, String> owner = drawOldCustomer();
      Map<String, String> record = drawOldCustomer();
      ownersByRows.put(customers.addRows(1 + index % 2, owner), owner);
      customers.addRows(1 + index / 5, record);
      String email = getCell(customers.drawCustomer(), "email");
      inserts.add(with(record, "feed", "HQ", "email", email, "phone", getCell(owner, "phone")));
    }
    customers.table.runPass();
    customers.table.advanceTime(5000);
    inserts.forEach(record -> customers.addRows(1, record));

    customers.table.runPass();

    ownersByRows.forEach(this::assertRecord);
  }

  @Test
  void namesakeOfOneMemberWithAWrongPhoneMovesNoHousehold() {
    createTable(LATEST);
    Map<String, String> member = with(drawOldCustomer(), "first", "Aisha");
    List<Integer> rows = customers.addRows(2, member);
    customers.addRows(2, with(customers.drawCustomer(member), "first", "Omar"));
    customers.table.runPass();
    String phone = getCell(member, "phone");
    customers.addRows(
        1, with(drawOldCustomer(), "first", "Aisha", "phone", phone, "day", NEWEST_DAY));

    customers.table.runPass();

    assertRecord(rows, member);
  }

  @Test
  void moveDropsItsUnitAlthoughItsRowLacksTheEmail() {
    var table =
        new VersionedTable(
            "customer email street unit day",
            "customer -> email, street, unit",
            "prefer latest day for email, street, unit");
    table.addRows(
        1200,
        row ->
            "C%1$d user%1$d@example.com Road%2$d %3$s 2026-03-01"
                .formatted(row / 2, row / 4 * 7919, row / 4 % 4 == 0 ? "Apt" + row / 4 % 7 : "-"));
    table.runPass();
    table.writeCells(CellOrigin.LOAD, 1, "email=- street=Cove unit=- day=2027-01-02");

    table.runPass();

    assertThat(table.getRow(0)).startsWith("C0 user0@example.com Cove - ");
  }

  @Test
  void newNameOfSeveralWordsConfirmsNoWrongZip() {
    createTable(TRUST);
    customers.table.setRules(CUSTOMER_RULE, "zip -> city", TRUST);
    customers.addRows(30, with(drawOldCustomer(), "zip", "80110", "city", "Oldham"));
    Map<String, String> record = drawOldCustomer();
    List<Integer> rows = customers.addRows(2, record);
    rows.addAll(customers.addRows(1, with(record, "feed", "HQ")));
    customers.table.runPass();
    writeRecord(rows.getLast(), with(record, "last", "Van Holt", "zip", "80110"));

    customers.table.runPass();

    assertThat(customers.table.getCell(rows.getLast(), "zip")).isEqualTo(getCell(record, "zip"));
  }

  private void createTable(String directive) {
    customers =
        new CustomerTable(0, CUSTOMER_RULE, "phone -> street, zip", "zip -> city", directive);
    customers.addHouseholds(300, 0);
  }

  private Map<String, String> drawOldCustomer() {
    return with(customers.drawCustomer(), "day", OLD_DAY, "feed", "north");
  }

  /**
   * Adds rows, of which the last is the newest and has {@code value}.
   *
   * @param hasHistory whether a pass accepts all rows before a load changes the last one
   */
  private List<Integer> addRowsWithNewest(
      int rowCount, Map<String, String> record, boolean hasHistory, String column, String value) {
    List<Integer> rows = customers.addRows(hasHistory ? rowCount : rowCount - 1, record);
    if (hasHistory) {
      customers.table.runPass();
      customers.writeCells(CellOrigin.LOAD, rows.getLast(), column, value, "day", NEWEST_DAY);
    } else {
      rows.addAll(customers.addRows(1, with(record, column, value, "day", NEWEST_DAY)));
    }
    return rows;
  }

  /** Loads the cells of {@code record} that differ from those of {@code row}, as the newest. */
  private void writeRecord(int row, Map<String, String> record) {
    List<String> assignments = new ArrayList<>(List.of("day", NEWEST_DAY));
    for (String column : RECORD_COLUMNS) {
      if (!customers.table.getCell(row, column).equals(getCell(record, column))) {
        assignments.addAll(List.of(column, getCell(record, column)));
      }
    }
    customers.writeCells(CellOrigin.LOAD, row, assignments.toArray(String[]::new));
  }

  private void assertRecord(List<Integer> rows, Map<String, String> record) {
    assertThat(rows.stream().map(row -> customers.getCells(row, RECORD_COLUMNS)))
        .containsOnly(RECORD_COLUMNS.stream().map(column -> getCell(record, column)).toList());
  }

  private static boolean needsReview(Decision decision) {
    return decision.confidence() < 0.7;
  }
}
