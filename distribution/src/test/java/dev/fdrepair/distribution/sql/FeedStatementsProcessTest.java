package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.rpc.Role;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ALTER TABLE ADD COLUMN and fdrepair.changes. */
@Timeout(120)
class FeedStatementsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  private static final String CHANGES = "SELECT * FROM fdrepair.changes('followed', ?)";

  @AutoClose private SqlClient sql;
  @AutoClose private SqlClient other;

  @BeforeEach
  void createTable() throws Exception {
    sql = CLUSTER.connect(0, Role.ADMIN);
    other = CLUSTER.connect(1, Role.ADMIN);
    other.execute("CREATE TABLE followed (id text PRIMARY KEY, city text)");
    other.copyIn("COPY followed FROM STDIN CSV", "1,Boston\n2,Salem\n3,Lynn\n");
  }

  @AfterEach
  void dropTable() throws SQLException {
    other.execute("DROP TABLE followed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE id = '1'",
        "WHERE id IN ('1', '9')",
        "WHERE city = 'Boston'",
        "ORDER BY id LIMIT 1"
      })
  void everySessionSeesAnAddedColumn(String clause) throws SQLException {
    String query = "SELECT * FROM followed " + clause;
    assertThat(sql.selectRows(query)).containsExactly("1,Boston");

    other.execute(
        "ALTER TABLE followed ADD COLUMN a text, ADD IF NOT EXISTS city text, ADD b text");
    other.execute("UPDATE followed SET a = 'x', b = 'y' WHERE id = '1'");

    assertThat(sql.selectRows(query)).containsExactly("1,Boston,x,y");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          42701 | followed ADD a text, ADD CITY text
          42701 | followed ADD a text, ADD a text
          0A000 | followed ADD a integer
          0A000 | followed ADD a text DEFAULT 'x'
          0A000 | followed ADD a text NOT NULL
          0A000 | followed DROP COLUMN city
          42P01 | absent ADD a text
          """)
  void refusedAlterAddsNoColumn(String expectedState, String action) throws SQLException {
    sql.assertFailure(expectedState, "ALTER TABLE " + action);

    assertThat(sql.selectRows("SELECT * FROM followed WHERE id = '1'")).containsExactly("1,Boston");
  }

  @Test
  void changesHasEachChangedRowOnce() throws Exception {
    String cursor = fetchCursor();
    other.execute("UPDATE followed SET city = 'Ware' WHERE id = '1'");
    other.execute("DELETE FROM followed WHERE id = '2'");
    other.execute("ALTER TABLE followed ADD note text");
    other.copyIn("COPY followed FROM STDIN CSV", "1,Hull,a\n4,Acton,b\n");
    String nextCursor = fetchCursor();

    assertThat(sql.selectRows(CHANGES, cursor))
        .containsExactlyInAnyOrder("upsert,1,Hull,a", "delete,2,null,null", "upsert,4,Acton,b");
    assertThat(
            sql.selectRows(
                "SELECT operation, count(*) FROM fdrepair.changes('followed', ?) c WHERE c.id < '4' GROUP BY 1",
                cursor))
        .containsExactlyInAnyOrder("upsert,1", "delete,1");
    assertThat(
            sql.selectRows(
                "SELECT * FROM fdrepair.changes WHERE since = ? AND id < '4' AND 'followed' = table_name",
                cursor))
        .containsExactlyInAnyOrder("upsert,1,Hull,a", "delete,2,null,null");
    assertThat(sql.selectRows(CHANGES, nextCursor)).isEmpty();
  }

  @Test
  void rewritesViewHasAnUndoThatOnlyDeletesRows() throws Exception {
    other.copyIn("COPY followed FROM STDIN CSV", "4,Acton\n");

    CLUSTER.undoLoad("followed", 2);

    assertThat(
            sql.selectRows(
                "SELECT key, reason FROM fdrepair.rewrites WHERE table_name = 'followed'"))
        .containsExactly("4,undo_insert");
  }

  @Test
  void refusesAnInvalidOrExpiredCursor() throws SQLException {
    String cursor = fetchCursor();
    other.execute("DROP TABLE followed");
    other.execute("CREATE TABLE followed (id text PRIMARY KEY)");

    SqlClient.assertSqlState("72000", () -> sql.selectRows(CHANGES, cursor));
    SqlClient.assertSqlState("22023", () -> sql.selectRows(CHANGES, "yesterday"));
    sql.assertFailure("22023", "SELECT * FROM fdrepair.changes('followed', NULL)");
    sql.assertFailure("42809", "SELECT * FROM fdrepair.changes");
  }

  @Test
  void refusesACursorThatFollowsAPinnedVersion() throws SQLException {
    sql.connection().setAutoCommit(false);
    sql.execute("SET fdrepair.pin_version = on");
    assertThat(sql.selectRows("SELECT * FROM followed")).hasSize(3);

    sql.assertFailure("55000", "SELECT fdrepair.change_cursor('followed')");
  }

  private String fetchCursor() throws SQLException {
    return sql.selectRows("SELECT fdrepair.change_cursor('followed')").getFirst();
  }
}
