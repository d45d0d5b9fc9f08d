package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.math.BigDecimal;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StatementsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @AutoClose private SqlClient sql;

  @BeforeEach
  void connect() throws SQLException {
    sql = CLUSTER.connect(0, Role.ADMIN);
    sql.execute("CREATE TABLE IF NOT EXISTS cells (id text PRIMARY KEY, a text, b text)");
  }

  @Test
  void insertRefusesDuplicateAndMissingKeys() throws SQLException {
    assertThat(sql.execute("INSERT INTO cells VALUES ('insert', 'first')")).isOne();
    sql.assertFailure("23505", "INSERT INTO cells VALUES ('insert', 'second')");
    sql.assertFailure("23502", "INSERT INTO cells (a) VALUES ('second')");
    assertThat(sql.execute("INSERT INTO cells VALUES ('insert') ON CONFLICT DO NOTHING")).isZero();
    assertThat(sql.selectRows("SELECT a, 7, b FROM cells WHERE id = 'insert'"))
        .containsExactly("first,7,null");
  }

  @Test
  void upsertChangesOnlyAssignedCellsOfAnExistingRow() throws SQLException {
    String upsert =
        "INSERT INTO cells VALUES ('upsert', ?, ?) ON CONFLICT (id) DO UPDATE SET a = excluded.a WHERE cells.b = ?";
    assertThat(sql.execute(upsert, "a1", "b1", "other")).isOne();
    assertThat(sql.execute(upsert, "a2", "b2", "b1")).isOne();
    assertThat(sql.execute(upsert, "a3", "b3", "other")).isZero();
    assertThat(sql.selectRows("SELECT a, b FROM cells WHERE id = 'upsert'"))
        .containsExactly("a2,b1");
  }

  @Test
  void indexesAreCreatedAndDroppedByName() throws SQLException {
    sql.execute("CREATE INDEX ON cells (A)");
    sql.assertFailure("42P07", "CREATE INDEX cells_a_idx ON cells (b)");
    sql.execute("CREATE INDEX IF NOT EXISTS cells_a_idx ON cells USING hash (b)");
    sql.assertFailure("42703", "CREATE INDEX ON cells (missing)");
    sql.execute("DROP INDEX cells_a_idx");
    sql.assertFailure("42704", "DROP INDEX cells_a_idx");
  }

  @Test
  void furtherConditionsMakeACompareAndSet() throws SQLException {
    sql.execute("INSERT INTO cells VALUES ('cas', 'old')");
    assertThat(sql.execute("UPDATE cells SET a = 'new' WHERE id = 'cas' AND a = 'old'")).isOne();
    assertThat(sql.execute("UPDATE cells SET a = 'lost' WHERE id = 'cas' AND a = 'old'")).isZero();
    assertThat(sql.selectRows("SELECT a FROM cells WHERE id = 'cas' AND a = 'old'")).isEmpty();
    assertThat(sql.execute("DELETE FROM cells WHERE id = 'cas' AND a = 'old'")).isZero();
    assertThat(sql.execute("DELETE FROM cells WHERE id = 'cas' AND a = 'new'")).isOne();
    assertThat(sql.execute("UPDATE cells SET a = 'new' WHERE id = 'cas'")).isZero();
  }

  @Test
  void binaryNumbersAreStoredAsText() throws SQLException {
    sql.execute("INSERT INTO cells VALUES (?, ?, ?)", 1L << 40, new BigDecimal("-12345.0670"), 0.5);
    assertThat(
            sql.selectRows("SELECT * FROM cells WHERE id = ANY(?)", (Object) new long[] {1L << 40}))
        .containsExactly("1099511627776,-12345.0670,0.5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          42P01 | SELECT * FROM absent
          42P01 | DROP TABLE absent
          42P07 | CREATE TABLE cells (id text PRIMARY KEY)
          42703 | SELECT c FROM cells
          42701 | UPDATE cells SET a = 1, a = 2 WHERE id = 1
          42803 | SELECT a, count(*) FROM cells
          42809 | DELETE FROM fdrepair.passes
          42P10 | INSERT INTO cells VALUES (1) ON CONFLICT (a) DO NOTHING
          2201W | SELECT a FROM cells LIMIT -1
          0A000 | UPDATE cells SET id = 2 WHERE id = 1
          23505 | INSERT INTO cells VALUES (71), (72), (73), (71)
          0A000 | SET DateStyle = German
          """)
  void reportsSqlState(String expectedState, String statement) {
    sql.assertFailure(expectedState, statement);
  }

  @Test
  void refusesStatementsThatMultiplyALargeValue() throws SQLException {
    String largeText = "x".repeat(1 << 20);
    sql.execute(
        "CREATE TABLE large (id text, part text, a text, PRIMARY KEY (id, part)) PARTITION BY HASH (id)");
    sql.execute("INSERT INTO large VALUES (1, 1, ?)", largeText);

    sql.assertFailure("54000", "SELECT a" + ", a".repeat(1_000) + " FROM large");
    int[] parts = IntStream.range(0, 1_000).toArray();
    SqlClient.assertSqlState(
        "54000",
        () ->
            sql.execute("UPDATE large SET a = ? WHERE id = 1 AND part = ANY(?)", largeText, parts));
  }

  @Test
  void rolesLimitWrites() throws SQLException {
    try (SqlClient reader = CLUSTER.connect(1, Role.READER);
        SqlClient writer = CLUSTER.connect(1, Role.WRITER)) {
      writer.execute("INSERT INTO cells VALUES ('role')");
      writer.assertFailure("42501", "DROP TABLE cells");
      writer.assertFailure("42501", "CREATE TABLE other (id text PRIMARY KEY)");
      reader.assertFailure("42501", "INSERT INTO cells VALUES ('reader')");
      reader.assertFailure("42501", "DELETE FROM cells WHERE id = 'role'");
      reader.assertFailure("42501", "COPY cells FROM STDIN");
      assertThat(reader.selectRows("SELECT count(*) FROM cells WHERE id = 'role'"))
          .containsExactly("1");
    }
  }

  @Test
  void refusesWrongPasswordAndTheNodeRole() {
    ClusterDirectory directory = CLUSTER.getDirectory();
    SqlClient.assertSqlState(
        "28P01",
        () ->
            DriverManager.getConnection(
                JdbcConnections.getUrl(directory, 0),
                "admin",
                directory.readPassword(Role.READER)));
    SqlClient.assertSqlState("28000", () -> CLUSTER.connect(0, Role.NODE));
  }

  @Test
  void preparedStatementSeesATableThatAnotherNodeHasReplaced() throws SQLException {
    sql.execute("CREATE TABLE replaced (id text PRIMARY KEY)");
    for (int execution = 0; execution < 10; execution++) {
      assertThat(sql.selectRows("SELECT * FROM replaced WHERE id = 1")).isEmpty();
    }
    try (SqlClient other = CLUSTER.connect(1, Role.ADMIN)) {
      other.execute("DROP TABLE replaced");
      other.execute("CREATE TABLE replaced (a text, id text PRIMARY KEY)");
      other.execute("INSERT INTO replaced VALUES ('new', 1)");
    }
    assertThat(sql.selectRows("SELECT * FROM replaced WHERE id = 1")).containsExactly("new,1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CSV HEADER", "(FORMAT csv, DELIMITER ';', NULL 'none')"})
  void copyRoundTripKeepsEveryCell(String options) throws Exception {
    List<String> cells = Arrays.asList("", null, "none", "\\N", "\\.", " a,b;c\t\"é😀\"\r\n\\");
    String marker = "round trip " + options;
    for (int index = 0; index < cells.size(); index++) {
      sql.execute(
          "INSERT INTO cells VALUES (?, ?, ?)",
          options + (char) ('a' + index),
          cells.get(index),
          marker);
    }
    String query = "SELECT * FROM cells WHERE b = $$" + marker + "$$";
    List<String> expectedRows = sql.selectRows(query);
    String data = sql.copyOut("COPY (" + query + ") TO STDOUT " + options);
    for (int index = 0; index < cells.size(); index++) {
      sql.execute("DELETE FROM cells WHERE id = ?", options + (char) ('a' + index));
    }

    assertThat(sql.copyIn("COPY cells FROM STDIN " + options, data)).isEqualTo(cells.size());
    assertThat(sql.selectRows(query)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          22P04 | bad-2,a
          22P04 | bad-2,a,b,c
          22P04 | bad-2,a,"b
          22021 | bad-2,a,é
          23502 | ,a,b
          23505 | bad-1,a,b
          """)
  void copyWithABadRowLoadsNothing(String expectedState, String line) throws SQLException {
    SqlClient.assertSqlState(
        expectedState,
        () ->
            sql.copyIn(
                "COPY cells FROM STDIN CSV", ("bad-1,a,b\n" + line + "\n").getBytes(ISO_8859_1)));
    assertThat(sql.selectRows("SELECT * FROM cells WHERE id = 'bad-1'")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | (id, a, b) | HEADER       | id,a,b
          true  | (id, a, b) | HEADER MATCH | ID, A ,b
          true  | (id, a, b) | HEADER       | Number,Town,Region
          true  | (id, a, b) | HEADER       | id,a,b;id,a,b
          true  | ''         | HEADER       | Number,a,b
          false | ''         | HEADER       | id,Region,Town
          false | (id, a, b) | HEADER MATCH | id,a,Region
          false | (id, a, b) | HEADER MATCH | id,a
          false | ''         | HEADER       | id,b,a
          false | ''         | HEADER       | ID, B,Town
          false | (id, b, a) | HEADER       | id,a,b
          false | ''         | HEADER       | id,a,b;id,b,a
          false | ''         | HEADER false | id,b,a
          """)
  void copyRefusesAHeaderThatNamesOtherColumns(
      boolean isAccepted, String columns, String option, String headers) throws Exception {
    sql.execute("INSERT INTO cells VALUES ('stored', 'a', 'b') ON CONFLICT DO NOTHING");
    sql.execute("DELETE FROM cells WHERE id = 'header'");
    String copy = "COPY cells " + columns + " FROM STDIN (FORMAT csv, " + option + ")";
    String data = headers.replace(';', '\n') + "\nheader,Boston,MA\n";

    if (isAccepted) {
      assertThat(sql.copyIn(copy, data)).isOne();
    } else {
      SqlClient.assertSqlState("22P04", () -> sql.copyIn(copy, data));
    }

    assertThat(sql.selectRows("SELECT a, b FROM cells WHERE id IN ('header', 'id')"))
        .isEqualTo(isAccepted ? List.of("Boston,MA") : List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "text"})
  void copyKeepsARowThatEqualsTheHeader(String format) throws Exception {
    String table = "glossary_" + format;
    String options = " (FORMAT " + format + ", HEADER)";
    sql.execute("CREATE TABLE " + table + " (term text PRIMARY KEY, note text)");
    sql.copyIn("COPY " + table + " FROM STDIN CSV HEADER", "\"term\",note\na,b\nterm,note\n");
    String data = sql.copyOut("COPY " + table + " TO STDOUT" + options);
    sql.execute("DELETE FROM " + table + " WHERE true");

    assertThat(sql.copyIn("COPY " + table + " FROM STDIN" + options, data)).isEqualTo(2);

    assertThat(sql.selectRows("SELECT * FROM " + table))
        .containsExactlyInAnyOrder("a,b", "term,note");
  }

  @Test
  void copyIntoAnEmptyTableAssignsOtherLabelsByPosition() throws Exception {
    sql.execute("CREATE TABLE labels (id text PRIMARY KEY, a text, b text)");

    sql.copyIn("COPY labels FROM STDIN CSV HEADER", "Number,Town,Region\n1,Boston,MA\n");

    assertThat(sql.selectRows("SELECT * FROM labels")).containsExactly("1,Boston,MA");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"q1,\"Al,Lee\nq2,X,Y\nq3,Z 27\",Fox\n", "q1,24\",Lee\nq2,X,Y\nq3,27\",Fox\n"})
  void copyOfRowsBetweenLiteralQuotesNeedsTheOptionQuote(String data) throws Exception {
    String copy = "COPY cells FROM STDIN CSV ";

    assertThatThrownBy(() -> sql.copyIn(copy, "q0,a,b\n" + data))
        .hasMessageContainingAll("COPY line 2:", "QUOTE E'\\b'", "QUOTE '\"'");
    assertThat(sql.selectRows("SELECT * FROM cells WHERE id = 'q0'")).isEmpty();
    assertThat(sql.copyIn(copy + "QUOTE '\"' ESCAPE '\"'", data)).isOne();
    assertThat(sql.copyIn(copy + "HEADER", "\"id\",a,b\n" + data)).isOne();
    assertThat(sql.copyIn(copy + "QUOTE E'\\b'", data)).isEqualTo(3);
    assertThat(sql.selectRows("SELECT b FROM cells WHERE id = 'q1'")).containsExactly("Lee");
  }

  @Test
  void copyReadsAnAddressWhoseLinesHaveTheFieldCountOfARow() throws Exception {
    String data = "address,\"12 Main St\nSpringfield, IL\"\n";

    assertThat(sql.copyIn("COPY cells (id, a) FROM STDIN CSV", data)).isOne();
    assertThat(
            sql.copyOut(
                "COPY (SELECT id, a FROM cells WHERE id = 'address') TO STDOUT CSV QUOTE '~'"))
        .isEqualTo(data.replace('"', '~'));
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void jdbcDateIsStoredWithoutAnOffsetAndAStringAsWritten() throws SQLException {
    java.sql.Date date = java.sql.Date.valueOf("2026-01-31");
    sql.execute("INSERT INTO cells VALUES ('date', ?, ?)", date, "2026-01-31 +00");

    assertThat(sql.selectRows("SELECT a, b FROM cells WHERE id = 'date' AND a = ?", date))
        .containsExactly("2026-01-31,2026-01-31 +00");
  }

  @Test
  void startTimeOfAPassIsATimestamp() throws Exception {
    CLUSTER.createDirtyTable("timed");
    CLUSTER.repairTable("timed");
    String query = "SELECT started_at FROM fdrepair.passes WHERE table_name = 'timed'";
    OffsetDateTime start;
    try (var statement = sql.connection().createStatement();
        var rows = statement.executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      start = rows.getObject(1, OffsetDateTime.class).withOffsetSameInstant(ZoneOffset.ofHours(9));
    }
    String laterLocalTime = start.plusSeconds(1).toLocalDateTime().toString().replace('T', ' ');
    sql.execute("SET TimeZone = 'Asia/Tokyo'");

    assertThat(sql.selectRows(query + " AND started_at = '" + start + "'")).hasSize(1);
    assertThat(sql.selectRows(query + " AND started_at < '" + laterLocalTime + "'")).hasSize(1);
    assertThat(sql.selectRows(query + " AND started_at > '" + laterLocalTime + "'")).isEmpty();
    sql.assertFailure("22007", query + " AND started_at > 'soon'");
  }

  @Test
  void copyChecksForNearDuplicatesAndPlaceholders() throws Exception {
    sql.execute("CREATE TABLE spellings (id text PRIMARY KEY, note text)");
    sql.copyIn("COPY spellings (id) FROM STDIN", "a\nb\n7\n");
    assertThat((Throwable) sql.connection().getWarnings()).isNull();

    assertThatThrownBy(() -> sql.copyIn("COPY spellings (id) FROM STDIN", "007\n"))
        .hasMessageContaining("this input writes it as '007'");
    assertThatThrownBy(
            () -> sql.copyIn("COPY spellings FROM STDIN", "a\t__debezium_unavailable_value\n"))
        .hasMessageContaining("--unchanged-value");
    sql.copyIn("COPY spellings (id) FROM STDIN", "A\nc\nd\ne\nf\ng\n");
    assertThat((Throwable) sql.connection().getWarnings()).hasMessageContaining("1 of 6 checked");

    sql.connection().clearWarnings();
    sql.execute("SET client_min_messages = warning");
    sql.copyIn("COPY spellings (id) FROM STDIN", "B\nh\ni\nj\nk\nl\n");
    assertThat((Throwable) sql.connection().getWarnings()).isNull();
    sql.execute("DROP TABLE spellings");
  }

  @Test
  void copyParsesQuotesAndLineTerminatorsLikePostgresql() throws Exception {
    sql.copyIn("COPY cells FROM STDIN CSV", "quote-1, \"a,\"\"b\"c,\"\"\rquote-2,\"\r\",\r");

    assertThat(sql.selectRows("SELECT a, b FROM cells WHERE id IN ('quote-1', 'quote-2')"))
        .containsExactly("\r,null", " a,\"bc,");
  }

  @Test
  void nulIsRefusedInParametersLiteralsAndCopy() throws SQLException {
    SqlClient.assertSqlState(
        "22021", () -> sql.execute("INSERT INTO cells VALUES ('nul', ?)", "a\0b"));
    sql.assertFailure("22021", "INSERT INTO cells VALUES ('nul', E'a\\000b')");
    SqlClient.assertSqlState(
        "22021", () -> sql.copyIn("COPY cells FROM STDIN CSV", "nul,a\0b,c\n"));
    SqlClient.assertSqlState("22021", () -> sql.copyIn("COPY cells FROM STDIN", "nul\t\\x00\tc\n"));
    assertThat(sql.selectRows("SELECT * FROM cells WHERE id = 'nul'")).isEmpty();
  }

  @Test
  void storedNulFailsTheQueryInsteadOfTruncatingTheCell() throws SQLException {
    sql.execute("CREATE TABLE nul (id text PRIMARY KEY, a text)");
    try (var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.WRITER)) {
      client.openTable("nul").put(Key.of("1"), Map.of("a", "a\0b"));
    }

    sql.assertFailure("22021", "SELECT a FROM nul");
    assertThat(sql.selectRows("SELECT id FROM nul")).containsExactly("1");
  }

  @Test
  void viewsShowPassesAndRewrites() throws Exception {
    CLUSTER.createDirtyTable("viewed");
    CLUSTER.repairTable("viewed");

    assertThat(
            sql.selectRows(
                "SELECT pass, state, rows, rewrites FROM fdrepair.passes WHERE table_name = 'viewed'"))
        .containsExactly("1,committed,3,1");
    String query =
        "SELECT \"column\", old_value, new_value, rule FROM fdrepair.rewrites WHERE table_name = 'viewed' AND pass = 1 AND superseded = false AND key = ?";
    assertThat(sql.selectRows(query, "3")).containsExactly("city,Bostn,Boston,zip -> city");
    assertThat(sql.selectRows(query, "2")).isEmpty();
    assertThat(
            sql.selectRows(
                "SELECT id, confidence FROM fdrepair.decisions WHERE table_name = 'viewed' AND confidence > 0.5"))
        .hasSize(1)
        .isEqualTo(
            sql.selectRows(
                "SELECT decision_id, confidence FROM fdrepair.rewrites WHERE table_name = 'viewed'"));
  }
}
