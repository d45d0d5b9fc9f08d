package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.NodeProcess;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.OptionalInt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SQL sessions on a node in this process, whose memory pool the tests exhaust. */
@Timeout(120)
class SqlMemoryProcessTest {
  private static final String INSUFFICIENT_RESOURCES = "53000";

  @AutoClose private static NodeProcess node;
  private static ClusterDirectory cluster;

  private final MemoryBudget budget = node.getClient().getEnvironment().memory();
  @AutoClose private final MemoryAccount prioritySession = budget.openAccount(MemoryPool.SQL);
  @AutoClose private final MemoryAccount idleSessions = budget.openAccount(MemoryPool.SQL);
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void startNode(@TempDir Path path) throws SQLException {
    cluster = LocalCluster.create(path, 1, OptionalInt.empty()).getDirectory();
    node = NodeProcess.start(cluster, 0, path.resolve("data"), false);
    try (SqlClient admin = SqlClient.connect(cluster, 0, Role.ADMIN)) {
      admin.execute("CREATE TABLE notes (id text PRIMARY KEY, note text)");
      admin.execute("INSERT INTO notes (id, note) VALUES ('1', 'old')");
    }
  }

  /** Fills the pool, and takes its priority. */
  @BeforeEach
  void exhaustPool() throws SQLException {
    sql = SqlClient.connect(cluster, 0, Role.WRITER);
    prioritySession.forceReserveBytes(prioritySession.getLimitBytes() / 2);
    idleSessions.forceReserveBytes(prioritySession.getLimitBytes() / 2);
    prioritySession.reserveBytes(1 << 20);
  }

  @Test
  void largeMessagesAreRefusedWhileSmallStatementsRun() throws SQLException {
    String note = "x".repeat(1 << 20);
    String update = "UPDATE notes SET note = ? WHERE id = '1'";

    SqlClient.assertSqlState(INSUFFICIENT_RESOURCES, () -> sql.execute(update, note));
    sql.assertFailure(
        INSUFFICIENT_RESOURCES, "SELECT * FROM notes WHERE id IN (" + "1,".repeat(500) + "1)");
    SqlClient.assertSqlState(
        INSUFFICIENT_RESOURCES, () -> sql.copyIn("COPY notes FROM STDIN CSV", "1," + note + "\n"));
    assertThat(sql.selectRows("SELECT note FROM notes WHERE id = '1'")).containsExactly("old");

    prioritySession.close();
    assertThat(sql.execute(update, note)).isEqualTo(1);
  }

  @Test
  void transactionOfShortStatementsIsRefusedButCanRollBack() throws SQLException {
    sql.execute("BEGIN");
    SqlClient.assertSqlState(
        INSUFFICIENT_RESOURCES,
        () -> {
          for (int index = 0; index < 1_000; index++) {
            sql.execute("SAVEPOINT s");
          }
        });

    sql.execute("ROLLBACK");
    assertThat(sql.selectRows("SELECT id FROM notes WHERE id = '1'")).containsExactly("1");
  }
}
