package dev.fdrepair.bench.job;

import com.google.common.base.Verify;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads and updates rows by key, on pgjdbc connections that are spread over the nodes. A lost
 * connection fails its request, and the next one connects to another node. Thread-safe.
 */
final class SqlRowPool implements AutoCloseable {
  private static final int CONNECTION_COUNT = 48;

  /**
   * Requests beyond the connections wait in its queue, so an overload starts no further threads.
   */
  private final ExecutorService executor =
      Executors.newFixedThreadPool(CONNECTION_COUNT, Thread.ofPlatform().daemon().factory());

  private final ClusterDirectory cluster;
  private final AtomicInteger nextNode;
  private final String table;
  private final String keyColumn;
  private final BlockingQueue<Connection> idleConnections = new LinkedBlockingQueue<>();

  SqlRowPool(ClusterDirectory cluster, String table, String keyColumn, int clientIndex) {
    this.table = table;
    this.keyColumn = keyColumn;
    this.cluster = cluster;
    nextNode = new AtomicInteger(clientIndex * CONNECTION_COUNT);
    try {
      for (int i = 0; i < CONNECTION_COUNT; i++) {
        idleConnections.add(openConnection());
      }
    } catch (SQLException failure) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "cannot open an SQL connection: " + failure.getMessage(), failure);
    }
  }

  CompletableFuture<?> readRow(String key) {
    return executeStatement(
        "SELECT * FROM \"%s\" WHERE \"%s\" = ?".formatted(table, keyColumn),
        statement -> {
          statement.setString(1, key);
          try (ResultSet rows = statement.executeQuery()) {
            return rows.next() && key.equals(rows.getString(keyColumn));
          }
        });
  }

  CompletableFuture<?> updateRow(String key, long writeId, String column, @Nullable Value value) {
    return executeStatement(
        "UPDATE \"%s\" SET \"%s\" = ?, \"%s\" = ? WHERE \"%s\" = ?"
            .formatted(table, GeneratedRowProvider.WRITE_ID_COLUMN, column, keyColumn),
        statement -> {
          statement.setString(1, Long.toString(writeId));
          statement.setString(2, Objects.toString(value, null));
          statement.setString(3, key);
          return statement.executeUpdate() == 1;
        });
  }

  /** No statement may be running. */
  @Override
  public void close() {
    executor.close();
    try {
      for (Connection connection : idleConnections) {
        connection.close();
      }
    } catch (SQLException failure) {
      throw FdRepairException.from(failure);
    }
  }

  private Connection openConnection() throws SQLException {
    int node = nextNode.getAndIncrement() % cluster.readConfig().getNodeCount();
    String url = JdbcConnections.getUrl(cluster, node) + "?sslmode=allow";
    return JdbcConnections.connect(cluster, url, Role.WRITER);
  }

  private interface Execution {
    /** Returns whether the statement has found its row. */
    boolean executeStatement(PreparedStatement statement) throws SQLException;
  }

  /** pgjdbc keeps each connection's prepared statements by their text. */
  private CompletableFuture<?> executeStatement(String sql, Execution execution) {
    return CompletableFuture.runAsync(
        () -> {
          Connection connection = Uninterruptibles.takeUninterruptibly(idleConnections);
          try {
            if (connection.isClosed()) {
              connection = openConnection();
            }
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
              Verify.verify(execution.executeStatement(statement), "%s found no row", sql);
            }
          } catch (SQLException failure) {
            throw FdRepairException.from(failure);
          } finally {
            idleConnections.add(connection);
          }
        },
        executor);
  }
}
