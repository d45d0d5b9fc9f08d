package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.fdrepair.rpc.Role;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Scans that are long enough for decoded dictionaries and large writes, against PostgreSQL's. */
@Timeout(120)
class LongResultsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  private static final int ROW_COUNT = 66_000;

  private static final List<@Nullable String> RARE_CELLS =
      Arrays.asList(
          null,
          "",
          "none",
          "a,b",
          "a\"b",
          "a\\b",
          "a\nb",
          "a\tb",
          "\u007f",
          "é😀",
          "x".repeat(7),
          "x".repeat(8),
          "x".repeat(15),
          "x".repeat(16),
          "x".repeat(126),
          "x".repeat(127),
          "x".repeat(255));

  @AutoClose private static PostgresServer server;
  @AutoClose private static SqlClient postgres;
  @AutoClose private static SqlClient fdrepair;

  @BeforeAll
  static void loadTable() throws Exception {
    server = PostgresServer.start();
    postgres = server.connect();
    fdrepair = CLUSTER.connect(0, Role.ADMIN);
    String data = generateRows();
    for (SqlClient sql : List.of(postgres, fdrepair)) {
      sql.execute(
          "CREATE TABLE long_results (id text PRIMARY KEY, narrow text, wide text, mixed text, repeated text)");
      sql.copyIn("COPY long_results FROM STDIN (FORMAT csv, QUOTE '\"')", data);
      sql.execute(
          "UPDATE long_results SET narrow = repeat(id, 3000), wide = NULL WHERE id LIKE '%9999'");
      sql.execute("DELETE FROM long_results WHERE id LIKE '%777'");
      sql.connection().setAutoCommit(false);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "long_results TO STDOUT",
        "long_results TO STDOUT CSV",
        "long_results (narrow) TO STDOUT",
        "long_results (wide, id) TO STDOUT (FORMAT csv, NULL 'none')",
        "long_results (repeated, mixed) TO STDOUT (DELIMITER E'\\x7f', NULL '-')"
      })
  void copyHasTheSameMessages(String arguments) throws SQLException {
    assertSameRows(copyRows(fdrepair, arguments), copyRows(postgres, arguments));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 333})
  void fetchesHaveTheSameRows(int fetchSize) throws SQLException {
    assertSameRows(fetchRows(fdrepair, fetchSize), fetchRows(postgres, 0));
  }

  private static String generateRows() {
    var random = new SplittableRandom(1);
    var data = new StringBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      List<@Nullable String> cells = new ArrayList<>();
      cells.add(Integer.toString(row));
      cells.add(Integer.toString(random.nextInt(9_000)));
      cells.add("phone " + random.nextInt(1_000_000_000));
      cells.add("m".repeat(random.nextInt(30)) + random.nextInt(500));
      cells.add(random.nextInt(9) == 0 ? null : "state " + random.nextInt(20));
      if (random.nextInt(100) == 0) {
        cells.set(
            random.nextInt(1, cells.size()), RARE_CELLS.get(random.nextInt(RARE_CELLS.size())));
      }
      data.append(
          cells.stream()
              .map(cell -> cell == null ? "" : '"' + cell.replace("\"", "\"\"") + '"')
              .collect(joining(",", "", "\n")));
    }
    return data.toString();
  }

  private static <T> void assertSameRows(Multiset<T> actual, Multiset<T> expected) {
    assertThat(Iterables.limit(Multisets.difference(actual, expected), 3)).isEmpty();
    assertThat(actual.size()).isEqualTo(expected.size()).isGreaterThan(ROW_COUNT / 2);
  }

  private static Multiset<String> copyRows(SqlClient sql, String arguments) throws SQLException {
    CopyOut copy =
        sql.connection().unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + arguments);
    Multiset<String> messages = HashMultiset.create();
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      messages.add(new String(row, UTF_8));
    }
    return messages;
  }

  private static Multiset<List<String>> fetchRows(SqlClient sql, int fetchSize)
      throws SQLException {
    Multiset<List<String>> rows = HashMultiset.create();
    try (Statement statement = sql.connection().createStatement()) {
      statement.setFetchSize(fetchSize);
      ResultSet result = statement.executeQuery("SELECT * FROM long_results");
      while (result.next()) {
        String[] cells = new String[result.getMetaData().getColumnCount()];
        for (int index = 0; index < cells.length; index++) {
          cells[index] = result.getString(index + 1);
        }
        rows.add(Arrays.asList(cells));
      }
    }
    return rows;
  }
}
