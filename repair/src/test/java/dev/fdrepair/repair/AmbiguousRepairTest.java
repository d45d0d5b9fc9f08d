package dev.fdrepair.repair;

import static dev.fdrepair.repair.CustomerTable.NEWEST_DAY;
import static dev.fdrepair.repair.CustomerTable.getCell;
import static dev.fdrepair.repair.CustomerTable.with;
import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The wrong repairs whose tables equal those of right ones in {@link SelectedValueTest}. Those of a
 * directive must reach the review.
 */
class AmbiguousRepairTest {
  private static final String LATEST = "prefer latest day for email, phone, street, zip";
  private static final String TRUST = "trust feed = 'HQ' weight 3";
  private static final String OLD_DAY = "2026-03-01";

  private CustomerTable customers = new CustomerTable(0);

  @ParameterizedTest
  @CsvSource({"last, Harcor, Dalwinley", "phone, 617-555-0142, 617-555-0742"})
  void plausibleErrorOfATrustedRowLoses(String column, String original, String error) {
    createTable(TRUST);
    Map<String, String> record =
        with(drawCustomer(), "email", "ann.harcor7@example.com", column, original);
    int row = customers.addRows(2, record).getFirst();
    customers.addRows(1, with(record, "feed", "HQ", column, error));

    runPassForReview();

    expectFailure(
        error, () -> assertThat(customers.table.getCell(row, column)).isEqualTo(original));
  }

  @Test
  void olderRowWithAWrongPhoneKeepsItsStreet() {
    createTable(LATEST);
    Map<String, String> owner = with(drawCustomer(), "street", "9 Cove St", "day", NEWEST_DAY);
    customers.addRows(3, owner);
    Map<String, String> stranger = with(drawCustomer(), "phone", getCell(owner, "phone"));
    int row = customers.addRows(1, stranger).getFirst();

    runPassForReview();

    expectFailure(
        "9 Cove St",
        () ->
            assertThat(customers.table.getCell(row, "street"))
                .isEqualTo(getCell(stranger, "street")));
  }

  @Test
  void trustedNewCustomerWithAWrongPhoneMovesNoHousehold() {
    createTable(TRUST);
    Map<String, String> owner = drawCustomer();
    int row = customers.addRows(1, owner).getFirst();
    customers.table.runPass();
    String phone = getCell(owner, "phone");
    customers.addRows(1, with(drawCustomer(), "phone", phone, "street", "9 Cove St", "feed", "HQ"));

    runPassForReview();

    expectFailure(
        "9 Cove St",
        () ->
            assertThat(customers.table.getCell(row, "street")).isEqualTo(getCell(owner, "street")));
  }

  @Test
  void newMemberWithAnotherSurnameMayReportAMove() {
    createTable(LATEST);
    Map<String, String> member = with(drawCustomer(), "phone", "617-555-0142");
    customers.addRows(3, member);
    customers.table.runPass();
    Map<String, String> newcomer = with(drawCustomer(), "phone", "617-555-0142", "day", NEWEST_DAY);
    int row = customers.addRows(1, newcomer).getFirst();

    runPassForReview();

    expectFailure(
        "617-555-0142",
        () -> assertThat(customers.table.getCell(row, "phone")).isEqualTo("617-555-0142"));
  }

  @Test
  void newWordThatResemblesAFrequentOneWins() {
    createTable(LATEST);
    Map<String, String> record = with(drawCustomer(), "email", "ann.lee7@example.com");
    int row = customers.addRows(2, record).getFirst();
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, row, "email", "ann.lee7@example.co", "day", NEWEST_DAY);

    runPassForReview();

    expectFailure(
        "example.com",
        () -> assertThat(customers.table.getCell(row, "email")).isEqualTo("ann.lee7@example.co"));
  }

  @Test
  void editedWrongPhoneBesideANewEmailMovesNoCustomer() {
    createTable("");
    Map<String, String> owner = with(drawCustomer(), "street", "9 Cove St");
    Map<String, String> record = drawCustomer();
    customers.addRows(2, owner);
    int row = customers.addRows(3, record).getFirst();
    customers.table.runPass();
    String email = getCell(drawCustomer(), "email");
    customers.writeCells(CellOrigin.EDIT, row, "phone", getCell(owner, "phone"), "email", email);

    customers.table.runPass();

    expectFailure(
        "9 Cove St",
        () ->
            assertThat(customers.table.getCell(row, "street"))
                .isEqualTo(getCell(record, "street")));
  }

  private void createTable(String directive) {
    customers =
        new CustomerTable(
            0,
            "customer -> first, last, birth, email, phone",
            "phone -> street, zip",
            "zip -> city",
            directive);
    customers.addHouseholds(300, 0);
  }

  private Map<String, String> drawCustomer() {
    return with(customers.drawCustomer(), "day", OLD_DAY, "feed", "north");
  }

  private void runPassForReview() {
    assertThat(customers.table.runPass())
        .isNotEmpty()
        .allMatch(decision -> decision.confidence() < 0.7);
  }
}
