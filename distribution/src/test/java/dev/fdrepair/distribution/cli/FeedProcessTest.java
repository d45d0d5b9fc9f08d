package dev.fdrepair.distribution.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.wire.RowLimits;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that commands neither omit, duplicate nor overwrite rows of their files. */
@Timeout(120)
class FeedProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  private final String table = "table_" + TABLE_COUNT.incrementAndGet();

  @ParameterizedTest
  @CsvSource({
    "007, 7, ''",
    "7, 007, ' --on-nodes'",
    "1.0000001E7, 10000001, ''",
    "2026-01-31 08:30:00, 2026-01-31T09:30:00+01:00, ' --on-nodes'",
    "2026-01-31T00:00:00Z, 2026-01-31, ''",
    "2026-01-31 09:00:00+00, 2026-01-31 14:00:00+05, ''",
    "2026-01-31T09:00:00-08:00, 2026-01-31T12:00:00-05:00, ' --on-nodes'",
    "f81d4fae-7dec-11d0-a765-00a0c91e6bf6, F81D4FAE-7DEC-11D0-A765-00A0C91E6BF6, ''"
  })
  void refusesAStoredKeyInAnotherNotation(String storedKey, String feedKey, String option)
      throws IOException {
    CLUSTER.writeFile("stored.csv", "name,id\nP1," + storedKey + "\n");
    CLUSTER.writeFile("feed.csv", "name,id\nP2,%s\nP1,%s\n".formatted(storedKey, feedKey));
    CLUSTER.writeFile("new.csv", "name,id\nP3," + feedKey + "\n");
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key name,id");

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv" + option).stderr())
        .contains("feed.csv:3", "'P1," + storedKey + "'", "'P1," + feedKey + "'");
    CLUSTER.runJson("load " + table + " DIR/new.csv" + option);
    assertThat(CLUSTER.readOutput("export " + table)).hasSize(2);
  }

  @Test
  void purgedRowStaysDeletedAlthoughAnUndoHadInsertedIt() throws IOException {
    CLUSTER.createTable(table, "id,zip,city\n1,2,a\n2,2,a\n3,2,secret\n", "zip -> city\n");
    CLUSTER.writeFile("deletes.csv", "id,operation\n3,d\n");
    CLUSTER.runJson("load " + table + " DIR/deletes.csv --delete-if operation=d");
    CLUSTER.runJson("undo " + table + " --load 2");

    assertThat(CLUSTER.runJson("delete " + table + " 3 --purge").get("deleted").asBoolean())
        .isTrue();

    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("1,2,a", "2,2,a");
    assertThat(CLUSTER.readOutput("export " + table + " --after-pass 1"))
        .containsExactly("1,2,a", "2,2,a");
    assertThat(CLUSTER.readOutput("log " + table + " --pass 1"))
        .isNotEmpty()
        .allMatch(line -> line.matches("3,\\w+,\\[purged old value],\\[purged new value],.*"));
    assertThat(CLUSTER.runCommand(0, "explain " + table + " 3").stdout())
        .contains("purged")
        .doesNotContain("secret");
  }

  @Test
  void printsTheNoticesOfTheNodesOnce() throws IOException {
    CLUSTER.writeFile("notices/east.csv", "id,city\n1,Boston\n");
    CLUSTER.writeFile("notices/west.txt", "id,city\n2,Seattle\n");

    assertThat(CLUSTER.runCommand(0, "load notices DIR/notices --key id --on-nodes").stderr())
        .containsOnlyOnce("west.txt: skipped");
  }

  @Test
  void unifiesTheParquetTypesOfAllNodes() throws IOException, SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      List<String> keys = List.of("7::TINYINT", "7::DOUBLE", "7::DECIMAL(30, 2)");
      for (String key : keys) {
        statement.execute(
            "COPY (SELECT %1$s AS id, [%1$s] AS ids, NULL::TIMESTAMPTZ AS t) TO '%2$s'"
                .formatted(key, CLUSTER.resolvePath("typed-" + keys.indexOf(key) + ".parquet")));
      }
    }
    CLUSTER.runJson("load typed DIR/typed-{node}.parquet --key id --on-nodes --on-duplicate last");

    assertThat(CLUSTER.readOutput("export typed")).containsExactly("7,[7],");
  }

  @Test
  void nodesReadLargeRowsWithinTheirHeap() throws IOException {
    String cells = ("," + "x".repeat(RowLimits.MAX_CELL_BYTES - 1)).repeat(15);
    try (Writer writer = Files.newBufferedWriter(CLUSTER.resolvePath("many.csv"))) {
      writer.write(
          IntStream.range(0, 15)
              .mapToObj(column -> ",c" + column)
              .collect(joining("", "id", "\n")));
      for (int id = 0; id < 20; id++) {
        writer.write(id + cells + "\n");
      }
    }

    assertThat(CLUSTER.runJson("load many DIR/many.csv --key id --on-nodes").get("rows").asInt())
        .isEqualTo(20);
    CLUSTER.runJson("drop many --yes");
  }

  @Test
  void refusesMorePartsThanNodes() throws IOException {
    for (int nodeId = 0; nodeId < 4; nodeId++) {
      CLUSTER.writeFile("surplus-" + nodeId + ".csv", "id\n" + nodeId + "\n");
    }

    assertThat(
            CLUSTER
                .runCommand(2, "load surplus DIR/surplus-{node}.csv --key id --on-nodes")
                .stderr())
        .contains("surplus-3.csv: no node would read");
  }

  @Test
  void restoresAnExportOfTheNodesOnlyWithAllOfItsParts() throws IOException {
    CLUSTER.writeFile("complete.csv", "id,city\n1,Bonn\n2,Ulm\n");
    CLUSTER.runJson("load complete DIR/complete.csv --key id");
    CLUSTER.runJson("export complete --output DIR/parts --on-nodes");
    Path lastPart;
    try (Stream<Path> parts = Files.list(CLUSTER.resolvePath("parts"))) {
      lastPart = Collections.max(parts.toList());
    }
    Files.move(
        lastPart,
        Files.createDirectory(CLUSTER.resolvePath("rest")).resolve(lastPart.getFileName()));

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/parts --key id --on-nodes").stderr())
        .contains("lacks 1 of the");
    CLUSTER.runJson("load " + table + " DIR/parts DIR/rest --key id --on-nodes");
    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("1,Bonn", "2,Ulm");
    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/parts").stderr())
        .contains("lacks 1 of the");
  }

  @Test
  void loadsAnExportOfWhichSomeNodesHaveNoPart() throws IOException {
    CLUSTER.writeFile("original.csv", "id,city\n1,Bonn\n2,Ulm\n");
    CLUSTER.runJson("load original DIR/original.csv --key id");
    CLUSTER.runJson("export original --output DIR/backup-1");
    CLUSTER.runJson("load restored DIR/backup-{node} --key id --on-nodes");

    assertThat(CLUSTER.readOutput("export restored")).containsExactly("1,Bonn", "2,Ulm");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void takesAColumnOfTheTableFromTheLoadedPartition(String suffix) throws IOException {
    CLUSTER.writeFile("day=1/region=east/part.csv", "id,city\n1,Boston\n");
    CLUSTER.writeFile("day=2/region=west/part.csv", "id,city\n1,Seattle\n");
    CLUSTER.runJson("load " + table + " DIR/day=1 --key id");
    CLUSTER.runJson("load " + table + " DIR/day=2/region=west" + suffix);

    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("1,Seattle,west");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void restoresTheLargestRowThatWritesCanGrow(String extension) throws IOException {
    String row = "1" + ("," + "x".repeat(RowLimits.MAX_CELL_BYTES - 1)).repeat(16);
    CLUSTER.writeFile(
        "large.csv",
        IntStream.range(0, 16)
            .mapToObj(column -> ",c" + column)
            .collect(joining("", "id", "\n" + row + "\n")));
    CLUSTER.runJson("load large DIR/large.csv --key id");
    CLUSTER.runJson("export large --output DIR/backup." + extension);
    CLUSTER.runJson("load " + table + " DIR/backup." + extension + " --key id");

    assertThat(CLUSTER.readOutput("export " + table)).map(row::equals).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({
    "zips/a.csv, --output DIR/zips/a.csv, would overwrite",
    "zips, --dry-run --log DIR/zips/a.csv, would overwrite",
    "zips, --output DIR/new --log DIR/new/log.csv, outside the output"
  })
  void runRefusesConflictingPathsBeforeItsWork(
      String reference, String options, String expectedMessage) throws IOException {
    CLUSTER.writeFile("in.csv", "id,zip,city\n1,1,Salm\n");
    CLUSTER.writeFile("zips/a.csv", "zip,city\n1,Salem\n");
    CLUSTER.writeFile("rules.fd", "zip -> city from zips");

    assertThat(runRepair(2, "--input DIR/in.csv --reference zips=DIR/" + reference + " " + options))
        .contains(expectedMessage);
    assertThat(CLUSTER.resolvePath("zips/a.csv")).hasContent("zip,city\n1,Salem\n");
  }

  @Test
  void runReplacesNoOutputIfACellDoesNotFit() throws IOException, SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (SELECT 'gold' AS plan, 1::TINYINT AS premium) TO '%s'"
              .formatted(CLUSTER.resolvePath("in.parquet")));
    }
    CLUSTER.writeFile("plans.csv", "plan,premium\ngold,300\n");
    CLUSTER.writeFile("rules.fd", "plan -> premium from plans");
    CLUSTER.writeFile("log.csv", "earlier log");

    assertThat(
            runRepair(
                2,
                "--input DIR/in.parquet --reference plans=DIR/plans.csv --output DIR/out.parquet --log DIR/log.csv"))
        .contains("'300'", "premium");
    assertThat(CLUSTER.resolvePath("log.csv")).hasContent("earlier log");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void skipsARepeatedHeader(String option) throws IOException {
    CLUSTER.writeFile(
        "joined.csv", "\uFEFFid,city\n1,Bern\nid,city\n2,Basel\n\uFEFF\"id\",\"city\"\n");

    assertThat(
            CLUSTER.runCommand(0, "load " + table + " DIR/joined.csv --key id" + option).stderr())
        .contains("joined.csv:3: skipped");
    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("1,Bern", "2,Basel");
  }

  @ParameterizedTest
  @CsvSource({"',', ''", ";, ' --on-nodes'"})
  void refusesLiteralQuotesAroundNumberedRows(char delimiter, String option) throws IOException {
    CLUSTER.writeFile("feed.csv", "id,name\n1,\"a\n2,b\n3,c\"\n".replace(',', delimiter));

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv --key id" + option).stderr())
        .contains("feed.csv:2:", "--quote none");
  }

  @ParameterizedTest
  @ValueSource(strings = {".csv", " --on-nodes"})
  void exportNamesAFormula(String suffix) throws IOException {
    CLUSTER.writeFile("formulas.csv", "id,note\n-1,-2.5\n2,=1+2\n");
    CLUSTER.runJson("load " + table + " DIR/formulas.csv --key id");

    assertThat(
            CLUSTER.runCommand(0, "export " + table + " --output DIR/" + table + suffix).stderr())
        .contains("'=1+2' in the column \"note\"", "formula");
    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("-1,-2.5", "2,=1+2");
  }

  @Test
  void logNamesAFormulaAndDecisionsKeepItText() throws IOException {
    CLUSTER.createTable(table, "id,zip,=A1\n1,1,x\n2,1,x\n3,1,y\n", "zip -> \"=A1\"");
    CLUSTER.runJson("repair " + table);

    assertThat(
            CLUSTER
                .runCommand(0, "log " + table + " --pass 1 --output DIR/formula-log.csv")
                .stderr())
        .contains("'=A1'", "formula");
    assertThat(CLUSTER.readOutput("decisions " + table + " --pass 1"))
        .singleElement()
        .asString()
        .contains(",'=A1")
        .doesNotContain(",=");
  }

  @Test
  void runKeepsEscapeSequencesAndNamesAFormula() throws IOException {
    String text = "zip\tcity\tnote\n1\ta\\tb\tC:\\\\temp\n1\ta\\tb\t\\N\n1\ttypo\t=x\\ny\n";
    CLUSTER.writeFile("dump.tsv", text);
    CLUSTER.writeFile("rules.fd", "zip -> city");

    assertThat(
            runRepair(
                0,
                "--input DIR/dump.tsv --output DIR/out.tsv --quote none --escape \\ --null-value \\N"))
        .contains("formula");
    assertThat(CLUSTER.resolvePath("out.tsv")).hasContent(text.replace("typo", "a\\tb"));
  }

  @Test
  void runMergesFloatsAndDoublesExactly() throws IOException, SQLException {
    CLUSTER.writeFile("rules.fd", "zip -> city");
    Path parts = Files.createDirectory(CLUSTER.resolvePath("floats"));
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      List<String> values = List.of("0.1::FLOAT", "123456792::FLOAT", "'-0.0'::DOUBLE");
      for (String value : values) {
        statement.execute(
            "COPY (SELECT %s AS v, 1 AS zip, 1 AS city) TO '%s/%d.parquet'"
                .formatted(value, parts, values.indexOf(value)));
      }
      var _ = runRepair(0, "--input DIR/floats --output DIR/floats.parquet");
      try (ResultSet result =
          statement.executeQuery(
              "SELECT list(v ORDER BY v)::VARCHAR FROM '" + parts + ".parquet'")) {
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo("[-0.0, 0.10000000149011612, 123456792.0]");
      }
    }
    CLUSTER.runJson("load floats DIR/floats --key v");
    assertThat(CLUSTER.readOutput("export floats")).contains("0.1,1,1", "123456792,1,1");
  }

  @Test
  void refusesAStoredKeyWithTheOffsetOfDaylightSavingTime() throws IOException {
    loadKeys(
        index -> (1000 + index / 9) + "-01-0" + (1 + index % 9) + " 09:00:00+00",
        "9999-07-01 10:00:00+01");
    CLUSTER.writeFile("feed.csv", "id\n9999-07-01 09:00:00+00\n");

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv").stderr())
        .contains("'9999-07-01 10:00:00+01'");
  }

  @Test
  void storedKeyInAnUnsampledNotationIsNotDuplicated() throws IOException {
    loadKeys(Integer::toString, "99999.0");
    CLUSTER.writeFile("feed.csv", "id\n99999\n");

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv").stderr())
        .contains("feed.csv:2", "'99999.0'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void updatesAStoredKeyInARareNotation(String option) throws IOException {
    loadKeys(Integer::toString, "99999.0");
    CLUSTER.writeFile("feed.csv", "id\n99999.0\n");

    assertThat(CLUSTER.runJson("load " + table + " DIR/feed.csv" + option).get("rows").asInt())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "7.1 7.2, 7.1 7.10, '', 0",
    "7.1 7.2, 7.10 8.1, ' --on-nodes', 0",
    "6.9 6.10 7.1, 7.9 7.10, '', 0",
    "7.1, 7.10, '', 2",
    "7.1 7.2, 7.10 7.20, '', 2",
    "7.1 7.25, 7.10 7.25, '', 2",
    "7.1 7.05, 7.10 7.20, '', 2",
    "7.1 7.10, 07.1 07.10, '', 2"
  })
  void distinguishesLineNumbersFromPaddedFractions(
      String storedKeys, String feedKeys, String option, int expectedExitCode) throws IOException {
    CLUSTER.writeFile("stored.csv", "id\n" + storedKeys.replace(' ', '\n'));
    CLUSTER.writeFile("feed.csv", "id\n" + feedKeys.replace(' ', '\n'));
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");

    CLUSTER.runCommand(expectedExitCode, "load " + table + " DIR/feed.csv" + option);
  }

  @Test
  void storedTextLikeADateIsAnLsnOnlyBesideAnotherLsn() throws IOException {
    CLUSTER.createTable(
        table, "id,k,v,lsn\n1,1,a,1/28\n2,1,b,12/28\n", "k -> v\nprefer latest lsn for v");
    CLUSTER.writeFile("date.csv", "id,lsn\n1,2026-01-31\n");
    CLUSTER.writeFile("feed.csv", "id,lsn\n1,17/28\n");

    assertThat(CLUSTER.runCommand(3, "repair " + table).toString()).contains("'1/28'");
    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/date.csv --if-newer lsn").stderr())
        .contains("'1/28'");
    CLUSTER.runJson("load " + table + " DIR/feed.csv --if-newer lsn");
    CLUSTER.runCommand(3, "repair " + table);
    CLUSTER.writeFile("feed.csv", "id,lsn\n1,17/A8\n");
    CLUSTER.runJson("load " + table + " DIR/feed.csv --if-newer lsn");
    CLUSTER.runJson("repair " + table);

    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("1,1,a,17/A8", "2,1,a,12/28");
  }

  @ParameterizedTest
  @CsvSource({
    "12/25, 1/26, 99/99, 99/99, 3",
    "12/25, 1/26, FF/FF, FF/FF, 3",
    "12/25, 1/26, 0/0, unknown, 3",
    "12/25, 1/26, 12/9999, unknown, 3",
    "2025-12-01, 2026-01-01, 1/1, 1/1, 0"
  })
  void placeholderDoesNotDecideWhetherDatesAreLsns(
      String oldTime, String newTime, String placeholder, String ignored, int expectedExitCode)
      throws IOException {
    CLUSTER.createTable(
        table,
        "id,k,v,t\n1,1,old,%s\n2,1,new,%s\n3,2,x,%s\n".formatted(oldTime, newTime, placeholder),
        "k -> v\nprefer latest t for v\nignore t = '" + ignored + "'");

    CLUSTER.runCommand(expectedExitCode, "repair " + table);
    assertThat(CLUSTER.readOutput("export " + table)).contains("2,1,new," + newTime);
  }

  @Test
  void recognizesLineNumbersAcrossTheFilesOfAllNodes() throws IOException {
    CLUSTER.writeFile("stored.csv", "id\n7.1\n7.2\n");
    for (int line = 8; line <= 10; line++) {
      CLUSTER.writeFile("lines/" + line + ".csv", "id\n7." + line + "\n");
    }
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");
    CLUSTER.runJson("load " + table + " DIR/lines --on-nodes");

    assertThat(CLUSTER.readOutput("export " + table)).hasSize(5);
  }

  @Test
  void storedKeyWithoutItsTrailingZeroIsNotDuplicated() throws IOException {
    CLUSTER.writeFile("stored.csv", "id\n100.1\n101.10\n");
    CLUSTER.writeFile("feed.csv", "id\n101.1\n");
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv").stderr())
        .contains("feed.csv:2", "'101.10'");
  }

  @ParameterizedTest
  @ValueSource(chars = {',', ';'})
  void loadsLiteralQuotesWithQuoteNone(char delimiter) throws IOException {
    CLUSTER.writeFile("feed.csv", "id,name\n1,\"a\n2,b\n3,c\"\n".replace(',', delimiter));
    String command = "load " + table + " DIR/feed.csv --key id --quote none";

    assertThat(CLUSTER.runJson(command).get("rows").asInt()).isEqualTo(3);
  }

  @Test
  void storedKeyInAnotherLocalDateFormatIsNotDuplicated() throws IOException {
    CLUSTER.writeFile("stored.csv", "id\n31.01.2026\n");
    CLUSTER.writeFile("feed.csv", "id\n1/31/2026\n");
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv").stderr())
        .contains("feed.csv:2", "'31.01.2026'");
  }

  @Test
  void runNamesAReferenceThatMatchesNoRow() throws IOException {
    CLUSTER.writeFile("in.csv", "zip,city\n01907,Salm\n");
    CLUSTER.writeFile("codes.csv", "zip,city\n1907,Salem\n");
    CLUSTER.writeFile("rules.fd", "zip -> city from codes");
    String notices =
        runRepair(0, "--input DIR/in.csv --reference codes=DIR/codes.csv --output DIR/out.csv");

    assertThat(notices).contains("from codes` matches no row");
    CLUSTER.writeFile("codes.csv", "zip,city\n01907,Salem\n");
    assertThat(runRepair(0, "--input DIR/in.csv --reference codes=DIR/codes.csv --dry-run"))
        .doesNotContain("matches");
  }

  @Test
  void tsvCellWhoseLinesAreMostlyRowsNeedsTheQuoteOption() throws IOException {
    CLUSTER.writeFile(
        "feed.tsv", "id\tnote\n0\tplain\n1\t\"Steps:\nIn order" + "\n1.\tstep".repeat(9) + "\"\n");
    String command = "load " + table + " DIR/feed.tsv --key id";

    assertThat(CLUSTER.runCommand(2, command).stderr()).contains("feed.tsv:3:", "--quote '\"'");
    assertThat(CLUSTER.runJson(command + " --quote \"").get("rows").asInt()).isEqualTo(2);
  }

  @Test
  void checksTheKeysOfAColumnWhoseNameHasSpaces() throws IOException {
    CLUSTER.writeFile("stored.csv", "id,v\n1,a\n");
    CLUSTER.writeFile("feed.csv", "\"id \",v\n1.0,b\n");
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");

    assertThat(CLUSTER.runCommand(2, "load " + table + " DIR/feed.csv").stderr()).contains("'1.0'");
  }

  @Test
  void rulesMatchAColumnWhoseNameHasSpaces() throws IOException {
    CLUSTER.createTable(table, "id,k,\"a, b \"\n1,1,x\n2,1,x\n3,1,y\n", "k -> \"a, b\"");
    CLUSTER.runJson("repair " + table);

    assertThat(CLUSTER.readOutput("export " + table)).contains("3,1,x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void directoryOfAFileArgumentOverwritesNoCell(String option) throws IOException {
    CLUSTER.writeFile("stored.csv", "id,city,source\n1,Bonn,web\n");
    CLUSTER.writeFile("source=sftp/u.csv", "id,city\n1,Ulm\n");
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");

    assertThat(CLUSTER.runCommand(0, "load " + table + " DIR/source=sftp/u.csv" + option).stderr())
        .contains("source=... is not read");
    assertThat(CLUSTER.readOutput("export " + table)).containsExactly("1,Ulm,web");
  }

  @Test
  void rulesSeeTheShortestTextOfAMergedFloat() throws IOException, SQLException {
    writeParts(
        "SELECT i // 9 AS k, (-999.9)::FLOAT AS v FROM range(10) t(i) UNION ALL SELECT 2, 19.99::FLOAT",
        "SELECT 2::BIGINT AS k, 19.99::DOUBLE AS v");
    CLUSTER.writeFile("rules.fd", "v -> k\nk -> v\nignore v = '-999.9'");
    var _ = runRepair(0, "--input DIR/%1$s --output DIR/%1$s.parquet".formatted(table));

    assertThat(readDistinctPairs(table + ".parquet")).isEqualTo("0 -999.9,1 -999.9,2 19.99");
  }

  @ParameterizedTest
  @CsvSource({"0.123456789012::DOUBLE, 0.123456789012", "123456789::BIGINT, 123456789.0"})
  void floatPartTakesAWinnerThatNeedsADouble(String winner, String expected)
      throws IOException, SQLException {
    writeParts(
        "SELECT 1 AS k, 5.5::FLOAT AS v", "SELECT 1 AS k, " + winner + " AS v FROM range(9)");
    CLUSTER.writeFile("rules.fd", "k -> v");
    var _ = runRepair(0, "--input DIR/%1$s --output DIR/%1$s_out".formatted(table));

    assertThat(readDistinctPairs(table + "_out/0.parquet")).isEqualTo("1 " + expected);
  }

  @Test
  void referenceValueEqualsTheNearestFloatIfTheColumnHasIt() throws IOException, SQLException {
    writeParts("SELECT 1 AS k, unnest(['-122.419416', '5'])::FLOAT AS v");
    CLUSTER.writeFile("places.csv", "k,v\n1,-122.419416\n");
    CLUSTER.writeFile("rules.fd", "k -> v from places");
    var _ =
        runRepair(
            0,
            "--input DIR/%1$s --reference places=DIR/places.csv --output DIR/%1$s.parquet"
                .formatted(table));

    assertThat(readDistinctPairs(table + ".parquet")).isEqualTo("1 -122.41942");
  }

  /** Loads {@code lastKey} after many keys in another notation. */
  private void loadKeys(IntFunction<String> keyFactory, String lastKey) throws IOException {
    CLUSTER.writeFile(
        "stored.csv",
        IntStream.range(0, 50_000)
            .mapToObj(keyFactory)
            .collect(joining("\n", "id\n", "\n" + lastKey)));
    CLUSTER.runJson("load " + table + " DIR/stored.csv --key id");
  }

  /** Writes the result of each of {@code queries} into a directory with the table's name. */
  private void writeParts(String... queries) throws IOException, SQLException {
    Path directory = Files.createDirectory(CLUSTER.resolvePath(table));
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      for (int index = 0; index < queries.length; index++) {
        statement.execute(
            "COPY (%s) TO '%s/%d.parquet'".formatted(queries[index], directory, index));
      }
    }
  }

  private static String readDistinctPairs(String file) throws SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT string_agg(pair, ',' ORDER BY pair) FROM (SELECT DISTINCT k || ' ' || v AS pair FROM '%s')"
                    .formatted(CLUSTER.resolvePath(file)))) {
      assertThat(result.next()).isTrue();
      return result.getString(1);
    }
  }

  private static String runRepair(int expectedExitCode, String arguments) {
    return CommandResult.runCommand(
            CLUSTER.resolvePath(""), "run --nodes 1 --rules DIR/rules.fd " + arguments)
        .assertExitCode(expectedExitCode)
        .stderr();
  }
}
