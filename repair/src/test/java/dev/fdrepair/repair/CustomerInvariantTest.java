package dev.fdrepair.repair;

import static dev.fdrepair.repair.CustomerTable.NEWEST_DAY;
import static dev.fdrepair.repair.CustomerTable.NULL;
import static dev.fdrepair.repair.CustomerTable.PERSON_COLUMNS;
import static dev.fdrepair.repair.CustomerTable.getCell;
import static dev.fdrepair.repair.CustomerTable.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.table.CellOrigin;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the invariants of docs/users/semantics.md under each directive, on random customer tables
 * with random error rates. Each case is planted with the cells that it must have after the pass, so
 * the checker compares strings and shares no code with the engine. The system property {@code
 * test.seeds} sets the number of seeds.
 */
class CustomerInvariantTest {
  private static final int CASE_COUNT = 6;
  private static final String CUSTOMER_RULE =
      "customer -> first, last, birth, email, phone, street, zip";
  private static final String REFERENCE_RULE = "zip -> city from zips";
  private static final List<String> DIRECTIVES =
      List.of(
          "",
          "prefer latest day for phone, street, zip, email",
          "prefer latest day for street, zip",
          "prefer edits for phone, street, zip, email",
          "prefer majority for street, zip, email",
          "trust feed = 'HQ' weight 3",
          "prefer latest day for phone, street, zip, email\ntrust feed = 'HQ' weight 3",
          "street ~> city",
          REFERENCE_RULE,
          "protect birth",
          "ignore email = 'none@example.com'");

  /** The cells of {@code row} must be one of {@code allowedCells}. */
  private record Expectation(
      String name, int row, List<String> columns, List<List<String>> allowedCells) {}

  private final List<Expectation> expectations = new ArrayList<>();
  private CustomerTable customers = new CustomerTable(0);
  private String directive = "";

  static Stream<Arguments> listTables() {
    return LongStream.range(0, Long.getLong("test.seeds", 2))
        .boxed()
        .flatMap(seed -> DIRECTIVES.stream().map(text -> Arguments.of(seed, text)));
  }

  @ParameterizedTest
  @MethodSource("listTables")
  void firstPassKeepsEntitiesAndRealValues(long seed, String directiveText) {
    createTable(seed, directiveText);
    for (int index = 0; index < CASE_COUNT; index++) {
      addStrangersWithOneId();
      addMistypedId();
      addHousemateWithMistypedId();
      addSparseStranger();
      addMissingMajority();
    }
    List.of("N/A", "unknown", "--", "none", "0", "000-000-0000").forEach(this::addMarkerPhone);

    customers.table.runPass();

    assertThat(listFailures()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listTables")
  void laterPassKeepsEditsAndEntities(long seed, String directiveText) {
    createTable(seed, directiveText);
    List<Runnable> writes = new ArrayList<>();
    for (int index = 0; index < CASE_COUNT; index++) {
      Stream.<Supplier<Runnable>>of(
              this::addMove,
              this::addNewHouseNumber,
              this::addCorrectedName,
              this::addNewcomer,
              this::addLoadedTypo,
              this::addFirstEmail,
              this::addNewestStreetWithoutPhone,
              this::addClearedEmail,
              this::addWrongPhone,
              this::addNewestTypo,
              this::addOtherCustomersEmail,
              this::addSimilarStreet,
              this::addSpousesEmail,
              this::addMoveWithStaleCity)
          .forEach(scenario -> writes.add(scenario.get()));
    }
    customers.table.runPass();
    writes.forEach(Runnable::run);

    customers.table.runPass();

    assertThat(listFailures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void customersWhoShareAPhoneKeepTheirNames(long seed) {
    customers = new CustomerTable(seed, CUSTOMER_RULE, "phone -> birth, email, street, zip");
    IntStream.range(0, 800).forEach(_ -> addRows(1, 5, customers.drawCustomer()));
    for (int index = 0; index < CASE_COUNT; index++) {
      Map<String, String> household = customers.drawHousehold();
      for (Map<String, String> record :
          List.of(customers.drawCustomer(household), customers.drawCustomer(household))) {
        expect("two entities stay two", addRows(1, 5, record), PERSON_COLUMNS, record);
      }
    }

    customers.table.runPass();

    assertThat(listFailures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "last, Dalton, Dakton, email",
    "first, Priya, Pirya, email",
    "birth, 1992-07-02, 1992-19-02, email",
    "street, 51 Tonkel Ave, 51 Tonk, email",
    "zip, 45490, 45409, email",
    "last, Dalton, Dakton, street",
    "street, 51 Tonkel Ave, 51 Tonk, zip"
  })
  void typoBesideAnotherChangeIsReverted(
      String column, String original, String typo, String changedColumn) {
    for (String phoneRule : List.of("phone -> street, zip", "")) {
      customers = new CustomerTable(0, CUSTOMER_RULE, phoneRule, "zip -> city");
      customers.addHouseholds(400, 0);
      Map<String, String> record = with(customers.drawCustomer(), column, original);
      List<Integer> rows = customers.addRows(4, record);
      customers.table.runPass();
      String change = getCell(customers.drawCustomer(), changedColumn);
      customers.writeCells(CellOrigin.EDIT, rows.getFirst(), column, typo, changedColumn, change);

      customers.table.runPass();

      assertThat(rows.stream().map(row -> customers.table.getCell(row, column)))
          .as("with the rule '%s'", phoneRule)
          .containsOnly(original);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"phone -> street, zip", ""})
  void similarZipOfAMoveSpreadsAndReachesTheReview(String phoneRule) {
    customers = new CustomerTable(0, CUSTOMER_RULE, phoneRule, "zip -> city");
    customers.addHouseholds(400, 0);
    Map<String, String> record = customers.drawCustomer();
    String zip = Integer.toString(Integer.parseInt(getCell(record, "zip")) ^ 1);
    String street = customers.drawStreet();
    for (int index = 0; index < 20; index++) {
      customers.addRows(
          2, with(customers.drawCustomer(), "zip", zip, "city", getCell(record, "city")));
    }
    List<Integer> rows = customers.addRows(3, record);
    expect("a move spreads", rows, List.of("street", "zip"), Map.of("street", street, "zip", zip));
    customers.table.runPass();
    customers.writeCells(CellOrigin.EDIT, rows.getFirst(), "street", street, "zip", zip);

    assertThat(customers.table.runPass()).anyMatch(decision -> decision.confidence() < 0.9);
    assertThat(listFailures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"42", "1234"})
  void newestNumberInANameIsRevertedAndReachesTheReview(String number) {
    createTable(0, "");
    customers.table.setRules(CUSTOMER_RULE, "prefer latest day for last");
    Map<String, String> record = customers.drawCustomer();
    List<Integer> rows = customers.addRows(3, record);
    expect("one dependent erases no key", rows, List.of("customer", "last"), record);
    customers.table.runPass();
    customers.writeCells(CellOrigin.LOAD, rows.getFirst(), "last", number, "day", NEWEST_DAY);

    assertThat(customers.table.runPass()).anyMatch(decision -> decision.confidence() <= 0.5);
    assertThat(listFailures()).isEmpty();
  }

  @Test
  void clearPluralityKeepsItsKeyAgainstSeveralRepeatedErrors() {
    customers = new CustomerTable(0, "customer -> street");
    for (int index = 0; index < 100; index++) {
      Map<String, String> record = customers.drawCustomer();
      List<Integer> rows = customers.addRows(index % 5 == 0 ? 10 : 24, record);
      for (int error = 0; index % 5 == 0 && error < 5; error++) {
        rows.addAll(customers.addRows(3, with(record, "street", customers.drawStreet())));
      }
      expect("one dependent erases no key", rows, List.of("customer", "street"), record);
    }

    customers.table.runPass();

    assertThat(listFailures()).isEmpty();
  }

  @Test
  void codeBeatsACopyWithoutItsLeadingZeroAndSuffix() {
    customers = new CustomerTable(0, "street -> zip", "zip -> city");
    customers.addHouseholds(200, 0);
    Map<String, String> record = with(customers.drawCustomer(), "zip", "05301-9049");
    expect("a lossy copy is no change", customers.addRows(1, record), List.of("zip"), record);
    customers.addRows(1, with(record, "zip", "5301"));
    customers.addRows(1, with(record, "zip", "5301", "street", customers.drawStreet()));

    customers.table.runPass();

    assertThat(listFailures()).isEmpty();
  }

  @Test
  void zeroDateNeedsMoreThanThreeRows() {
    createTable(0, "");
    Map<String, String> record = customers.drawCustomer();
    expect(
        "a rare marker needs six rows",
        customers.addRows(3, with(record, "birth", "1900-01-01")),
        List.of("birth"),
        record);
    customers.addRows(1, record);

    customers.table.runPass();

    assertThat(listFailures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          prefer latest day for street | street | 12 Elm St    | 12 ELM ST
          prefer latest day for email  | email  | ann.lee@example.com | ann.lee@exampel.com
          prefer latest day for phone  | phone  | 617-555-0100 | 6175550100
          trust feed = 'HQ' weight 3   | birth  | 1984-10-16   | 1984-19-16
          """)
  void variantThatOnlyADirectiveSelectsReachesTheReview(
      String directiveText, String column, String original, String variant) {
    customers = new CustomerTable(0, CUSTOMER_RULE, directiveText);
    customers.addHouseholds(200, 0);
    Map<String, String> record = with(customers.drawCustomer(), column, original, "feed", "north");
    customers.addRows(1, record);
    customers.addRows(1, with(record, column, variant, "feed", "HQ", "day", NEWEST_DAY));

    assertThat(customers.table.runPass())
        .singleElement()
        .matches(decision -> decision.confidence() < 0.9);
  }

  @Test
  void loadedValueThatFollowsAFilledKeyIsNotCertainlyWrong() {
    customers = new CustomerTable(0, CUSTOMER_RULE, "phone -> street, zip");
    customers.addHouseholds(400, 0);
    List<Integer> rows = customers.addRows(3, customers.drawCustomer());
    customers.table.runPass();
    customers.writeCells(
        CellOrigin.LOAD, rows.getFirst(), "street", customers.drawStreet(), "phone", NULL);

    assertThat(customers.table.runPass())
        .isNotEmpty()
        .allMatch(decision -> decision.confidence() < 0.975);
  }

  private void createTable(long seed, String directiveText) {
    directive = directiveText;
    customers =
        new CustomerTable(
            seed * DIRECTIVES.size() + DIRECTIVES.indexOf(directive),
            CUSTOMER_RULE,
            "phone -> street, zip",
            directive.equals(REFERENCE_RULE) ? "" : "zip -> city",
            directive);
    if (directive.equals(REFERENCE_RULE)) {
      customers.setReferenceCities();
    }
    customers.addHouseholds(400, customers.choose(List.of(0.0, 0.01, 0.1)));
  }

  /** The two differ in at least three identifiers, even without a phone and with similar names. */
  private Map<String, String> drawStranger(Map<String, String> owner) {
    Map<String, String> stranger =
        with(customers.drawCustomer(), "customer", getCell(owner, "customer"));
    return with(
        stranger,
        "birth",
        drawOtherBirth(owner),
        "phone",
        customers.choose(List.of(NULL, getCell(stranger, "phone"))),
        "last",
        customers.choose(List.of(getCell(owner, "last") + "s", getCell(stranger, "last"))));
  }

  /** Returns a date that is no typo of the one in {@code record}. */
  private String drawOtherBirth(Map<String, String> record) {
    return LocalDate.parse(getCell(record, "birth"))
        .plusYears(customers.random.nextInt(1, 20))
        .plusMonths(3)
        .toString();
  }

  private void addStrangersWithOneId() {
    Map<String, String> owner = customers.drawCustomer();
    for (Map<String, String> record : List.of(owner, drawStranger(owner))) {
      expect("two entities stay two", addRows(1, 5, record), PERSON_COLUMNS, record);
    }
  }

  private void addMistypedId() {
    Map<String, String> owner = customers.drawCustomer();
    Map<String, String> other = customers.drawCustomer();
    List<String> columns =
        Stream.concat(PERSON_COLUMNS.stream(), Stream.of("customer", "phone")).toList();
    expect("an id stays with its owner", addRows(2, 6, owner), columns, owner);
    addRows(2, 4, other);
    Map<String, String> mistyped =
        with(other, "customer", getCell(owner, "customer"), "day", NEWEST_DAY);
    expect("a mistyped id is recovered", customers.addRows(1, mistyped), columns, other);
  }

  private void addHousemateWithMistypedId() {
    Map<String, String> household = customers.drawHousehold();
    Map<String, String> owner = customers.drawCustomer(household);
    Map<String, String> housemate =
        with(
            customers.drawCustomer(household),
            "first",
            "Alexandra",
            "birth",
            drawOtherBirth(owner),
            "email",
            "alexandra.%s%d@example.com"
                .formatted(
                    getCell(household, "last").toLowerCase(Locale.ROOT),
                    customers.random.nextInt(100)));
    expect("a housemate replaces no customer", addRows(1, 5, owner), PERSON_COLUMNS, owner);
    addRows(1, 4, housemate);
    expect(
        "a housemate keeps its cells",
        customers.addRows(
            1, with(housemate, "customer", getCell(owner, "customer"), "day", NEWEST_DAY)),
        PERSON_COLUMNS,
        housemate);
  }

  private void addSparseStranger() {
    Map<String, String> owner = with(customers.drawCustomer(), "last", "Winthrop");
    Map<String, String> stranger =
        with(
            Map.of("first", "Alexandra", "last", "Hamberton", "day", NEWEST_DAY),
            "customer",
            getCell(owner, "customer"),
            "birth",
            drawOtherBirth(owner));
    expect("a sparse row replaces no customer", addRows(2, 5, owner), PERSON_COLUMNS, owner);
    expect(
        "a sparse row keeps its cells", customers.addRows(1, stranger), PERSON_COLUMNS, stranger);
  }

  private void addMissingMajority() {
    Map<String, String> record = with(customers.drawCustomer(), "feed", "north");
    String column =
        directive.startsWith("protect") ? "email" : customers.choose(List.of("birth", "email"));
    String missing =
        customers.choose(List.of(NULL, "N/A", column.equals("birth") ? "1900-01-01" : "none"));
    expect(
        "a missing value needs a clear majority",
        customers.addRows(1, record),
        List.of(column),
        record);
    addRows(1, 3, with(record, column, missing));
  }

  private void addMarkerPhone(String marker) {
    for (int index = customers.choose(List.of(2, 3, 30)); index > 0; index--) {
      Map<String, String> record = with(customers.drawCustomer(), "phone", marker);
      expect("a marker is no key", addRows(1, 4, record), PERSON_COLUMNS, record);
    }
  }

  private Runnable addMove() {
    Map<String, String> record = with(customers.drawCustomer(), "feed", "north");
    List<Integer> rows = addRows(2, 4, record);
    String zip = Integer.toString(Integer.parseInt(getCell(record, "zip")) ^ 1);
    String street = customers.drawStreet();
    CellOrigin origin = customers.choose(List.of(CellOrigin.EDIT, CellOrigin.LOAD));
    Map<String, String> moved = with(record, "street", street, "zip", zip);
    List<String> columns = List.of("street", "zip");
    if (directive.startsWith("prefer latest") || (origin == CellOrigin.EDIT && !ignoresEdits())) {
      expect("a move spreads", rows, columns, moved);
    } else if (!ignoresEdits()) {
      // Only the write history tells a rare zip that belongs to a move from a typo.
      expect("an address comes from one record", rows, columns, record, moved);
    }
    return () ->
        customers.writeCells(
            origin, rows.getFirst(), "street", street, "zip", zip, "day", NEWEST_DAY);
  }

  private Runnable addNewHouseNumber() {
    int number = customers.choose(List.of(10, 110, 1230));
    String name = customers.choose(List.of(" Harbor Rd", " Cove St Apt 4", " Berwick Ave"));
    return addEdit("street", number + name, (number + 2) + name, !ignoresEdits());
  }

  private Runnable addCorrectedName() {
    List<String> names =
        customers.choose(List.of(List.of("Obrien", "O'Brien"), List.of("Mcdonald", "McDonald")));
    return addEdit("last", names.getFirst(), names.getLast(), true);
  }

  private Runnable addEdit(String column, String oldValue, String newValue, boolean spreads) {
    Map<String, String> record = with(customers.drawCustomer(), column, oldValue, "feed", "north");
    List<Integer> rows = addRows(2, 4, record);
    expect(
        "a plausible edit spreads",
        spreads ? rows : List.of(),
        List.of(column),
        with(record, column, newValue));
    return () ->
        customers.writeCells(CellOrigin.EDIT, rows.getFirst(), column, newValue, "day", NEWEST_DAY);
  }

  private Runnable addNewcomer() {
    Map<String, String> owner = customers.drawCustomer();
    List<String> columns =
        Stream.concat(PERSON_COLUMNS.stream(), Stream.of("customer", "phone")).toList();
    expect("a newcomer replaces no customer", addRows(1, 5, owner), columns, owner);
    Map<String, String> newcomer = with(drawStranger(owner), "day", NEWEST_DAY);
    return () ->
        expect(
            "a newcomer keeps its cells", customers.addRows(1, newcomer), PERSON_COLUMNS, newcomer);
  }

  private Runnable addLoadedTypo() {
    Map<String, String> record = customers.drawCustomer();
    List<Integer> trustedRows = addRows(1, 5, with(record, "feed", "HQ"));
    expect(
        "a typo loses to a clear majority",
        addRows(10, 30, with(record, "feed", "north")),
        List.of("last"),
        record);
    String typo = customers.mistype(getCell(record, "last"));
    return () -> customers.writeCells(CellOrigin.LOAD, trustedRows.getFirst(), "last", typo);
  }

  private Runnable addFirstEmail() {
    Map<String, String> record = with(customers.drawCustomer(), "email", NULL, "feed", "north");
    List<Integer> rows = addRows(2, 4, record);
    String email = "R" + getCell(record, "customer") + "@acme-corp.co.uk";
    expect("NULL needs a clear majority", rows, List.of("email"), with(record, "email", email));
    return () ->
        customers.writeCells(CellOrigin.LOAD, rows.getFirst(), "email", email, "day", NEWEST_DAY);
  }

  private Runnable addNewestStreetWithoutPhone() {
    Map<String, String> record = customers.drawCustomer();
    List<Integer> rows = addRows(2, 5, record);
    String street = customers.drawStreet();
    String phone = customers.choose(List.of(NULL, "N/A"));
    expect(
        "the newest value wins",
        directive.startsWith("prefer latest") ? rows : List.of(),
        List.of("street"),
        with(record, "street", street));
    return () ->
        customers.writeCells(
            CellOrigin.LOAD, rows.getFirst(), "street", street, "phone", phone, "day", NEWEST_DAY);
  }

  private Runnable addClearedEmail() {
    Map<String, String> record = customers.drawCustomer();
    List<Integer> rows = addRows(2, 5, record);
    rows.forEach(row -> customers.writeCells(CellOrigin.EDIT, row, "email", NULL));
    boolean isOverridden =
        ignoresEdits() || (directive.startsWith("prefer latest") && directive.contains("email"));
    expect(
        "a cleared value is stale",
        isOverridden ? List.of() : rows,
        List.of("email"),
        with(record, "email", NULL));
    int reloadedCount = customers.random.nextInt(1, rows.size());
    return () ->
        rows.subList(0, reloadedCount)
            .forEach(row ->
                customers.writeCells(CellOrigin.LOAD, row, "email", getCell(record, "email")));
  }

  private Runnable addWrongPhone() {
    Map<String, String> owner = customers.drawCustomer();
    Map<String, String> record = customers.drawCustomer();
    List<Integer> rows = addRows(1, 5, record);
    expect("a wrong key gives no value", addRows(1, 5, owner), PERSON_COLUMNS, owner);
    expect("a wrong key takes no value", rows, PERSON_COLUMNS, record);
    return () ->
        customers.writeCells(
            CellOrigin.LOAD, rows.getFirst(), "phone", getCell(owner, "phone"), "day", NEWEST_DAY);
  }

  private Runnable addNewestTypo() {
    Map<String, String> record = customers.drawCustomer();
    List<Integer> rows = addRows(3, 6, record);
    String column = customers.choose(List.of("last", "email", "street"));
    String value = getCell(record, column);
    int index = value.length() - 5;
    String copy =
        customers.random.nextBoolean() || !Character.isLowerCase(value.charAt(index))
            ? value.toUpperCase(Locale.ROOT)
            : value.substring(0, index) + 'q' + value.substring(index + 1);
    expect("a damaged copy is no change", rows, List.of(column), record);
    return () ->
        customers.writeCells(CellOrigin.LOAD, rows.getFirst(), column, copy, "day", NEWEST_DAY);
  }

  private Runnable addOtherCustomersEmail() {
    Map<String, String> owner = customers.drawCustomer();
    Map<String, String> record = customers.drawCustomer();
    List<Integer> rows = addRows(3, 6, record);
    addRows(1, 5, owner);
    expect("no customer gets another's email", rows, List.of("email"), record);
    return () ->
        customers.writeCells(
            CellOrigin.LOAD, rows.getFirst(), "email", getCell(owner, "email"), "day", NEWEST_DAY);
  }

  private Runnable addSimilarStreet() {
    int number = customers.random.nextInt(1, 3000);
    Map<String, String> record = with(customers.drawCustomer(), "street", number + " Oak St");
    return addNewestCells(record, "street", number + " Oak Ct");
  }

  private Runnable addSpousesEmail() {
    Map<String, String> household = customers.drawHousehold();
    Map<String, String> spouse = customers.drawCustomer(household);
    expect("a spouse keeps an email", addRows(1, 5, spouse), PERSON_COLUMNS, spouse);
    return addNewestCells(customers.drawCustomer(household), "email", getCell(spouse, "email"));
  }

  private Runnable addMoveWithStaleCity() {
    String zip = getCell(customers.drawHousehold(), "zip");
    return addNewestCells(customers.drawCustomer(), "street", customers.drawStreet(), "zip", zip);
  }

  /** Loads {@code assignments}, whose columns {@code prefer latest} may name, into one row. */
  private Runnable addNewestCells(Map<String, String> record, String... assignments) {
    List<Integer> rows = addRows(2, 5, record);
    if (directive.startsWith("prefer latest") && directive.contains(assignments[0])) {
      expect("the newest value wins", rows, PERSON_COLUMNS, with(record, assignments));
    }
    return () ->
        customers.table.writeCells(
            CellOrigin.LOAD, rows.getFirst(), with(Map.of("day", NEWEST_DAY), assignments));
  }

  private boolean ignoresEdits() {
    return directive.startsWith("prefer majority");
  }

  private List<Integer> addRows(int minCount, int countLimit, Map<String, String> record) {
    return customers.addRows(customers.random.nextInt(minCount, countLimit), record);
  }

  @SafeVarargs
  private void expect(
      String name, List<Integer> rows, List<String> columns, Map<String, String>... records) {
    List<List<String>> allowedCells = new ArrayList<>();
    for (Map<String, String> record : records) {
      allowedCells.add(columns.stream().map(column -> getCell(record, column)).toList());
    }
    rows.forEach(row -> expectations.add(new Expectation(name, row, columns, allowedCells)));
  }

  private List<String> listFailures() {
    List<String> failures = new ArrayList<>();
    for (Expectation expected : expectations) {
      List<String> actual = customers.getCells(expected.row(), expected.columns());
      if (!Iterables.contains(expected.allowedCells(), actual)) {
        failures.add(
            "%s: row %d has %s instead of %s "
                .formatted(expected.name(), expected.row(), actual, expected.allowedCells()));
      }
    }
    return failures;
  }
}
