package dev.fdrepair.distribution.sql;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.Role;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class IndexNameProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @Test
  void nameThatTwoTablesHaveIsNotDropped() throws SQLException {
    List<String> tables = List.of("indexed_original", "indexed_copy");
    try (SqlClient sql = CLUSTER.connect(0, Role.ADMIN);
        var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN)) {
      for (String table : tables) {
        sql.execute("CREATE TABLE " + table + " (id text PRIMARY KEY, a text)");
        client.getAdminClient().createIndex(table, "a", "shared_name");
      }

      sql.assertFailure("42P07", "DROP INDEX shared_name");

      tables.forEach(client.getAdminClient()::dropTable);
    }
  }

  /** A transaction checks the name at its statement, and creates the index at its commit. */
  @Test
  void onlyOneOfTwoConcurrentStatementsGetsAName() throws SQLException {
    try (SqlClient first = CLUSTER.connect(0, Role.ADMIN);
        SqlClient second = CLUSTER.connect(1, Role.ADMIN)) {
      first.execute("CREATE TABLE index_race_a (id text PRIMARY KEY, a text)");
      first.execute("CREATE TABLE index_race_b (id text PRIMARY KEY, a text)");
      first.execute("BEGIN");
      first.execute("CREATE INDEX raced_name ON index_race_a (a)");
      second.execute("CREATE INDEX raced_name ON index_race_b (a)");

      first.assertFailure("42P07", "COMMIT");

      second.execute("DROP INDEX raced_name");
      second.execute("DROP TABLE index_race_a");
      second.execute("DROP TABLE index_race_b");
    }
  }
}
