package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.testkit.history.ListRowSource;
import java.time.LocalDate;
import java.time.Period;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the comparison of a load's keys with the stored ones, which `load` and COPY share. */
class KeySpellingTest {
  private static final List<String> COLUMNS = List.of("id", "note");

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @ParameterizedTest
  @CsvSource({
    "100.1 101.10, 101.1, 101.10",
    "100.1 101.10, 100.10 101.10, 100.1",
    "1.9 1.10 2.10, 2.1, 2.10",
    "1.9 1.10 2.2, 2.20, 2.2",
    "1.1 1.9 18.04, 1.10, 1.1",
    "7 007 8, 8.0, 8",
    "1 1.0 2 3, 1.0 2.0 3.0, (2 in all)",
    "1001 7, '1,001', 1001",
    "01/10/2024, 1/10/2024, 01/10/2024",
    "2024-01-10, 11/01/2024, dates like",
    "2024-01-10, 45302, dates like",
    "10-Jan-24, 2024-01-11, dates like",
    "2024-01-10, 10/01/2024, another row",
    "2024-01-10, 45301, another row",
    "10-Jan-24, 2024-01-10, another row",
    "2024-01-10, 2024-01-11 1/10/2024, another row",
    "2024-01-10, 2024-01-11 45301, another row",
    "2024-01-10, 2024-01-11 20240110, another row",
    "2024-01-31 1/30/2024, 1/31/2024, another row",
    "31.01.2026, 1/31/2026, another row",
    "02.01.2026, 1/2/2026, another row",
    "02.01.2026, 2.1.2026, another row",
    "31/01/2026, 01/31/2026, another row",
    "1/31/2026, 1/31/26, another row",
    "2026/01/31, 31-Jan-26, another row",
    "31-JAN-26, 31-Jan-26, another row",
    "Jan-31-2026, 20260131, another row",
    "22.02.26, 22.2.26, another row",
    "01/31/2026 12/31/26, 1/31/26, another row",
    "01/02/2026 12/31/26, 1/2/26, another row",
    "31.01.2026 31-Dec-26, 31-Jan-26, another row",
    "31.01.2026 20261231, 20260131, another row",
    "31/01/2026 12/31/2026, 01/31/2026, another row",
    "2026-01-02 1/31/2026, 1/2/2026, another row",
    "1/31/2026 12/31/9999 unknown 0, 1/31/26, can be one date",
    "46053 46024, 20260131 46054, can be one date",
    "20260131 99999999 0, 46053, can be one date",
    "1-13-20, 13-1-20, can be one date",
    "31/01/26, 31/01/2026 00/00/0000 31/12/9999 31/13/2026, can be one date",
    "11/13/01 13/13/01 13/14/01, 11/13/2001 13/13/01 13/14/01, can be one date",
    "01/13/01 13/13/01 13/14/01, 1/13/01 13/13/01 13/14/01, another row",
    "1 2, 3.0 4.0, integers like"
  })
  void refusesAnotherSpelling(String storedKeys, String feedKeys, String expectedMessage) {
    var _ = loadKeys(storedKeys.split(" ", -1));

    assertThatThrownBy(() -> loadKeys(feedKeys.split(" ", -1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining(expectedMessage);
    assertThat(readKeys()).containsExactlyInAnyOrder(storedKeys.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({
    "7 007 8, 7 007 8, 0",
    "7 007 8, 007 9 010, 0",
    "7 8, 7 007, 0",
    "2024-01-10, 2024-01-11 99999, 0",
    "2024-01-10, unknown, 0",
    "1970-01-01T00:00:01Z, 1, 0",
    "1/2/2026, 2/1/2026 1/13/2026 1/2/1926, 0",
    "01.02.2026 unknown 7, 02.01.2026, 0",
    "2026-01-02 1/31/2026, 2026-02-01, 0",
    "1/2/2026 2025-12-31, 2/1/2026, 0",
    "46053 46024, 20260131 20260132 46054, 0",
    "46053 46024 1.0 2, 20260131 46054, 1",
    "1.13.20 1.2.3 1.2.4, 13.1.20, 1",
    "26/01/25 31/12/25, 25/01/26, 0",
    "05/02/30, 30/02/05 30/01/40, 1",
    "2026-01-01 2026-01-02, 2026-01 Feb-26, 0",
    "2026-01 2026-02, 2026-01-01 2026-01-02, 0",
    "2026-01 2026-02 2026-01-31, 2026-02-01, 0",
    "2026-01, 2026-01-01T00:00 2026-01-01T01:00, 0",
    "2026-01 2026-20 2026-40, 2026-01-01, 0",
    "202601 202620 202640, 2026-01 20260101, 0",
    "46023 46024, 202601, 0",
    "1.2026 1.5 2.75, 2026.01 202601, 0",
    "1.2.10. 1.13.10., 13.1.10., 0",
    "MAR-10 2010-03, 10-MAR 10-NYC, 0",
    "PRO01 PRO02 PRO08, DES01 DES02 DES08, 1",
    "PRO11 PRO12, DES-11 DES-12, 1",
    "SEP01 SEP02, SET01 SET02, 1",
    "SEP-10 ABC-10 XYZ-10, SET-10, 1",
    "2026-01-02 1/31/2026, 2/1/2026, 1",
    "1.10 2.10 3.2, 1.1 2.1 3.10, 1",
    "1 01 3 04 5, 2 02 03 4 05, 1",
    "1.1 1.9 18.04 18.10, 1.10 2.3, 1",
    "7 007 8, 008, 1",
    "1.1 1.10 2.1 3.1, 2.10 3.10, 1",
    "1.1 1.10 2.10, 2.1, 1",
    "1.9 1.10 2.2 2.19, 2.20, 1"
  })
  void acceptsKeysThatAreDistinctTexts(
      String storedKeys, String feedKeys, int expectedNoticeCount) {
    var _ = loadKeys(storedKeys.split(" ", -1));

    assertThat(loadKeys(feedKeys.split(" ", -1)).notices()).hasSize(expectedNoticeCount);
    assertThat(readKeys()).containsOnly((storedKeys + " " + feedKeys).split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"2026-01-31 14:30:00, 1/31/2026 2:30 PM", "1/2/2026 09:30:00, 1/2/2026 9:30"})
  void refusesAnotherFormatOfATime(String storedKey, String feedKey) {
    var _ = loadKeys(storedKey);

    assertThatThrownBy(() -> loadKeys(feedKey)).hasMessageContaining("another row");
  }

  @ParameterizedTest
  @CsvSource({"01-%02d-6200, 13-01-6200", "8/13/%d, 13/8/11", "%d461, 10-10-10"})
  void acceptsACodeThatCanBeReadAsAStoredDate(String storedFormat, String feedKey) {
    var _ =
        loadKeys(
            IntStream.rangeClosed(1, 40).mapToObj(storedFormat::formatted).toArray(String[]::new));

    assertThat(loadKeys(feedKey).notices()).singleElement().asString().contains("one date");
    assertThat(readKeys()).hasSize(41).contains(feedKey);
  }

  @Test
  void rowsOfAnotherFormJustifyNoDateConflict() {
    var _ =
        loadCompositeKeys(
            IntStream.rangeClosed(13, 30)
                .boxed()
                .flatMap(day -> Stream.of("1/" + day + "/2026,a", "code" + day / 2 + "," + day))
                .toArray(String[]::new));
    var _ = loadCompositeKeys("1/31/2026,a");
    List<String> feedKeys =
        IntStream.rangeClosed(13, 31).mapToObj(day -> "1/" + day + "/26,a").toList();

    assertThatThrownBy(() -> loadCompositeKeys(feedKeys.toArray(String[]::new)))
        .hasMessageContaining("(19 in all)");
    assertThatThrownBy(() -> loadCompositeKeys(feedKeys.getFirst()))
        .hasMessageContaining("(1 in all)");
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01-31, 26/01/31",
    "2026-01-31, 01.31.2026",
    "2026-01-31, 31-Ene-26",
    "2026-01-31, 31JAN2026",
    "2026-01-31, 01-31-26",
    "2026-03-31, 31. März 2026",
    "31-janv.-26, 'January 31, 2026'",
    "2026-01-31 22:00:00.25, 31JAN2026:22:00:00.250",
    "2026-01-31 22:00:00, 2026-01-31 10:00 p.m.",
    "2026-01, Jan-26",
    "01/2026, JAN2026",
    "20260131, 46053",
    "1/31/2026 10:00:00.000, 1/31/2026 10:00",
    "1/31/2026 10:00 am, 1/31/2026 10:00"
  })
  void refusesARareDateFormatInSomeRows(String storedKey, String feedKey) {
    var _ = loadKeys(storedKey);

    assertThatThrownBy(() -> loadKeys("2026-02-01", feedKey)).hasMessageContaining("another row");
    assertThatThrownBy(() -> loadKeys(feedKey)).hasMessageContaining("another row");
  }

  @Test
  void acceptsNewCodesIfAllStoredCodesAreValidDates() {
    var _ = loadKeys(createBinCodes(1, 12));

    assertThat(loadKeys(createBinCodes(13, 13)).notices()).hasSize(1);
    assertThat(loadKeys("14/11/01").notices()).hasSize(1);
    assertThat(readKeys()).hasSize(13 * 20 + 1);
  }

  @ParameterizedTest
  @CsvSource({"dd/MM/yy, yy/MM/dd, P1D", "yy.MM.dd, dd.MM.yy, P1D", "dd/MM/yyyy, MM/dd/yyyy, P1M"})
  void refusesSwappedFieldsThatAlsoFitTheStoredOrder(
      String storedFormat, String feedFormat, Period step) {
    var _ = loadKeys(formatDates(storedFormat, "2025-01-01", "2027-01-01", step));

    assertThatThrownBy(() -> loadKeys(formatDates(feedFormat, "2026-01-01", "2027-02-01", step)))
        .hasMessageContaining("can be one date");
  }

  @ParameterizedTest
  @CsvSource({"yy/MM/dd, MM/dd/yy", "M/d/yy, yy/MM/dd"})
  void refusesAChangeBetweenYearFirstAndMonthFirst(String storedFormat, String feedFormat) {
    var _ = loadKeys(formatDates(storedFormat, "2026-01-01", "2026-03-22", Period.ofDays(1)));
    String[] feedKeys = formatDates(feedFormat, "2026-03-13", "2026-03-22", Period.ofDays(1));

    assertThatThrownBy(() -> loadKeys(feedKeys)).hasMessageContaining("(9 in all)");
  }

  @ParameterizedTest
  @CsvSource({
    "PRO-, DES-, 1, 119",
    "LED-, GEN-, 2001, 2049",
    "SEP-, SET-, 1, 39",
    "MAR-, MARS-, 1, 119",
    "MAR-, MARS-, 10, 40",
    "mar-, mars-, 1, 40"
  })
  void acceptsCodesWhosePrefixesNameOneMonth(
      String storedPrefix, String feedPrefix, int firstNumber, int lastNumber) {
    var _ = loadKeys(createNumberedKeys(storedPrefix, firstNumber, lastNumber));
    var _ = loadKeys(createNumberedKeys(feedPrefix, firstNumber, lastNumber));

    assertThat(readKeys()).hasSize(2 * (lastNumber - firstNumber + 1));
  }

  @ParameterizedTest
  @CsvSource({"P1Y, Dec-2020", "P1Y, DEC-20", "P1Y, December-20", "P3M, Dez-20", "P2Y, Dez-20"})
  void refusesARespelledMonthOfALongSeries(Period step, String feedKey) {
    var _ = loadKeys(formatDates("MMM-yy", "2010-12-01", "2026-01-01", step));

    assertThatThrownBy(() -> loadKeys(feedKey)).hasMessageContaining("another row");
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01|2026-02, 2026-01-01|2026-02-01",
    "2026-01|2026-02, 2026-02-01 00:00:00",
    "2026-01|2026-02, 202601|202602",
    "2026-01|2026-02, 46023|46054",
    "2026-01|2026-02, 2026M01",
    "Jan-26|Feb-26, 1/1/2026|2/1/2026",
    "Jan-26|Feb-26, 26-Jan|26-Feb",
    "2026-01-01|2026-02-01|9999-12-31, Jan-26|Feb-26",
    "2026-01-01, 2026-01|Feb-26",
    "01.2026|02.2026, 2026-01|2026-02",
    "10.2026|11.2026, 202610",
    "10.2026|11.2026, 2026.1",
    "202601|202602, 20260101",
    "202611|202612|202613, 2026-12",
    "2026-01-31, Sat 31 Jan 2026",
    "2026-01-31, 'Saturday, January 31st, 2026'",
    "2026-01-31, 'sábado, 31 de enero de 2026'",
    "Sa. 31.01.2026, Sat 1/31/26",
    "2026-01-28T10:00:00Z, 'Wed, 28 Jan 2026 10:00:00 GMT'",
    "2026-01-31T10:00:00Z, Sat Jan 31 10:00:00 UTC 2026",
    "2026-01-31, 2026. 01. 31.",
    "2026-01-31, 31 sausis 2026",
    "2026-01-31, 2026年1月31日",
    "2026年1月, 'January, 2026'",
    "31/01/2026|30/02/26|31/02/26, 31/01/26",
    "2026-01-31, 31.01.2026|30.02.2026|31.02.2026",
    "Jan 2026|Total 2025|Total 2026, JAN 2026",
    "2026-01|Total 2025|Total 2026, Jan 2026",
    "Dec-16|Dec-17|Dec-18|Dec-19|Dec-20|Dec-21|Dec-22|Dec-23|Dec-24|Dec-25, Dez-25",
    "DEC-24|DEC-25, DEZ-25",
    "JUN-01|JUN-02, JUNE-01"
  })
  void refusesRespelledDatesAndMonths(String storedText, String feedText) {
    String[] storedKeys = storedText.split("\\|", -1);
    var _ = loadKeys(storedKeys);

    assertThatThrownBy(() -> loadKeys(feedText.split("\\|", -1)))
        .hasMessageContaining("can be one date");
    assertThat(readKeys()).containsExactlyInAnyOrder(storedKeys);
  }

  @Test
  void acceptsDatedCodesWhosePrefixesNameWeekdays() {
    for (String format : List.of("'SO' yyyy-MM-dd", "'DOM' yyyy-MM-dd", "yyyy-MM-dd")) {
      var _ = loadKeys(formatDates(format, "2026-01-01", "2026-02-01", Period.ofDays(1)));
    }

    assertThat(readKeys()).hasSize(3 * 31);
  }

  /** Each feed has an unlisted format, or is also a valid feed of new dates or codes. */
  @ParameterizedTest
  @CsvSource({
    "14/03/26|15/03/26, 26/03/14|26/03/15",
    "02/01/2026|13/01/2026, 01/02/2026",
    "2026-01-31, 2026-W05-6",
    "11/13/01, 13/11/01|13/13/01|13/14/01",
    "SEP-01|SEP-02, SET-01|SET-02"
  })
  void respelledDatesInsertNoRows(String storedText, String feedText) {
    String[] storedKeys = storedText.split("\\|", -1);
    var _ = loadKeys(storedKeys);
    var _ = loadKeys(feedText.split("\\|", -1));
    List<String> keys = readKeys();

    expectFailure(
        "keys after the feed",
        () -> assertThat(keys).as("keys after the feed").hasSameSizeAs(storedKeys));
  }

  @Test
  void refusesAWeekOfDaysInTheFieldOfTheYear() {
    var _ = loadKeys(formatDates("dd/MM/yy", "2026-01-01", "2027-01-01", Period.ofDays(1)));
    String[] feedKeys = formatDates("yy/MM/dd", "2026-12-28", "2027-01-04", Period.ofDays(1));

    assertThatThrownBy(() -> loadKeys(feedKeys)).hasMessageContaining("(4 in all)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"dd/MM/yy", "yy/MM/dd", "M/d/yy", "dd.MM.yyyy", "dd-MMM-yy"})
  void acceptsLaterDatesInTheStoredFormat(String format) {
    List<String> limits =
        List.of("2010-01-01", "2026-01-25", "2026-01-26", "2026-03-01", "2026-03-03", "2028-01-01");
    for (int index = 1; index < limits.size(); index++) {
      String[] keys =
          formatDates(format, limits.get(index - 1), limits.get(index), Period.ofDays(1));

      assertThat(loadKeys(keys).notices()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%02d.01.1899", "Total 2026-%02d", "2026%02d"})
  void refusesATwoDigitYearBesideOldDatesOrSubtotals(String storedFormat) {
    var _ =
        loadKeys(
            Stream.concat(
                    Stream.of("31.01.2026"),
                    IntStream.rangeClosed(1, 8).mapToObj(storedFormat::formatted))
                .toArray(String[]::new));

    assertThatThrownBy(() -> loadKeys("31.01.26")).hasMessageContaining("another row");
  }

  @Test
  void onePairOfCellsInManyRowsDoesNotJustifyOtherPairs() {
    var _ = loadCompositeKeys("7,a", "007,a", "7,b", "007,b", "007,c", "008,a", "009,a");

    assertThatThrownBy(() -> loadCompositeKeys("8,a", "9,a")).hasMessageContaining("(2 in all)");
    assertThat(loadCompositeKeys("7,c").notices()).hasSize(1);
  }

  @Test
  void readsStoredSpellingsOnlyAfterAConflictAndInBoundedBatches() {
    var _ =
        loadKeys(
            IntStream.range(0, 60_000)
                .mapToObj(i -> "0".repeat(i % 10) + (1 + i / 10))
                .toArray(String[]::new));
    var readCount = new AtomicInteger();
    fixture
        .simulation
        .getNetwork()
        .setRequestListener(
            name -> readCount.addAndGet(name.equals("load.read_key_index") ? 1 : 0));

    assertThat(loadKeys("-1").notices()).isEmpty();
    int hashReadCount = readCount.getAndSet(0);
    assertThatThrownBy(() -> loadKeys("1.0")).hasMessageContaining("another row");

    assertThat(readCount.get() - 2 * hashReadCount).isGreaterThan(60_000 / 2_048);
  }

  @Test
  void pairInOneColumnDoesNotJustifyAnotherColumn() {
    var _ = loadCompositeKeys("7,1", "007,1", "8,87");

    assertThatThrownBy(() -> loadCompositeKeys("008,87.0")).hasMessageContaining("'8,87'");
  }

  @Test
  void comparesWithWrittenKeysButNotWithDeletedOnes() {
    var _ = loadKeys("1", "2");
    Table table = fixture.client.openTable(TABLE);
    table.write(Mutation.put(Key.of("03")).set("note", "x"));
    table.write(Mutation.delete(Key.of("2")));

    assertThatThrownBy(() -> loadKeys("3")).hasMessageContaining("'03'");
    assertThat(loadKeys("02").notices()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"load.check_keys, 0", "load.read_key_index, 1", "load.read_key_index, 2"})
  void findsOneKeyAmongManyAfterANodeIsKilled(String methodName, int nodeId) {
    var _ =
        loadKeys(
            IntStream.range(0, 300_000)
                .mapToObj(id -> id == 99_999 ? "99999.0" : Integer.toString(id))
                .toArray(String[]::new));
    fixture.runOnNextRequest(methodName, fixture.cluster.getProcess(nodeId)::kill);

    assertThatThrownBy(() -> loadKeys("1", "99999", "-1"))
        .hasMessageContainingAll("row 2", "'99999.0'");
    assertThat(fixture.cluster.getProcess(nodeId).isAlive()).isFalse();
    assertThat(loadKeys("1", "99999.0", "-1").notices()).isEmpty();
  }

  private static String[] formatDates(String format, String start, String end, Period step) {
    return LocalDate.parse(start)
        .datesUntil(LocalDate.parse(end), step)
        .map(DateTimeFormatter.ofPattern(format, Locale.US)::format)
        .toArray(String[]::new);
  }

  private static String[] createNumberedKeys(String prefix, int firstNumber, int lastNumber) {
    return IntStream.rangeClosed(firstNumber, lastNumber)
        .mapToObj(number -> prefix + number)
        .toArray(String[]::new);
  }

  /** Returns {@code aisle/rack/level} codes with 20 racks per aisle and one level. */
  private static String[] createBinCodes(int firstAisle, int lastAisle) {
    return IntStream.rangeClosed(firstAisle, lastAisle)
        .boxed()
        .flatMap(aisle ->
            IntStream.rangeClosed(1, 20).mapToObj(rack -> "%02d/%02d/01".formatted(aisle, rack)))
        .toArray(String[]::new);
  }

  private LoadResult loadCompositeKeys(String... keys) {
    return fixture
        .client
        .getLoader()
        .loadRows(
            LoadRequest.of(TABLE, COLUMNS, List.of()),
            new ListRowSource(
                COLUMNS, Stream.of(keys).map(key -> List.of(key.split(",", -1))).toList()),
            _ -> {});
  }

  private LoadResult loadKeys(String... keys) {
    return fixture
        .client
        .getLoader()
        .loadRows(
            LoadRequest.of(TABLE, List.of("id"), List.of()),
            new ListRowSource(COLUMNS, Stream.of(keys).map(key -> List.of(key, "x")).toList()),
            _ -> {});
  }

  private List<String> readKeys() {
    return fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
        .map(row -> row.getText("id"))
        .toList();
  }
}
