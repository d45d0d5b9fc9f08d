package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.ClientKind;
import dev.fdrepair.testkit.history.History;
import dev.fdrepair.testkit.history.HistoryChecker;
import dev.fdrepair.testkit.history.HistoryOptions;
import dev.fdrepair.testkit.history.HistoryTable;
import dev.fdrepair.testkit.history.HistoryWorkload;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.history.WriteRecord;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class TransactionsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @AutoClose private SqlClient sql;
  @AutoClose private SqlClient other;

  @BeforeEach
  void connect() throws SQLException {
    other = CLUSTER.connect(1, Role.ADMIN);
    other.execute(
        "CREATE TABLE IF NOT EXISTS items (owner text, item text, note text, PRIMARY KEY (owner, item)) PARTITION BY HASH (owner)");
    sql = CLUSTER.connect(0, Role.WRITER);
    sql.connection().setAutoCommit(false);
  }

  @Test
  void pendingWritesAreVisibleOnlyToTheirTransaction() throws SQLException {
    String query = "SELECT item, note FROM items WHERE owner = 'a'";
    other.execute("INSERT INTO items VALUES ('a', 1, 'old'), ('a', 2, 'old'), ('a', 3, 'old')");
    sql.execute("UPDATE items SET note = 'new' WHERE owner = 'a' AND item = 1");
    sql.execute("DELETE FROM items WHERE owner = 'a' AND item = 2");
    sql.execute("INSERT INTO items VALUES ('a', 4, 'new')");

    assertThat(sql.selectRows(query)).containsExactly("1,new", "3,old", "4,new");
    assertThat(sql.selectRows("SELECT count(*) FROM items WHERE owner = 'a' AND note = 'new'"))
        .containsExactly("2");
    assertThat(other.selectRows(query)).containsExactly("1,old", "2,old", "3,old");
    sql.connection().commit();
    assertThat(other.selectRows(query)).containsExactly("1,new", "3,old", "4,new");
  }

  @Test
  void commitWritesNothingIfAConditionNoLongerHolds() throws SQLException {
    other.execute("INSERT INTO items VALUES ('b', 1, 'old')");
    sql.execute("INSERT INTO items VALUES ('b', 2, 'new')");
    String update = "UPDATE items SET note = ? WHERE owner = 'b' AND item = 1 AND note = 'old'";
    assertThat(sql.execute(update, "second")).isOne();
    assertThat(other.execute(update, "first")).isOne();

    SqlClient.assertSqlState("40001", sql.connection()::commit);
    assertThat(sql.selectRows("SELECT note FROM items WHERE owner = 'b'")).containsExactly("first");
  }

  @Test
  void commitToAReplacedTableFailsAndCanBeRepeated() throws SQLException {
    String creation = "CREATE TABLE recreated (id text PRIMARY KEY, city text)";
    String upsert =
        "INSERT INTO recreated VALUES (1, 'Boston') ON CONFLICT (id) DO UPDATE SET city = excluded.city";
    other.execute(creation);
    assertThat(sql.selectRows("SELECT * FROM recreated")).isEmpty();
    sql.connection().commit();
    other.execute("DROP TABLE recreated");
    other.execute(creation);
    sql.execute(upsert);
    sql.connection().commit();

    sql.execute(upsert);
    other.execute("DROP TABLE recreated");
    other.execute(creation);
    SqlClient.assertSqlState("40001", sql.connection()::commit);
    assertThat(other.selectRows("SELECT * FROM recreated")).isEmpty();
    sql.execute(upsert);
    sql.connection().commit();
    assertThat(other.selectRows("SELECT * FROM recreated")).containsExactly("1,Boston");

    sql.execute(upsert);
    other.execute("DROP TABLE recreated");
    other.execute(creation);
    sql.assertFailure("40001", "INSERT INTO recreated VALUES (1, 'Salem')");
  }

  @Test
  void transactionScansAndCountsItsManyWrites() throws SQLException {
    other.execute("INSERT INTO items VALUES ('h', 'kept', 'many'), ('h', 'deleted', 'many')");
    other.execute("INSERT INTO items VALUES ('i', 'kept', 'many')");
    sql.execute("DELETE FROM items WHERE owner = 'h' AND item = 'deleted'");
    for (int item = 0; item < 600; item++) {
      sql.execute("INSERT INTO items VALUES ('h', ?, 'many')", item);
    }

    assertThat(sql.selectRows("SELECT count(*) FROM items WHERE owner = 'h'"))
        .containsExactly("601");
    assertThat(sql.selectRows("SELECT count(*) FROM items WHERE note = 'many'"))
        .containsExactly("602");
    assertThat(sql.selectRows("SELECT * FROM items WHERE note = 'many'"))
        .hasSize(602)
        .doesNotHaveDuplicates();
    assertThat(sql.selectRows("SELECT item FROM items WHERE owner = 'h' AND item > 'a' LIMIT 1"))
        .containsExactly("kept");
  }

  @Test
  void rollbackToASavepointClosesOnlyLaterCursors() throws SQLException {
    sql.execute("INSERT INTO items VALUES ('j', 'kept')");
    sql.execute("DECLARE earlier CURSOR FOR SELECT item FROM items WHERE owner = 'j'");
    sql.execute("SAVEPOINT first");
    sql.execute("INSERT INTO items VALUES ('j', 'discarded')");
    sql.execute("DECLARE later CURSOR FOR SELECT item FROM items WHERE owner = 'j'");
    sql.execute("ROLLBACK TO first");

    assertThat(sql.selectRows("FETCH ALL FROM earlier")).containsExactly("kept");
    sql.assertFailure("34000", "FETCH ALL FROM later");
  }

  @Test
  void arrayElementKeepsItsControlCharacters() throws SQLException {
    other.execute("INSERT INTO items VALUES ('k', '17'), ('k', '18'), ('k', ?)", "17\032");

    other.execute("DELETE FROM items WHERE owner = 'k' AND item = ANY(?)", "{17\032, 18 \t}");

    assertThat(other.selectRows("SELECT item FROM items WHERE owner = 'k'")).containsExactly("17");
  }

  @Test
  void transactionWritesSeveralPartitionsAndTables() throws Exception {
    CLUSTER.createDirtyTable("second");
    sql.execute("INSERT INTO items VALUES ('c', 1), ('d', 1)");
    sql.execute("UPDATE second SET city = 'Salem' WHERE city LIKE 'Bos%'");
    sql.execute("SAVEPOINT complete");
    sql.execute("DELETE FROM second");
    sql.execute("ROLLBACK TO complete");
    assertThat(other.selectRows("SELECT * FROM items WHERE owner IN ('c', 'd')")).isEmpty();

    sql.execute("COMMIT");

    assertThat(other.selectRows("SELECT * FROM items WHERE owner IN ('c', 'd')")).hasSize(2);
    assertThat(other.selectRows("SELECT city FROM second"))
        .containsExactly("Salem", "Salem", "Salem");
  }

  @Test
  void conflictInOneTableDiscardsTheWritesToAnother() throws Exception {
    CLUSTER.createDirtyTable("conflicting");
    sql.execute("INSERT INTO items VALUES ('x', 1), ('y', 1), ('z', 1)");
    sql.execute("UPDATE conflicting SET city = city || '!'");
    other.execute("UPDATE conflicting SET city = 'Salem' WHERE id = 2");

    sql.assertFailure("40001", "COMMIT");

    assertThat(other.selectRows("SELECT * FROM items WHERE owner IN ('x', 'y', 'z')")).isEmpty();
    assertThat(other.selectRows("SELECT * FROM conflicting WHERE city LIKE '%!'")).isEmpty();
  }

  @Test
  void statementAndBatchWithADuplicateKeyWriteNothing() throws SQLException {
    other.assertFailure("23505", "INSERT INTO items VALUES ('e', 1), ('e', 1)");
    other.assertFailure(
        "23505", "INSERT INTO items VALUES ('e', 1); INSERT INTO items VALUES ('e', 1)");
    assertThat(other.selectRows("SELECT * FROM items WHERE owner = 'e'")).isEmpty();
  }

  @Test
  void longJdbcBatchIsAtomicOnlyWithoutAutocommit() throws SQLException {
    assertThat(executeFailingBatch(sql, "l", 300)).isZero();
    sql.connection().rollback();
    assertThat(other.selectRows("SELECT * FROM items WHERE owner = 'l'")).isEmpty();

    assertThat(executeFailingBatch(other, "l", 300)).isEqualTo(255);
    assertThat(other.selectRows("SELECT * FROM items WHERE owner = 'l'")).hasSize(255);
  }

  @Test
  void updateCountsOfANonAtomicBatchMatchWhatWasCommitted() throws SQLException {
    other.execute("SET fdrepair.atomic_batches = off");

    assertThat(executeFailingBatch(other, "m", 3)).isZero();
    assertThat(other.selectRows("SELECT * FROM items WHERE owner = 'm'")).isEmpty();
    assertThat(executeFailingBatch(other, "m", 300)).isEqualTo(255);
    assertThat(other.selectRows("SELECT * FROM items WHERE owner = 'm'")).hasSize(255);
  }

  @Test
  void nonAtomicBatchIsDividedAtTheLimitsOfATransaction() throws SQLException {
    other.execute("SET fdrepair.atomic_batches = off");
    try (var batch = other.connection().createStatement()) {
      batch.addBatch("CREATE TABLE long_batch (id text PRIMARY KEY)");
      batch.addBatch("INSERT INTO long_batch SELECT * FROM generate_series(1, 6000)");
      batch.addBatch("INSERT INTO long_batch SELECT * FROM generate_series(6001, 12000)");
      batch.addBatch("ALTER TABLE long_batch ADD note text");
      for (int index = 0; index < 4; index++) {
        batch.addBatch(
            "UPDATE long_batch SET note = repeat('x', 20000) WHERE id::int %% 200 = %d"
                .formatted(index));
      }

      assertThat(batch.executeBatch()).containsExactly(0, 6000, 6000, 0, 60, 60, 60, 60);
    }
    assertThat(other.selectRows("SELECT count(*), count(note) FROM long_batch"))
        .containsExactly("12000,240");
  }

  @Test
  void errorOfADividedBatchNamesTheCommittedStatements() throws SQLException {
    other.execute("SET fdrepair.atomic_batches = off");
    try (var batch = other.connection().createStatement()) {
      batch.addBatch("INSERT INTO items SELECT 'long', * FROM generate_series(1, 6000)");
      batch.addBatch("INSERT INTO items SELECT 'long', * FROM generate_series(6001, 12000)");
      batch.addBatch("INSERT INTO items VALUES ('long', 1)");

      BatchUpdateException failure = assertThrows(BatchUpdateException.class, batch::executeBatch);

      assertThat(failure.getSQLState()).isEqualTo("40003");
      assertThat(failure.getMessage()).contains("the first 1 statements", "23505");
    }
    assertThat(other.selectRows("SELECT count(*) FROM items WHERE owner = 'long'"))
        .containsExactly("6000");
    other.assertFailure("23505", "INSERT INTO items VALUES ('long', 1)");
  }

  @Test
  void conditionThatFailsOnAnOutdatedVersionIsAConflict() throws Exception {
    CLUSTER.createDirtyTable("outdated");
    sql.execute("SET fdrepair.pin_version = on");
    assertThat(sql.selectRows("SELECT id FROM outdated")).hasSize(3);
    CLUSTER.repairTable("outdated");
    other.execute("DELETE FROM outdated WHERE id = 1");
    other.execute("INSERT INTO outdated VALUES (4)");

    assertThat(sql.execute("DELETE FROM outdated WHERE id = 4")).isZero();
    sql.execute("SAVEPOINT first");
    sql.assertFailure("40001", "INSERT INTO outdated VALUES (1)");
    sql.execute("ROLLBACK TO first");
    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @Test
  void skippedWriteThatWasRolledBackIsNoConflict() throws Exception {
    CLUSTER.createDirtyTable("skipped");
    assertThat(sql.selectRows("SELECT id FROM skipped")).hasSize(3);
    CLUSTER.repairTable("skipped");
    sql.execute("SAVEPOINT first");
    assertThat(sql.execute("DELETE FROM skipped WHERE id = 4")).isZero();
    sql.execute("ROLLBACK TO first");

    assertThatCode(sql.connection()::commit).doesNotThrowAnyException();
  }

  @Test
  void scanWithAPendingWriteSeesAnAtomicWriteWhole() throws SQLException {
    other.execute(
        "CREATE TABLE amounts (policy text, claim text, amount text, note text, PRIMARY KEY (policy, claim)) PARTITION BY HASH (policy)");
    other.execute("INSERT INTO amounts VALUES (1, 'a', 'old'), (1, 'b', 'old')");
    sql.execute("UPDATE amounts SET note = 'pending' WHERE policy = 1 AND claim = 'a'");
    sql.execute("DECLARE claims CURSOR FOR SELECT amount, note FROM amounts WHERE policy = '1'");
    sql.execute("DELETE FROM amounts WHERE policy = 1 AND claim = 'b'");

    other.execute("UPDATE amounts SET amount = 'new' WHERE policy = 1 AND claim IN ('a', 'b')");

    assertThat(sql.selectRows("FETCH ALL FROM claims")).containsExactly("new,null", "new,pending");
    assertThat(sql.selectRows("SELECT amount FROM amounts WHERE note = 'pending'"))
        .containsExactly("new");
  }

  @Test
  void cursorCannotContinueAfterAFailedFetch() throws SQLException {
    try (var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.WRITER)) {
      other.execute("CREATE TABLE unsendable (id text PRIMARY KEY)");
      client.openTable("unsendable").put(Key.of("\0"), Map.of());
    }
    sql.execute("DECLARE ids CURSOR FOR SELECT id FROM unsendable");
    sql.execute("SAVEPOINT first");
    sql.assertFailure("22021", "FETCH ALL FROM ids");
    sql.execute("ROLLBACK TO first");

    sql.assertFailure("55000", "FETCH ALL FROM ids");
  }

  @Test
  void refusedBeginFailsTheStatementsAfterIt() throws SQLException {
    other.assertFailure("0A000", "BEGIN ISOLATION LEVEL SERIALIZABLE");
    other.assertFailure("25P02", "INSERT INTO items VALUES ('n', 1)");
    other.execute("COMMIT");

    assertThat(other.selectRows("SELECT * FROM items WHERE owner = 'n'")).isEmpty();
  }

  @Test
  void rollbackDiscardsCopy() throws Exception {
    assertThat(sql.copyIn("COPY items FROM STDIN CSV", "f,1,new\n")).isOne();
    sql.assertFailure("0A000", "SELECT * FROM items");
    sql.connection().rollback();
    assertThat(sql.selectRows("SELECT * FROM items WHERE owner = 'f'")).isEmpty();
  }

  @Test
  void driverCannotSelectAModeThatIsNotEnforced() throws SQLException {
    assertThat(sql.connection().getTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    SqlClient.assertSqlState(
        "0A000",
        () -> sql.connection().setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE));
    sql.connection().setReadOnly(true);
    sql.assertFailure("25006", "INSERT INTO items VALUES ('g', 1)");
  }

  @Test
  void eachStatementSeesAcknowledgedWritesAndACursorKeepsItsVersion() throws Exception {
    CLUSTER.createDirtyTable("current");
    assertThat(sql.selectRows("SELECT city FROM current WHERE id = 3")).containsExactly("Bostn");
    sql.execute("DECLARE cities CURSOR FOR SELECT city FROM current");

    CLUSTER.repairTable("current");
    other.execute("INSERT INTO current VALUES (4, '01970', 'Salem')");

    assertThat(sql.selectRows("SELECT city FROM current WHERE id = 4")).containsExactly("Salem");
    assertThat(sql.selectRows("SELECT city FROM current WHERE id IN (3, 4)"))
        .containsExactly("Boston", "Salem");
    assertThat(sql.selectRows("SELECT id FROM current WHERE zip = '01970'")).containsExactly("4");
    assertThat(sql.selectRows("SELECT count(*) FROM current")).containsExactly("4");
    assertThat(sql.selectRows("FETCH ALL FROM cities"))
        .containsExactly("Bostn", "Boston", "Boston");
    assertThat(sql.execute("UPDATE current SET city = 'Lynn' WHERE id = 4")).isOne();
    assertThat(sql.selectRows("SELECT city FROM current WHERE zip = '01970'"))
        .containsExactly("Lynn");
    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @Test
  void pinnedTransactionReadsOneVersionAndCannotWriteAfterAPass() throws Exception {
    sql.execute("SET fdrepair.pin_version = on");
    CLUSTER.createDirtyTable("pinned");
    assertThat(sql.selectRows("SELECT city FROM pinned WHERE id = 1")).containsExactly("Boston");
    CLUSTER.repairTable("pinned");

    assertThat(other.selectRows("SELECT city FROM pinned WHERE id = 3")).containsExactly("Boston");
    assertThat(sql.selectRows("SELECT city FROM pinned WHERE id = 3")).containsExactly("Bostn");
    assertThat(sql.selectRows("SELECT id FROM pinned WHERE city = 'Bostn'")).containsExactly("3");
    sql.execute("DELETE FROM pinned WHERE id = 3");
    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @Test
  void transactionWithoutSelectCommitsAfterAPass() throws Exception {
    CLUSTER.createDirtyTable("unpinned");
    sql.execute("UPDATE unpinned SET city = 'Allston' WHERE id = 3");
    CLUSTER.repairTable("unpinned");
    sql.connection().commit();
    assertThat(other.selectRows("SELECT city FROM unpinned WHERE id = 3"))
        .containsExactly("Allston");
  }

  @Test
  void historyOfSqlAndJavaClientsKeepsEveryPromise() throws SQLException {
    var options =
        new HistoryOptions(new HistoryTable("history", 50), 1, 150, 150, Duration.ofMillis(100));
    try (var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN);
        var pool = new JdbcConnectionPool(CLUSTER.getDirectory(), /* connectionsPerNode= */ 16)) {
      HistoryWorkload workload =
          HistoryWorkload.start(
              client, options, table -> ClientKind.MIXED.createClient(table, pool));
      while (!workload.hasFailed()
          && other
                  .selectRows(
                      "SELECT pass FROM fdrepair.passes WHERE table_name = 'history' AND state = 'committed'")
                  .size()
              < 2) {
        client.getEnvironment().scheduler().sleep(options.operationDelay());
      }
      History history = workload.finish();

      assertThat(history.writes()).anyMatch(WriteRecord::isApplied);
      assertThat(history.readErrorCounts()).doesNotContainKey(ErrorCode.INTERNAL);
      assertThat(HistoryChecker.findViolations(history)).isEmpty();
    }
  }

  /**
   * Inserts {@code rowCount} rows and a duplicate. Returns how many the driver reports as applied.
   */
  private static long executeFailingBatch(SqlClient client, String owner, int rowCount)
      throws SQLException {
    try (var insert = client.connection().prepareStatement("INSERT INTO items VALUES (?, ?)")) {
      for (int item = 0; item <= rowCount; item++) {
        insert.setString(1, owner);
        insert.setInt(2, item % rowCount);
        insert.addBatch();
      }
      BatchUpdateException failure = assertThrows(BatchUpdateException.class, insert::executeBatch);
      return Arrays.stream(failure.getUpdateCounts()).filter(count -> count == 1).count();
    }
  }
}
