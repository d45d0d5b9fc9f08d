package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the comparison of a load's inserted rows with the stored ones, which COPY shares. */
class NearDuplicateTest {
  private static final LoadRequest REQUEST = LoadRequest.of(TABLE, List.of("id"), List.of());
  private static final List<String> COLUMNS = List.of("id", "note");

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 1);
  private int tableCount;

  @Test
  void refusesKeysThatFoldAlike() {
    for (String storedAndFeed :
        List.of(
            "POL-1001>POL-1001    ",
            "POL-1001>\tPOL-1001",
            "POL-1001>POL-1001\u00a0",
            "\ufeffPOL-1>POL-1",
            "POL-1001>pol-1001",
            "POL-1001>POL1001",
            "POL-1001>pol 001001",
            "ÉCOLE>école",
            "caf\u00e9>cafe\u0301",
            "１２３>123",
            "123>١٢٣",
            "007>7",
            "7>'007",
            "8>8.0",
            "101.10>101.1",
            "1001>1,001",
            "1007>1.007",
            "7.5>7,5",
            "1.234,5>1234.5",
            "Müller7>MÃ¼ller7",
            "+4917>4917",
            "447700900123>4.47701E+11",
            "447700000123>4.477E+11",
            "1.0000001E7>10000001",
            "-122.419416>-1.2241942E2",
            "-122.419416>-122.41942",
            "4111111111111119>4111111111111110",
            "555-012-4567>(555) 012 4567",
            "555-012-4567>5550124567",
            "f81d4fae-7dec-11d0-a765-00a0c91e6bf6>{F81D4FAE7DEC11D0A76500A0C91E6BF6}",
            "true>TRUE",
            "2026-01-31>1/31/2026",
            "2026-01-31>31.01.26",
            "2026-01-31>31-Jan-26",
            "2026-01-31>31JAN2026",
            "2026-01-31>January 31st, 2026",
            "2026-01-31>20260131",
            "2026-01-31>31012026",
            "01312026>2026-01-31",
            "2026-01-31>310126",
            "1767225600>1767225600000",
            "1767225607000>1767225607",
            "1767225607.25>1767225607250000",
            "2026-01-31>46053",
            "46053>2026-01-31",
            "2026-01-01 00:49:00>46023.03403",
            "46023,0340277778>2026-01-01T00:49:00",
            "2024-01-01>1704067200000",
            "1704067200000>2024-01-01",
            "2024-01-01>19723",
            "2024-01-01>1704063600",
            "1960-01-01>-315619200000",
            "2024-01-01 00:00:01.5>1704067201.5",
            "2024-01-01T00:00:01Z>1704067201000000",
            "2024-01-01 00:00:01>1704067201000000000",
            "A7>b'A7'",
            "b'A7'>A7",
            "7>np.int64(7)",
            "7.5>Decimal('7.50')",
            "5f1a>ObjectId(\"5f1a\")",
            "2024-01-01>Timestamp('2024-01-01 00:00:00+0000', tz='UTC')",
            "2026-01-31>2026-W05-6",
            "2026-01-31>2026-01-31 00:00:00",
            "01/10/2024>1/10/2024",
            "1/2/2026>1/2/26",
            "31/01/2026>01/31/2026",
            "2026-01>Jan-26",
            "2026-01>202601",
            "2025-10>Okt 25",
            "Okt 25>2025-10",
            "10.2025>окт. 2025",
            "2025-10>2025年10月",
            "2026-01-31>31 janv. 2026",
            "2026-01-31>sábado, 31 de enero de 2026",
            "2026-01-31 14:30>Sat Jan 31 2026 2:30 PM",
            "2026-01>1/1/2026",
            "2026-01-31 14:30:00>1/31/2026 2:30 PM",
            "2026-01-01 08:30:00>2026-01-01T08:30:00Z",
            "2026-01-31 22:00:00.25>31JAN2026:22:00:00.250")) {
      List<String> keys = Splitter.on('>').splitToList(storedAndFeed);
      LoadRequest request = createTable(List.of(List.of(keys.get(0), "old")));

      assertThatThrownBy(
              () -> loadRows(request, List.of(List.of(keys.get(1), "new"))), storedAndFeed)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
          .hasMessageContainingAll("row 1", "'" + keys.get(0) + "'", "--allow-near-duplicates");
      assertThat(countRows(request.table())).isEqualTo(1);
    }
  }

  @Test
  void acceptsOtherValuesOfOneFormat() {
    for (String storedAndFeed :
        List.of(
            "15>1.5",
            "1>-1",
            "1.05>1.5",
            "7.12>7.1",
            "-122.419416>-122.41943",
            "10>100",
            "٣>٢٠٠",
            "पत्र-१>पत्र-२",
            "二>二〇",
            "10001,1>10001,11",
            "1-23>12-3",
            "10.1.11.2>10.11.1.2",
            "A+>A-",
            "C>C#",
            "US-1001>EU-1001",
            "1/2/2026>2/1/2026",
            "1/11/2026>11/1/2026",
            "26/01/25>25/01/26",
            "11/13/01>13/11/01",
            "1/2/2026>1/2/1926",
            "Jan-26>Feb-26",
            "Sep 25>Okt 25",
            "Okt 25>Dez 25",
            "2024-10>Okt 25",
            "2025-10>2025-11",
            "2025-04>2025-Q4",
            "202510>EU-2025",
            "46053>20260131",
            "1767225600>1767225601000",
            "1767225600>17672256000",
            "01022026>02012026",
            "2024-01-01>1704153600000",
            "2024-01-01>1704067201",
            "1970-01-01>7",
            "A7>b'A8'",
            "a(1)>b(1)",
            "12e4>120000",
            "PRO-12>DES-12",
            "2026-01-31 10:00>2026-01-31 10:01",
            "1767225600000000011>1767225600000000012")) {
      List<String> keys = Splitter.on('>').splitToList(storedAndFeed);
      LoadRequest request = createTable(List.of(List.of(keys.get(0), "x")));

      assertThat(loadRows(request, List.of(List.of(keys.get(1), "x"))).notices())
          .as(storedAndFeed)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"%d/03/26, 26/03/%d", "SEP-%d, SET-%d", "2026-01-%d, 2026-0%d", "%d, POL-%d"})
  void refusesAnUnknownNotationOfRowsWithTheSameUniqueCell(String storedFormat, String feedFormat) {
    LoadRequest request = createTable(createRows(13, 20, storedFormat, "note %d"));

    assertThatThrownBy(() -> loadRows(request, createRows(14, 18, feedFormat, "note %d")))
        .hasMessageContainingAll("for the row with this \"note\"", "4 of 4");
    assertThat(loadRows(request, createRows(14, 18, feedFormat, "other %d")).notices()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1%d, 2%d", "P%d 2026-01-09, P%d 2026-01-10", "9%d, 10%d", "a%dfe-12, 3%dc7-b4"})
  void acceptsNewKeysOfRowsThatRepeatAUniqueCell(String storedFormat, String feedFormat) {
    LoadRequest request = createTable(createRows(10, 90, storedFormat, "customer %d"));

    assertThat(loadRows(request, createRows(10, 90, feedFormat, "customer %d")).notices())
        .isEmpty();
  }

  /** The formats take the row's number, and that number plus 5,000. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,email      | 1 | CRM-%1$d,u%1$d@x.com           | WEB-%2$d,u%1$d@x.com
          id,line,email | 1 | A%1$05d,%1$d,u%1$d@x.com       | EU-%2$05d,%1$d,v%1$d@y.com
          id,line,email | 1 | A%1$05d,%1$d,u%1$d@x.com       | EU-%1$05d,%1$d,v%1$d@y.com
          id,distance   | 1 | %1$d-%2$d,%1$d km              | %2$d-%1$d,%1$d km
          id,day,email  | 2 | %1$d,1/2/2026,u%1$d@x.com      | %1$d,2/1/2026,u%1$d@x.com
          id,t,serial   | 2 | %1$d,2026-01-01T10:00:00,S%1$d | %1$d,2026-01-01T11:00:00.250,S%1$d
          """)
  void acceptsOrdinaryFeedsOfNewKeys(
      String header, int keyColumnCount, String storedFormat, String feedFormat) {
    loadFormattedRows(header, keyColumnCount, storedFormat);

    loadFormattedRows(header, keyColumnCount, feedFormat);

    assertThat(countRows(TABLE)).isEqualTo(600);
  }

  @ParameterizedTest
  @CsvSource({"%d, POL-%d", "POL-%05d, %d", "%d, %d/A"})
  void refusesKeysWithAnAffixOnlyIfTheirRepeatingCellsAreEqual(
      String storedFormat, String feedFormat) {
    BiFunction<String, Integer, List<List<String>>> generator =
        (keyFormat, period) ->
            IntStream.range(1, 300)
                .mapToObj(
                    number -> List.of(keyFormat.formatted(number), "tier " + number / period % 3))
                .toList();
    LoadRequest request = createTable(generator.apply(storedFormat, 1));

    assertThatThrownBy(() -> loadRows(request, generator.apply(feedFormat, 1)))
        .hasMessageContaining("299 of 299");
    assertThat(loadRows(request, generator.apply(feedFormat, 7)).notices()).isEmpty();
  }

  @Test
  void refusesKeysWithAnAffixIfOneOfTheRepeatingColumnsIsEqual() {
    BiFunction<String, Integer, List<List<String>>> generator =
        (prefix, period) ->
            IntStream.range(1, 300)
                .mapToObj(number ->
                    List.of(prefix + number, "status " + number / period % 5, "tier " + number % 3))
                .toList();
    List<String> columns = List.of("id", "status", "tier");
    fixture.loadRows(columns, generator.apply("", 1));

    assertThatThrownBy(() -> fixture.loadRows(columns, generator.apply("POL-", 7)))
        .hasMessageContaining("299 of 299");
  }

  @Test
  void refusesKeysWithAnAffixIfOnlyTheLastOfManyColumnsIsEqual() {
    Function<String, List<List<String>>> generator =
        prefix ->
            IntStream.range(1, 300)
                .mapToObj(number ->
                    List.of(
                        prefix + number,
                        prefix + "amount " + number,
                        prefix + "time " + number,
                        prefix + "status " + number % 5,
                        prefix + "agent " + number % 7,
                        "name " + number))
                .toList();
    List<String> columns = List.of("id", "amount", "time", "status", "agent", "name");
    fixture.loadRows(columns, generator.apply(""));

    assertThatThrownBy(() -> fixture.loadRows(columns, generator.apply("POL-")))
        .hasMessageContaining("299 of 299");
  }

  @Test
  void secondRegionMayShareColumnsThatFollowFromTheKey() {
    Function<String, List<List<String>>> generator =
        prefix ->
            IntStream.range(1, 300)
                .mapToObj(number ->
                    List.of(
                        prefix + (1000 + number),
                        prefix + "name " + number,
                        prefix + "email " + number,
                        "branch " + number % 7,
                        String.valueOf(number)))
                .toList();
    List<String> columns = List.of("id", "name", "email", "branch", "row_number");
    fixture.loadRows(columns, generator.apply(""));

    fixture.loadRows(columns, generator.apply("EU-"));

    assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList()).hasSize(598);
  }

  /** {@link #consecutiveNumbersWithAnAffixAndOtherCellsAreNewRows} has such bytes too. */
  @Test
  void refusesConsecutiveKeysWithAnAffixIfEveryColumnHasChanged() {
    LoadRequest request = createTable(createNumberedRows("", number -> number));

    expectFailure(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(
                () -> loadRows(request, createNumberedRows("POL-", number -> number))));
  }

  @Test
  void refusesKeysWithAnAffixWhateverTheirCellsIfTheirNumbersAreSparse() {
    LoadRequest request = createTable(createNumberedRows("", number -> number * number));

    assertThatThrownBy(
            () -> loadRows(request, createNumberedRows("POL-", number -> number * number)))
        .hasMessageContaining("299 of 299");
  }

  /** A second region with the same counter has the same keys as a feed that changes every row. */
  @Test
  void consecutiveNumbersWithAnAffixAndOtherCellsAreNewRows() {
    LoadRequest request = createTable(createNumberedRows("", number -> 10 * number));

    assertThat(loadRows(request, createNumberedRows("EU-", number -> 10 * number)).notices())
        .isEmpty();
  }

  @Test
  void secondRegionMayShareCheckDigitsAndRangesOfNumbers() {
    Function<String, List<List<String>>> generator =
        prefix ->
            IntStream.range(1000, 1600)
                .mapToObj(number ->
                    List.of(
                        prefix + number + (number * 7 % 11 % 10),
                        "product " + number / 200,
                        prefix + "city " + number % 40))
                .toList();
    List<String> columns = List.of("id", "product", "city");
    fixture.loadRows(columns, generator.apply(""));

    fixture.loadRows(columns, generator.apply("EU-"));

    assertThat(countRows(TABLE)).isEqualTo(1200);
  }

  private static List<List<String>> createNumberedRows(String prefix, IntUnaryOperator numbers) {
    return IntStream.range(1, 300)
        .mapToObj(index -> List.of(prefix + numbers.applyAsInt(index), "note " + prefix + index))
        .toList();
  }

  @Test
  void refusesALocalizedMonthInACompositeKey() {
    loadFormattedRows("id,month,v", 2, "%d,2025-10,1");

    assertThatThrownBy(() -> loadFormattedRows("id,month,v", 2, "%d,Okt 25,1"))
        .hasMessageContainingAll("'1,2025-10'", "'1,Okt 25'", "300 of 300");
  }

  @Test
  void cellsThatRepeatInTheTableIdentifyNoRow() {
    LoadRequest request = createTable(createRows(10, 40, "A-%d", "zip %d"));
    loadRows(request, createRows(10, 20, "A-1%d", "zip %d"));

    assertThat(loadRows(request, createRows(10, 40, "claim/%d", "zip %d")).notices()).isEmpty();
  }

  @Test
  void fewKeysMayFoldAlikeUnlessTheyDifferOnlyInPadding() {
    LoadRequest request = createTable(createRows(0, 5, "key%d", "x"));
    List<List<String>> rows = new ArrayList<>(createRows(5, 50, "key%d", "x"));

    rows.add(List.of("key1 ", "x"));
    assertThatThrownBy(() -> loadRows(request, rows)).hasMessageContaining("1 of 46");
    rows.set(45, List.of("KEY1", "x"));
    assertThat(loadRows(request, rows).notices()).singleElement().asString().contains("'KEY1'");
  }

  @Test
  void zeroAfterALetterIsPaddingOnlyIfLettersAreNoDigits() {
    LoadRequest request = createTable(createRows(0, 0xa00, "%x", "x"));

    loadRows(request, createRows(0xa00, 0xb00, "%x", "x"));

    assertThat(countRows(request.table())).isEqualTo(0xb00);
    List<List<String>> rows = new ArrayList<>(createRows(0, 50, "key%d", "x"));
    rows.add(List.of("b01", "x"));
    assertThatThrownBy(() -> loadRows(request, rows)).hasMessageContaining("1 of 51");
  }

  @Test
  void comparesEveryColumnOfTheKey() {
    List<String> columns = List.of("policy", "day");
    var request = LoadRequest.of(TABLE, columns, List.of("policy"));
    Consumer<List<String>> loader =
        key ->
            fixture
                .client
                .getLoader()
                .loadRows(request, new ListRowSource(columns, List.of(key)), _ -> {});
    loader.accept(List.of("P1", "2026-01-31"));
    loader.accept(List.of("P2", "1/31/2026"));

    assertThatThrownBy(() -> loader.accept(List.of("p1", "1/31/2026")))
        .hasMessageContaining("'P1,2026-01-31'");
  }

  @Test
  void comparesWithWrittenKeysButNotWithDeletedOrLoadedOnes() {
    loadRows(REQUEST, createRows(1, 3, "%d", "x"));
    Table table = fixture.client.openTable(TABLE);
    table.write(Mutation.put(Key.of("03")).set("note", "x"));
    table.write(Mutation.delete(Key.of("2")));

    assertThatThrownBy(() -> loadRows(REQUEST, createRows(3, 4, "%d", "x")))
        .hasMessageContaining("'03'");
    loadRows(REQUEST, List.of(List.of("02", "x"), List.of("1", "x"), List.of("01", "x")));
    assertThat(countRows(TABLE)).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"%d, false", "POL-%06d, false", "%d.5, true", "A%1$d-%1$d, true"})
  void scansOnlyIfTheKeysHaveSeveralFormats(String keyFormat, boolean expectsScan) {
    loadRows(REQUEST, createRows(1, 200, keyFormat, "x"));
    var hasScanned = new AtomicBoolean();
    fixture.runOnNextRequest(LoadMethods.FIND_NEAR_DUPLICATES.name(), () -> hasScanned.set(true));

    loadRows(REQUEST, createRows(150, 2000, keyFormat, "x"));

    assertThat(hasScanned.get()).isEqualTo(expectsScan);
  }

  @Test
  void requestOrTableCanAllowNearDuplicates() {
    loadRows(REQUEST, createRows(1, 3, "%d", "x"));

    loadRows(REQUEST.withNearDuplicatesAllowed(), createRows(1, 3, "0%d", "x"));
    fixture.admin.setNearDuplicatesAllowed(TABLE, true);
    loadRows(REQUEST, createRows(1, 3, "00%d", "x"));
    fixture.admin.setNearDuplicatesAllowed(TABLE, false);

    assertThatThrownBy(() -> loadRows(REQUEST, createRows(1, 3, "000%d", "x")))
        .hasMessageContaining("another row");
    assertThat(countRows(TABLE)).isEqualTo(6);
  }

  @Test
  void findsASmallAndALargeFeedInALargeTable() {
    loadRows(REQUEST, createRows(0, 300_000, "POL-%d", "x"));

    assertThatThrownBy(() -> loadRows(REQUEST, createRows(99_999, 100_000, "pol-%d", "x")))
        .hasMessageContaining("1 of 1");
    assertThatThrownBy(() -> loadRows(REQUEST, createRows(297_000, 306_000, "pol-%d", "x")))
        .hasMessageContaining("of 1024");
    assertThat(loadRows(REQUEST, createRows(297_000, 306_000, "POL-%d", "x")).notices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void checkSurvivesTheLossOfANode(int nodeId) {
    try (var cluster = new ClusterFixture(1, 3)) {
      cluster.loadRows(COLUMNS, createRows(0, 100, "%d", "x"));
      cluster.runOnNextRequest(
          LoadMethods.FIND_NEAR_DUPLICATES.name(), cluster.cluster.getProcess(nodeId)::kill);

      assertThatThrownBy(() -> cluster.loadRows(COLUMNS, createRows(0, 100, "%d.0", "x")))
          .hasMessageContaining("100 of 100");
      assertThat(cluster.cluster.getProcess(nodeId).isAlive()).isFalse();
    }
  }

  private static List<List<String>> createRows(
      int first, int end, String keyFormat, String noteFormat) {
    return IntStream.range(first, end)
        .mapToObj(number -> List.of(keyFormat.formatted(number), noteFormat.formatted(number)))
        .toList();
  }

  private void loadFormattedRows(String header, int keyColumnCount, String rowFormat) {
    Splitter splitter = Splitter.on(',');
    List<String> columns = splitter.splitToList(header);
    List<List<String>> rows =
        IntStream.rangeClosed(1, 300)
            .mapToObj(number -> splitter.splitToList(rowFormat.formatted(number, number + 5000)))
            .toList();
    var request = LoadRequest.of(TABLE, columns.subList(0, keyColumnCount), List.of());
    fixture.client.getLoader().loadRows(request, new ListRowSource(columns, rows), _ -> {});
  }

  private LoadRequest createTable(List<List<String>> rows) {
    var request = LoadRequest.of("table" + tableCount++, List.of("id"), List.of());
    loadRows(request, rows);
    return request;
  }

  @CanIgnoreReturnValue
  private LoadResult loadRows(LoadRequest request, List<List<String>> rows) {
    return fixture.client.getLoader().loadRows(request, new ListRowSource(COLUMNS, rows), _ -> {});
  }

  private int countRows(String table) {
    return fixture.client.openTable(table).scan(Scan.ALL).toList().size();
  }
}
