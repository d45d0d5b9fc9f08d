package dev.fdrepair.bench.job;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Looks up rows by one column, on pgjdbc connections that are spread over the nodes. Thread-safe.
 */
final class SqlLookupPool implements AutoCloseable {
  private static final int CONNECTION_COUNT = 48;

  private final BlockingQueue<PreparedStatement> idleStatements = new LinkedBlockingQueue<>();

  SqlLookupPool(ClusterDirectory cluster, String table, String column, int maxRowCount)
      throws SQLException {
    int nodeCount = cluster.readConfig().getNodeCount();
    String query =
        "SELECT * FROM \"%s\" WHERE \"%s\" = ? LIMIT %d".formatted(table, column, maxRowCount);
    for (int i = 0; i < CONNECTION_COUNT; i++) {
      // sslmode=allow uses TLS only where the node requires it, as the Java client does.
      String url = JdbcConnections.getUrl(cluster, i % nodeCount) + "?sslmode=allow";
      idleStatements.add(
          JdbcConnections.connect(cluster, url, Role.READER).prepareStatement(query));
    }
  }

  List<Row> findRows(String value) throws SQLException {
    PreparedStatement statement = Uninterruptibles.takeUninterruptibly(idleStatements);
    try {
      statement.setString(1, value);
      try (ResultSet result = statement.executeQuery()) {
        return readRows(result);
      }
    } finally {
      idleStatements.add(statement);
    }
  }

  @Override
  public void close() throws SQLException {
    for (PreparedStatement statement : idleStatements) {
      statement.getConnection().close();
    }
  }

  private static List<Row> readRows(ResultSet result) throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    List<String> names = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      names.add(metadata.getColumnLabel(column));
    }
    List<Row> rows = new ArrayList<>();
    while (result.next()) {
      List<@Nullable Value> cells = new ArrayList<>();
      for (int column = 1; column <= names.size(); column++) {
        String text = result.getString(column);
        cells.add(text == null ? null : Value.of(text));
      }
      rows.add(new Row(names, cells));
    }
    return rows;
  }
}
