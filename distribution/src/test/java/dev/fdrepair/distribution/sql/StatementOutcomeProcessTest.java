package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.read.ReadHistory;
import dev.fdrepair.testkit.read.ReadWorkload;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement reports agrees with what it has read and written. */
@Timeout(120)
class StatementOutcomeProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @AutoClose private SqlClient sql;
  @AutoClose private SqlClient other;

  @BeforeEach
  void createTable() throws SQLException {
    sql = CLUSTER.connect(0, Role.WRITER);
    other = CLUSTER.connect(1, Role.ADMIN);
    other.execute("DROP TABLE IF EXISTS jobs");
    other.execute("CREATE TABLE jobs (id text PRIMARY KEY, state text)");
    other.execute("INSERT INTO jobs VALUES (1, 0), (2, 0)");
  }

  @Test
  void preparedWriteAppliesOnceAfterItsResultHasGainedAColumn() throws SQLException {
    try (var update =
        sql.connection()
            .prepareStatement(
                "UPDATE jobs SET state = state::int + 1 WHERE id = '1'",
                Statement.RETURN_GENERATED_KEYS)) {
      for (int index = 0; index < 10; index++) {
        if (index == 8) {
          other.execute("ALTER TABLE jobs ADD COLUMN note text");
        }
        assertThat(update.executeUpdate()).isOne();
      }
    }

    assertThat(sql.selectRows("SELECT state FROM jobs WHERE id = '1'")).containsExactly("10");
  }

  @Test
  void writeWhoseResultCannotBeSentIsNotApplied() throws SQLException {
    try (var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.WRITER)) {
      client.openTable("jobs").put(Key.of("2"), Map.of("state", "a\0b"));
    }

    sql.assertFailure("22021", "DELETE FROM jobs RETURNING *");

    assertThat(sql.selectRows("SELECT id FROM jobs")).containsExactly("1", "2");
  }

  @Test
  void rowThatCannotBeEncodedLeavesNoPartOfAMessage() throws Exception {
    try (var client = WireClient.connect(CLUSTER.getDirectory())) {
      client.sendMessage('P', "\0SELECT 'first', indkey FROM pg_index\0\0\0");
      // The last field selects the binary format, which this type lacks, for all columns.
      client.sendMessage('B', "\0".repeat(6) + "\0\1\0\1");
      client.sendMessage('E', "\0".repeat(5));
      client.sendMessage('S', "");

      assertThat(client.readBatch()).containsExactly("1", "2", "E0A000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id IN (%s) AND state = '0'", "id IN (%s) AND state NOT IN (%<s)"})
  void conditionOfManyKeysIsNotChargedToEachRow(String condition) throws SQLException {
    List<String> keys = IntStream.range(0, 400).mapToObj("'%036d'"::formatted).toList();
    other.execute(
        "INSERT INTO jobs VALUES "
            + keys.stream().map("(%s, 0)"::formatted).collect(Collectors.joining(", ")));
    other.execute("UPDATE jobs SET state = %s WHERE id = %<s".formatted(keys.getFirst()));

    assertThat(
            sql.execute(
                "UPDATE jobs SET state = 'done' WHERE "
                    + condition.formatted(String.join(", ", keys))))
        .isEqualTo(keys.size() - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE jobs SET state = 'closed' WHERE id = '2'",
        "INSERT INTO jobs (id, state) VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET state = excluded.state",
        "INSERT INTO jobs (id) VALUES (3) RETURNING id",
        "SELECT id FROM jobs WHERE 1 = 0"
      })
  void transactionHasTheColumnsThatWereAddedBeforeIt(String firstStatement) throws SQLException {
    assertThat(sql.selectRows("SELECT * FROM jobs WHERE id = '1'")).containsExactly("1,0");
    other.execute("ALTER TABLE jobs ADD COLUMN note text");
    other.execute("UPDATE jobs SET note = 'added'");
    sql.connection().setAutoCommit(false);

    sql.execute(firstStatement);

    assertThat(sql.selectRows("SELECT * FROM jobs WHERE id = '1'")).containsExactly("1,0,added");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE jobs SET state = 'closed' WHERE id IN ('1', '3')",
        "DELETE FROM jobs WHERE id IN ('1', '3') AND state <> 'locked'",
        "UPDATE jobs SET state = 'closed' WHERE id = '3'; SELECT 1; DELETE FROM jobs WHERE id = '1'"
      })
  void skippedChangeConflictsOnlyWithALoadThatWouldHaveLetItApply(String statement)
      throws Exception {
    sql.connection().setAutoCommit(false);
    sql.execute(statement);
    other.copyIn("COPY jobs FROM STDIN CSV", "1,loaded\n4,loaded\n");
    sql.connection().commit();

    other.copyIn("COPY jobs FROM STDIN CSV", "1,loaded\n");
    sql.execute(statement);
    other.copyIn("COPY jobs FROM STDIN CSV", "1,loaded\n3,loaded\n");

    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @Test
  void skippedChangeOfADroppedTableIsAConflict() throws SQLException {
    sql.connection().setAutoCommit(false);
    sql.execute("DELETE FROM jobs WHERE id IN ('1', '3')");
    other.execute("DROP TABLE jobs");

    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @Test
  void repeatedKeyOfAnInsertIsNoConflictAfterALoad() throws Exception {
    sql.execute("SELECT * FROM jobs");
    other.copyIn("COPY jobs FROM STDIN CSV", "1,loaded\n");

    assertThat(
            sql.selectRows(
                "INSERT INTO jobs VALUES (7, 'a'), (7, 'b'), (1, 'c') ON CONFLICT DO NOTHING RETURNING *"))
        .containsExactly("7,a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES (1, (SELECT state::int + 1 FROM jobs WHERE id = '1'))",
        "SELECT id, state::int + 1 FROM jobs WHERE id = '1'"
      })
  void cellThatTheSourceOfAnUpsertNamesIsAConditionOfTheWrite(String source) throws SQLException {
    String upsert =
        "INSERT INTO jobs " + source + " ON CONFLICT (id) DO UPDATE SET state = excluded.state";
    sql.connection().setAutoCommit(false);
    sql.execute(upsert);
    other.execute(upsert);

    SqlClient.assertSqlState("40001", sql.connection()::commit);
    assertThat(other.selectRows("SELECT * FROM jobs")).containsExactly("1,1", "2,0");
  }

  @Test
  void uncorrelatedSubqueryOfAnUpsertRunsOnce() throws SQLException {
    sql.execute(
        "INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = (SELECT random())");
    assertThat(sql.selectRows("SELECT DISTINCT state FROM jobs")).hasSize(1);

    sql.execute(
        "INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = (SELECT random() + length(excluded.id))");
    assertThat(sql.selectRows("SELECT DISTINCT state FROM jobs")).hasSize(2);
    sql.assertFailure(
        "0A000",
        "INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = ARRAY(SELECT random())");
  }

  @Test
  void bulkWritesKeepTheDigitsOfNumerics() throws SQLException {
    sql.execute("INSERT INTO jobs SELECT k, k * 2 FROM unnest('{7.1, 7.10}'::numeric[]) k");
    sql.execute(
        "UPDATE jobs SET state = CASE id WHEN '1' THEN 7 ELSE 0.120 END WHERE id IN (1, 2)");

    assertThat(sql.selectRows("SELECT id, state FROM jobs ORDER BY id"))
        .containsExactly("1,7", "2,0.120", "7.1,14.2", "7.10,14.20");
  }

  @Test
  void cursorAfterSplitsPrecedesTheChangesThatTheyLack() throws Exception {
    sql.connection().setAutoCommit(false);
    sql.execute("SELECT fdrepair.split_table('jobs')");
    other.copyIn("COPY jobs FROM STDIN CSV", "1,loaded\n");
    String cursor = sql.selectRows("SELECT fdrepair.change_cursor('jobs')").getFirst();

    assertThat(other.selectRows("SELECT * FROM fdrepair.changes('jobs', ?)", cursor))
        .containsExactly("upsert,1,loaded");
  }

  @Test
  void subqueryOfAnUpsertDoesNotSeeItsEarlierRows() throws SQLException {
    sql.execute(
        "INSERT INTO jobs VALUES (3, 5), (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET state = jobs.state::int + 1 + (SELECT sum(state::int) FROM jobs)");

    assertThat(sql.selectRows("SELECT * FROM jobs")).containsExactly("1,1", "2,1", "3,5");
  }

  @Test
  void cellThatOnlyASubqueryNamesIsAConditionOfTheWrite() throws SQLException {
    sql.connection().setAutoCommit(false);
    sql.execute(
        "UPDATE jobs SET state = 'mine' WHERE id = (SELECT min(id) FROM jobs WHERE state = '0')");
    other.execute("UPDATE jobs SET state = 'other' WHERE id = '1'");

    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING RETURNING id",
        "INSERT INTO jobs SELECT 3 FROM jobs WHERE id = '3'"
      })
  void insertOfNoRowRequiresThePinnedVersion(String statement) throws Exception {
    sql.execute("SET fdrepair.pin_version = on");
    sql.connection().setAutoCommit(false);
    sql.execute("SELECT * FROM jobs");
    other.copyIn("COPY jobs FROM STDIN CSV", "3,loaded\n");
    other.execute("DELETE FROM jobs WHERE id = '1'");

    sql.execute(statement);

    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @Test
  void deleteByKeysKeepsToItsSplit() throws SQLException {
    sql.connection().setAutoCommit(false);
    int rowCount = 0;
    for (String split : sql.selectRows("SELECT unnest(fdrepair.split_table('jobs'))")) {
      int expectedCount = other.selectRows("SELECT id FROM jobs WHERE " + split).size();
      assertThat(other.execute("DELETE FROM jobs WHERE id IN ('1', '2') AND " + split))
          .isEqualTo(expectedCount);
      rowCount += expectedCount;
    }

    assertThat(rowCount).isEqualTo(2);
  }

  @Test
  void splitOfItsOwnTableCannotOverwriteALaterWrite() throws SQLException {
    sql.connection().setAutoCommit(false);
    List<String> splits = sql.selectRows("SELECT unnest(fdrepair.split_table('jobs'))");
    other.execute("UPDATE jobs SET state = 100");

    for (String write :
        List.of(
            "INSERT INTO jobs SELECT id, state::int + 1 FROM jobs WHERE %s ON CONFLICT (id) DO UPDATE SET state = excluded.state",
            "UPDATE jobs SET state = (SELECT max(state::int) + 1 FROM jobs WHERE %s) WHERE id = '1'",
            "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE state = '0' AND %s)")) {
      splits.forEach(split -> other.assertFailure("0A000", write.formatted(split)));
    }
    assertThat(other.selectRows("SELECT state FROM jobs")).containsExactly("100", "100");
  }

  @Test
  void valuesOfAnInsertSeeItsWith() throws SQLException {
    assertThat(
            sql.selectRows(
                "INSERT INTO jobs WITH c AS (SELECT count(*) AS n FROM jobs) VALUES (3, (SELECT n FROM c)) RETURNING state"))
        .containsExactly("2");
  }

  @Test
  void splitHasTheSameRowsInEachReference() throws SQLException {
    sql.connection().setAutoCommit(false);
    List<String> splits = sql.selectRows("SELECT unnest(fdrepair.split_table('jobs'))");
    other.execute("UPDATE jobs SET state = 'later' WHERE id = '1'");
    other.execute("CREATE TABLE IF NOT EXISTS job_states (state text PRIMARY KEY)");

    List<String> rows = new ArrayList<>();
    for (String split : splits) {
      rows.addAll(
          other.selectRows(
              "SELECT * FROM jobs WHERE state NOT IN (SELECT state FROM job_states) AND " + split));
    }

    assertThat(rows).containsExactlyInAnyOrder("1,0", "2,0");
  }

  @Test
  void historyOfReadsKeepsEveryPromise() throws SQLException {
    try (var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN);
        var pool = new JdbcConnectionPool(CLUSTER.getDirectory(), /* connectionsPerNode= */ 3)) {
      ReadWorkload workload = ReadWorkload.start(client, "teams", 1, pool);
      while (!workload.hasFailed() && !isSufficient(workload.getHistory())) {
        client.getEnvironment().scheduler().sleep(Duration.ofMillis(200));
      }
      ReadHistory history = workload.finish();

      assertThat(history.findViolations()).as("%s", history).isEmpty();
    }
  }

  private static boolean isSufficient(ReadHistory history) {
    return history.listReadKinds().size() == 8
        && history.reads().size() >= 150
        && history.columnAdditions().size() >= 2
        && history.violationCounts().size() >= 3;
  }
}
