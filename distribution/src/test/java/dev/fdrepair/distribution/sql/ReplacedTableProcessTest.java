package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions and connections whose table another client drops, replaces or changes. */
@Timeout(120)
class ReplacedTableProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @AutoClose private SqlClient sql;
  @AutoClose private SqlClient other;

  @BeforeEach
  void createTable() throws Exception {
    other = CLUSTER.connect(1, Role.ADMIN);
    CLUSTER.createDirtyTable("target");
    sql = CLUSTER.connect(0, Role.ADMIN);
    sql.connection().setAutoCommit(false);
  }

  @AfterEach
  void dropTables() throws SQLException {
    other.execute("DROP TABLE IF EXISTS target");
    other.execute("DROP TABLE IF EXISTS unrelated");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE target",
        "DROP TABLE IF EXISTS target",
        "CREATE INDEX ON target (city)",
        "COPY target FROM STDIN CSV"
      })
  void pendingOperationSparesTheReplacement(String operation) throws Exception {
    executeOrCopy(operation);
    replaceTable();

    SqlClient.assertSqlState("40001", sql.connection()::commit);
    assertThat(other.selectRows("SELECT city FROM target")).containsExactly("Salem");
  }

  @Test
  void copyToADroppedTableIsAConflict() throws Exception {
    executeOrCopy("COPY target FROM STDIN CSV");
    other.execute("DROP TABLE target");

    SqlClient.assertSqlState("40001", sql.connection()::commit);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE target",
        "COPY target FROM STDIN CSV",
        "COPY unrelated FROM STDIN CSV",
        "DELETE FROM unrelated WHERE id = 1"
      })
  void commitRequiresTheVersionThatWasRead(String change) throws Exception {
    CLUSTER.createDirtyTable("unrelated");
    assertThat(sql.selectRows("SELECT city FROM target WHERE id = 3")).containsExactly("Bostn");
    executeOrCopy(change);
    CLUSTER.repairTable("target");

    SqlClient.assertSqlState("40001", sql.connection()::commit);

    assertThat(sql.selectRows("SELECT city FROM target WHERE id = 3")).containsExactly("Boston");
    executeOrCopy(change);
    sql.connection().commit();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM target WHERE id = 3",
        "SELECT * FROM target",
        "SELECT count(*) FROM target",
        "SELECT added FROM target",
        "UPDATE target SET city = 'Lynn' WHERE id = 3"
      })
  void transactionNeverContinuesOnTheReplacement(String statement) throws Exception {
    assertThat(sql.selectRows("SELECT city FROM target WHERE id = 3")).containsExactly("Bostn");
    sql.execute("SAVEPOINT first");
    replaceTable();

    sql.assertFailure("40001", statement);
    sql.execute("ROLLBACK TO first");
    sql.assertFailure("40001", statement);

    sql.connection().rollback();
    assertThat(sql.selectRows("SELECT city FROM target")).containsExactly("Salem");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO target VALUES (1, 2, 3, 4)",
        "INSERT INTO target (zip) VALUES (1)",
        "DELETE FROM target WHERE zip = 1"
      })
  void firstStatementUsesTheSchemaOfTheReplacement(String statement) throws Exception {
    sql.connection().setAutoCommit(true);
    assertThat(sql.selectRows("SELECT id FROM target")).hasSize(3);
    other.execute("DROP TABLE target");
    other.execute("CREATE TABLE target (zip text PRIMARY KEY, id text, city text, state text)");

    assertThatCode(() -> sql.execute(statement)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"passes", "rewrites", "decisions"})
  void viewOmitsATableThatIsDroppedDuringTheQuery(String view) throws Exception {
    CLUSTER.createDirtyTable("unrelated");
    CLUSTER.repairTable("target");
    sql.execute(
        "DECLARE names CURSOR FOR SELECT table_name FROM fdrepair."
            + view
            + " WHERE table_name IN ('target', 'unrelated')");
    other.execute("DROP TABLE unrelated");

    assertThat(sql.selectRows("FETCH ALL FROM names")).containsExactly("target");
  }

  /** pgjdbc would hide error 26000, because it repeats the query. */
  @Test
  void firstQueryIsDescribedWithTheSchemaOfTheReplacement() throws Exception {
    try (var client = WireClient.connect(CLUSTER.getDirectory())) {
      client.sendMessage('Q', "SELECT * FROM target WHERE id = 3\0");
      assertThat(client.readBatch()).containsExactly("T", "D", "C");
      other.execute("DROP TABLE target");
      other.execute("CREATE TABLE target (id text PRIMARY KEY)");

      client.sendMessage('P', "\0SELECT * FROM target WHERE id = 3\0\0\0");
      client.sendMessage('B', "\0".repeat(8));
      client.sendMessage('D', "P\0");
      client.sendMessage('E', "\0".repeat(5));
      client.sendMessage('S', "");

      assertThat(client.readBatch()).containsExactly("1", "2", "T", "C");
    }
  }

  @Test
  void statementIsDescribedWithTheSchemaOfTheReplacementBeforeBind() throws Exception {
    try (var client = WireClient.connect(CLUSTER.getDirectory())) {
      client.sendMessage('Q', "SELECT * FROM target WHERE id = 3\0");
      assertThat(client.readBatch()).containsExactly("T", "D", "C");
      replaceTable();

      client.sendMessage('P', "\0SELECT * FROM target WHERE id = 3\0\0\0");
      client.sendMessage('D', "S\0");
      client.sendMessage('B', "\0".repeat(8));
      client.sendMessage('E', "\0".repeat(5));
      client.sendMessage('S', "");

      assertThat(client.readBatch()).containsExactly("1", "t", "T", "2", "D", "C");
    }
  }

  private void executeOrCopy(String statement) throws SQLException, IOException {
    if (statement.startsWith("COPY")) {
      sql.copyIn(statement, "3,02134,Bostn\n");
    } else {
      sql.execute(statement);
    }
  }

  private void replaceTable() throws SQLException {
    other.execute("DROP TABLE target");
    other.execute("CREATE TABLE target (id text PRIMARY KEY, zip text, city text, added text)");
    other.execute("INSERT INTO target VALUES (3, '01970', 'Salem')");
  }
}
