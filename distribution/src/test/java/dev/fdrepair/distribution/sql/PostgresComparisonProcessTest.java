package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.type.DefinitionFile;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGStatement;

/**
 * Runs the same queries on a cluster and on PostgreSQL. {@code -Dsql.queries=N -Dsql.seed=S} select
 * the random ones.
 */
class PostgresComparisonProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  private static final RandomQueries QUERIES = new RandomQueries(Long.getLong("sql.seed", 1));

  /** The digits that a quotient or a sum of doubles has in common. */
  private static final MathContext PRECISION = new MathContext(11);

  @AutoClose private static PostgresServer server;
  @AutoClose private static SqlClient postgres;
  @AutoClose private static SqlClient fdrepair;

  @BeforeAll
  static void loadTables() throws Exception {
    server = PostgresServer.start();
    postgres = server.connect();
    fdrepair = CLUSTER.connect(0, Role.ADMIN);
    String claims = QUERIES.generateClaims(600);
    for (SqlClient sql : List.of(postgres, fdrepair)) {
      sql.execute(
          "CREATE TABLE claims (id text PRIMARY KEY, name text, state text, day text, amount text, units text, \"Tags\" text, until text, dirty text)");
      sql.execute("CREATE TABLE states (state text PRIMARY KEY, region text, rate text)");
      sql.copyIn("COPY claims FROM STDIN CSV", claims);
      sql.copyIn("COPY states FROM STDIN CSV", "MA,east,3\nNH,east,1\nTX,south,5\nWY,,2\n");
      sql.execute("SET TimeZone = 'America/New_York'");
    }
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void queryHasTheSameResultOrErrorCode(String query) {
    assertThat(describeOutcome(fdrepair, query, false))
        .isEqualTo(describeOutcome(postgres, query, false));
  }

  @Test
  void randomQueriesHaveTheSameResults() {
    List<String> differences = new ArrayList<>();
    int queryCount = Integer.getInteger("sql.queries", 400);
    int errorCount = 0;
    for (int index = 0; index < queryCount; index++) {
      String query = QUERIES.generateQuery();
      boolean isBinary = index % 2 == 1;
      List<String> expected =
          describeOutcome(postgres, RandomQueries.replaceDirtyCells(query), isBinary);
      // Whether an invalid value is evaluated depends on the plan.
      if (expected.getFirst().startsWith("error")) {
        errorCount++;
        continue;
      }
      List<String> actual = describeOutcome(fdrepair, query, isBinary);
      if (!actual.equals(expected)) {
        differences.add(
            "%n%s%n  expected %s%n  got %s"
                .formatted(
                    query,
                    Iterables.limit(Sets.difference(Set.copyOf(expected), Set.copyOf(actual)), 2),
                    Iterables.limit(Sets.difference(Set.copyOf(actual), Set.copyOf(expected)), 2)));
      }
    }
    assertThat(differences).isEmpty();
    assertThat(errorCount).isLessThan(queryCount / 20);
  }

  @Test
  void binaryResultsHaveTheSameValues() throws SQLException {
    String query =
        "SELECT 1::int2, 2, 3::int8, 1.5::float4, 2.5::float8, -12345.0670, 0.0001, 0::numeric, true, date '2026-01-31', timestamp '1999-01-31 10:00:00.5',"
            + " timestamptz '2026-07-01 10:00', time '10:30', ARRAY[1, NULL], ARRAY['a b', 'NULL']";
    for (int execution = 0; execution < 8; execution++) {
      assertThat(fdrepair.selectRows(query)).isEqualTo(postgres.selectRows(query));
    }
  }

  @Test
  void upsertStoresOneTimeInAllRows() throws SQLException {
    fdrepair.execute("CREATE TABLE synced (id text PRIMARY KEY, synced_at text)");
    fdrepair.execute("INSERT INTO synced VALUES ('1', NULL), ('2', NULL)");
    fdrepair.execute(
        "INSERT INTO synced VALUES ('1', now()), ('2', now()), ('3', now()) ON CONFLICT (id) DO UPDATE SET synced_at = now()");

    assertThat(fdrepair.selectRows("SELECT count(DISTINCT synced_at) FROM synced"))
        .containsExactly("1");
  }

  private static List<String> listQueries() {
    return DefinitionFile.readDefinitions(PostgresComparisonProcessTest.class, "queries.sql");
  }

  private static ResultSet executeQuery(Statement statement, String query, boolean isBinary)
      throws SQLException {
    // A negative threshold makes pgjdbc request binary results at once.
    statement.unwrap(PGStatement.class).setPrepareThreshold(isBinary ? -1 : 0);
    return statement.executeQuery(query);
  }

  /** Returns the columns and then the rows, which are sorted unless the query orders them. */
  private static List<String> describeOutcome(SqlClient sql, String query, boolean isBinary) {
    List<String> lines = new ArrayList<>();
    try (var statement = sql.connection().createStatement();
        ResultSet rows = executeQuery(statement, query, isBinary)) {
      var columns = rows.getMetaData();
      var header = new StringJoiner(", ");
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        header.add(columns.getColumnLabel(column) + " " + columns.getColumnType(column));
      }
      while (rows.next()) {
        var line = new StringJoiner("|");
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          String text = rows.getString(column);
          boolean isInexact =
              columns.getColumnType(column) == Types.NUMERIC
                  || columns.getColumnType(column) == Types.DOUBLE;
          line.add(
              text != null && isInexact
                  ? new BigDecimal(text)
                      .setScale(9, RoundingMode.HALF_UP)
                      .round(PRECISION)
                      .stripTrailingZeros()
                      .toPlainString()
                  : String.valueOf(text));
        }
        lines.add(line.toString());
      }
      if (!query.matches("(?s).* ORDER BY (?!.*\\) FROM )(?!c.id\\)).*")) {
        Collections.sort(lines);
      }
      lines.addFirst(header.toString());
      return lines;
    } catch (SQLException failure) {
      return List.of("error " + failure.getSQLState());
    }
  }
}
