package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgresComparisonProcessTest cannot compare: splits, timeouts, metadata and writes. */
@Timeout(120)
class QueriesProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @AutoClose private SqlClient sql;
  @AutoClose private SqlClient other;

  @BeforeEach
  void connect() throws SQLException {
    sql = CLUSTER.connect(0, Role.ADMIN);
    other = CLUSTER.connect(1, Role.ADMIN);
    sql.execute(
        "CREATE TABLE IF NOT EXISTS totals (owner text, item text, total text, PRIMARY KEY (owner, item)) PARTITION BY HASH (owner)");
  }

  @Test
  void splitsCoverOneVersionExactlyOnce() throws Exception {
    CLUSTER.createDirtyTable("divided");
    sql.connection().setAutoCommit(false);
    List<String> conditions = sql.selectRows("SELECT unnest(fdrepair.split_table('divided'))");
    CLUSTER.repairTable("divided");

    List<String> cities = new ArrayList<>();
    for (String condition : conditions) {
      cities.addAll(other.selectRows("SELECT city FROM divided WHERE (" + condition + ")"));
      cities.addAll(
          other.selectRows(
              "SELECT max(city) FROM divided WHERE id = 3 AND " + condition + " GROUP BY zip"));
    }

    assertThat(conditions).hasSize(6);
    assertThat(cities).containsExactlyInAnyOrder("Boston", "Boston", "Bostn", "Bostn");
    other.assertFailure("42P01", "SELECT * FROM totals WHERE " + conditions.getFirst());
    other.assertFailure("0A000", "SELECT * FROM divided WHERE NOT " + conditions.getFirst());
    other.assertFailure("25P01", "SELECT fdrepair.split_table('divided')");
  }

  @Test
  void splitsAreLocatedOnTheNodesOfTheCluster() throws SQLException {
    sql.connection().setAutoCommit(false);
    List<String> urls =
        sql.selectRows(
            "SELECT 'jdbc:postgresql://' || fdrepair.locate_split(split) || '/fdrepair' FROM unnest(fdrepair.split_table('totals')) split");

    assertThat(urls)
        .hasSize(6)
        .isSubsetOf(
            IntStream.range(0, 3)
                .mapToObj(node -> JdbcConnections.getUrl(CLUSTER.getDirectory(), node))
                .toList());
    other.assertFailure("22023", "SELECT fdrepair.locate_split('totals')");
    other.assertFailure("22023", "SELECT fdrepair.locate_split('1:1:1:6/7:1')");
  }

  @Test
  void statementTimeoutCancelsAQueryAndALocalOneEnds() throws SQLException {
    sql.execute("BEGIN");
    sql.execute("SET LOCAL statement_timeout = '200ms'");
    assertThatThrownBy(() -> sql.execute("SELECT sum(n) FROM generate_series(1, 1000000000000) n"))
        .hasMessageContaining("statement timeout");
    sql.execute("ROLLBACK");

    assertThat(sql.selectRows("SHOW statement_timeout")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(total || n) FROM totals, generate_series(1, 4000) n WHERE owner = 'long'",
        "SELECT max(upper(n || repeat('x', 19000))) FROM generate_series(1, 4000) n",
        "SELECT max(concat(s, s, s, s)) FROM (SELECT lpad(n::text, 19000) s FROM generate_series(1, 4000) n) t",
        "SELECT max((SELECT total FROM totals WHERE owner = 'long') || n) FROM generate_series(1, 4000) n",
        "SELECT max((SELECT total FROM totals WHERE owner = 'long' AND n > 0) || n) FROM generate_series(1, 4000) n",
        "SELECT max(s) FROM (SELECT string_agg(repeat('x', 50), '') OVER () || n s FROM generate_series(1, 4000) n) t"
      })
  void computedTextStaysWithinTheMemoryLimit(String query) throws SQLException {
    sql.execute(
        "INSERT INTO totals VALUES ('long', 1, ?) ON CONFLICT DO NOTHING", "x".repeat(200_000));

    sql.assertFailure("53200", query);

    assertThat(
            sql.selectRows("SELECT length(upper(total || item)) FROM totals WHERE owner = 'long'"))
        .containsExactly("200001");
  }

  @Test
  void valuesOfManyExpressionsStayWithinTheMemoryLimit() throws SQLException {
    IntFunction<String> formatQuery =
        count ->
            IntStream.range(0, count)
                .mapToObj(index -> "n::numeric + " + index)
                .collect(Collectors.joining(", ", "SELECT ", " FROM generate_series(1, 2048) n"));

    assertThatThrownBy(() -> sql.execute(formatQuery.apply(1_000)))
        .hasMessageContaining("compute shorter or fewer values");
    assertThat(sql.selectRows(formatQuery.apply(100))).hasSize(2_048);
    String members =
        IntStream.range(0, 20_000)
            .mapToObj(index -> "" + 2 * index)
            .collect(Collectors.joining(","));
    assertThat(
            sql.selectRows(
                "SELECT count(*), count(b) FROM generate_series(1, 100) a LEFT JOIN generate_series(1, 100) b ON a = b AND b IN (%1$s) WHERE a + 90 NOT IN (%1$s) OR a <= 10"
                    .formatted(members)))
        .containsExactly("55,5");
  }

  @Test
  void writeOfTheLargestSizeSpansAllShards() throws SQLException {
    sql.execute("CREATE TABLE many (id text PRIMARY KEY, total text)");

    assertThat(sql.execute("INSERT INTO many SELECT n, n FROM generate_series(1, 10000) n"))
        .isEqualTo(10_000);
    assertThat(sql.execute("UPDATE many SET total = total::int + 1")).isEqualTo(10_000);
    sql.execute("INSERT INTO many VALUES (0, 1)");
    sql.assertFailure("54000", "DELETE FROM many");

    assertThat(other.selectRows("SELECT count(*), sum(total::int - id::int) FROM many"))
        .containsExactly("10001,10001");
  }

  @Test
  void jdbcMetadataDescribesATable() throws SQLException {
    sql.execute("CREATE INDEX IF NOT EXISTS totals_by_total ON totals (total)");
    var metadata = sql.connection().getMetaData();

    assertThat(readColumn(metadata.getTables(null, "public", "tot%", null), "TABLE_NAME"))
        .contains("totals");
    assertThat(readColumn(metadata.getColumns(null, "public", "totals", "%"), "IS_NULLABLE"))
        .containsExactly("NO", "NO", "YES");
    assertThat(readColumn(metadata.getPrimaryKeys(null, "public", "totals"), "COLUMN_NAME"))
        .containsExactly("owner", "item");
    assertThat(
            readColumn(metadata.getIndexInfo(null, "public", "totals", false, true), "COLUMN_NAME"))
        .containsExactly("owner", "item", "total");
    assertThat(readColumn(metadata.getImportedKeys(null, "public", "totals"), "PKTABLE_NAME"))
        .isEmpty();
    assertThat(readColumn(metadata.getTypeInfo(), "TYPE_NAME")).contains("text");
    assertThat(readColumn(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "fdrepair");
  }

  @Test
  void viewsCanBeGroupedAndJoined() throws Exception {
    CLUSTER.createDirtyTable("joined");
    CLUSTER.repairTable("joined");

    assertThat(
            sql.selectRows(
                "SELECT t.city, r.old_value, count(*) FROM joined t JOIN fdrepair.rewrites r ON r.key = t.id AND r.table_name = 'joined' GROUP BY 1, 2"))
        .containsExactly("Boston,Bostn,1");
  }

  @Test
  void aggregateSeesPendingWrites() throws SQLException {
    sql.execute("INSERT INTO totals VALUES ('pending', 1, 5)");
    sql.connection().setAutoCommit(false);
    sql.execute("INSERT INTO totals VALUES ('pending', 2, 7)");

    assertThat(sql.selectRows("SELECT sum(total::int) FROM totals WHERE owner LIKE 'pend%'"))
        .containsExactly("12");
  }

  @Test
  void writesTakeExpressionsConditionsAndReturning() throws SQLException {
    assertThat(
            sql.selectRows(
                "INSERT INTO totals SELECT 'w', n, 10 * n FROM generate_series(1, 3) n RETURNING item"))
        .containsExactly("1", "2", "3");
    assertThat(
            sql.selectRows(
                "UPDATE totals SET total = total::int + 1 WHERE owner = 'w' AND total LIKE '2%' RETURNING *"))
        .containsExactly("w,2,21");
    assertThat(
            sql.selectRows(
                "INSERT INTO totals AS t VALUES ('w', 3, 5), ('w', 4, 6) ON CONFLICT (owner, item) DO UPDATE SET total = t.total || excluded.total RETURNING total"))
        .containsExactly("305", "6");
    sql.assertFailure(
        "22012", "DELETE FROM totals WHERE owner = 'w' RETURNING 1 / (total::int - 6)");
    assertThat(sql.selectRows("DELETE FROM totals WHERE owner = 'w' AND total > 9 RETURNING total"))
        .containsExactly("10", "21", "305");
    assertThat(other.selectRows("SELECT item FROM totals WHERE owner = 'w'")).containsExactly("4");
  }

  @Test
  void statementThatReadsATableTwiceSeesWholeTransactions() throws Exception {
    sql.execute("CREATE TABLE equals (id text PRIMARY KEY, n text)");
    sql.execute("INSERT INTO equals SELECT i, 0 FROM generate_series(0, 7) i");
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          thread.submit(() -> {
            for (int index = 1; index <= 150; index++) {
              other.execute("UPDATE equals SET n = ? WHERE id IN (0, 1, 2, 3, 4, 5, 6, 7)", index);
            }
            return null;
          });
      while (!writer.isDone()) {
        assertThat(
                sql.selectRows(
                    "SELECT a.n = b.n FROM equals a, equals b WHERE a.id = 0 AND b.id = 5"))
            .containsExactly("t");
        assertThat(
                sql.selectRows(
                    "SELECT count(*) FROM equals WHERE n = (SELECT n FROM equals WHERE id = 0)"))
            .containsExactly("8");
      }
      writer.get();
    }
  }

  @Test
  void statementThatReadsTwoTablesSeesWholeTransactions() throws Exception {
    for (String table : List.of("debits", "credits")) {
      sql.execute("CREATE TABLE " + table + " (id text PRIMARY KEY, n text)");
      sql.execute("INSERT INTO " + table + " VALUES (1, 0)");
    }

    assertTrueDuringWrites(
        "UPDATE debits SET n = %1$d WHERE id = 1; UPDATE credits SET n = %1$d WHERE id = 1",
        "SELECT d.n = c.n FROM debits d, credits c",
        "SELECT count(*) = 1 FROM debits WHERE n = (SELECT n FROM credits WHERE id = 1)",
        "SELECT (SELECT max(n) FROM debits) = (SELECT max(n) FROM credits)");
  }

  @Test
  void readsOfOneStatementAgreeOnWritesOfOneShard() throws Exception {
    sql.execute("CREATE TABLE counters (id text PRIMARY KEY, n text)");
    sql.execute("INSERT INTO counters VALUES (1, 0)");

    assertTrueDuringWrites(
        "UPDATE counters SET n = %d WHERE id = 1",
        "SELECT a.n = b.n FROM counters a, counters b WHERE a.id = 1 AND b.id = 1",
        "SELECT count(*) = 1 FROM counters WHERE n = (SELECT max(n) FROM counters)",
        "WITH RECURSIVE r (i, n) AS (SELECT 0, NULL::text UNION ALL SELECT i + 1, c.n FROM r, counters c WHERE i < 3)"
            + " SELECT count(DISTINCT n) = 1 FROM r");
  }

  @Test
  void pinnedVersionIsJoinedOnlyUntilItLacksATransaction() throws Exception {
    CLUSTER.createDirtyTable("pinned_left");
    CLUSTER.createDirtyTable("pinned_right");
    String join =
        "SELECT l.city, r.city FROM pinned_left l JOIN pinned_right r USING (id) WHERE id = '3'";
    sql.execute("SET fdrepair.pin_version = on");
    sql.connection().setAutoCommit(false);
    assertThat(sql.selectRows(join)).containsExactly("Bostn,Bostn");

    CLUSTER.repairTable("pinned_left");
    assertThat(sql.selectRows(join)).containsExactly("Bostn,Bostn");

    other.execute(
        "UPDATE pinned_left SET city = 'Salem' WHERE id = 3; UPDATE pinned_right SET city = 'Salem' WHERE id = 3");
    sql.assertFailure("40001", join);
  }

  /** Repeats {@code queries} while another session runs {@code writeFormat} with rising numbers. */
  private void assertTrueDuringWrites(String writeFormat, String... queries) throws Exception {
    var isFinished = new AtomicBoolean();
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          thread.submit(() -> {
            for (int index = 1; !isFinished.get(); index++) {
              other.execute(writeFormat.formatted(index));
            }
            return null;
          });
      try {
        for (int round = 0; round < 20; round++) {
          for (String query : queries) {
            assertThat(sql.selectRows(query)).as(query).containsExactly("t");
          }
        }
      } finally {
        isFinished.set(true);
      }
      writer.get();
    }
  }

  @Test
  void retainedPlansFollowTheirArgumentsTransactionAndTable() throws SQLException {
    sql.execute("CREATE TABLE retained (a text, b text, c text, PRIMARY KEY (a, b))");
    sql.execute("INSERT INTO retained VALUES (1, 2, 'old'), (2, 1, 'other')");
    try (var update =
        sql.connection().prepareStatement("UPDATE retained SET c = ? WHERE b = ? AND a = ?")) {
      String select = "SELECT r.c AS x, a FROM retained r WHERE r.b = ? AND a = ?";
      for (int round = 0; round < 20; round++) {
        if (round == 15) {
          other.execute("DROP TABLE retained");
          other.execute("CREATE TABLE retained (c text, b text, a text, PRIMARY KEY (b, a))");
          other.execute("INSERT INTO retained VALUES ('old', 2, 1), ('other', 1, 2)");
        }
        sql.connection().setAutoCommit(round != 12);
        update.setString(1, round == 13 ? null : "new" + round);
        update.setString(2, "2");
        update.setString(3, "1");

        assertThat(update.executeUpdate()).isEqualTo(1);
        assertThat(sql.selectRows(select, "2", "1"))
            .containsExactly(round == 13 ? "null,1" : "new" + round + ",1");
        assertThat(sql.selectRows(select, "1", "2")).containsExactly("other,2");
        assertThat(sql.selectRows(select, "1", null)).isEmpty();
      }
    }
  }

  @Test
  void concurrentIncrementsAreAllApplied() throws Exception {
    String increment =
        "INSERT INTO totals VALUES ('counter', 1, 1) ON CONFLICT (owner, item) DO UPDATE SET total = totals.total::int + 1";
    try (var threads = Executors.newFixedThreadPool(2)) {
      List<Future<Integer>> results = new ArrayList<>();
      for (SqlClient client : List.of(sql, other)) {
        results.add(
            threads.submit(() -> {
              int rowCount = 0;
              for (int index = 0; index < 30; index++) {
                rowCount += client.execute(increment);
              }
              return rowCount;
            }));
      }
      assertThat(results.getFirst().get() + results.getLast().get()).isEqualTo(60);
    }
    assertThat(sql.selectRows("SELECT total FROM totals WHERE owner = 'counter'"))
        .containsExactly("60");
  }

  private static List<String> readColumn(ResultSet rows, String column) throws SQLException {
    List<String> cells = new ArrayList<>();
    try (rows) {
      while (rows.next()) {
        cells.add(rows.getString(column));
      }
    }
    return cells;
  }
}
