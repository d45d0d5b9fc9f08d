package dev.fdrepair.testkit.history;

import com.google.common.base.Strings;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connections to every node, each of which runs one request at a time. Thread-safe. */
public final class JdbcConnectionPool implements AutoCloseable {

  /** Longer than the server's request timeout, so it only ends a request to an unreachable node. */
  private static final String TIMEOUT_OPTIONS = "?socketTimeout=35&loginTimeout=5";

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);
  private static final Executor RECONNECT_DELAY =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  private final ClusterDirectory cluster;
  private final BlockingQueue<Slot> idleSlots = new LinkedBlockingQueue<>();

  /** A request on a connection that nothing else uses in the meantime. */
  public interface Request<T> {
    T execute(Connection connection) throws SQLException;
  }

  public JdbcConnectionPool(ClusterDirectory cluster, int connectionsPerNode) {
    this.cluster = cluster;
    int nodeCount = cluster.readConfig().getNodeCount();
    for (int index = 0; index < connectionsPerNode * nodeCount; index++) {
      idleSlots.add(new Slot(index % nodeCount));
    }
    // Otherwise the first requests would wait for hundreds of TLS handshakes and logins.
    List.copyOf(idleSlots).parallelStream().forEach(Slot::tryConnect);
  }

  /** Blocks. Throws OUTCOME_UNKNOWN only for SQLSTATE 40003 and for a connection that was lost. */
  public <T> T executeRequest(Request<T> request) {
    Slot slot = takeSlot();
    try {
      return request.execute(slot.openConnection());
    } catch (SQLException failure) {
      throw translateFailure(Strings.nullToEmpty(failure.getSQLState()), failure);
    } finally {
      if (slot.isConnected()) {
        idleSlots.add(slot);
      } else {
        RECONNECT_DELAY.execute(() -> idleSlots.add(slot));
      }
    }
  }

  /** Commits {@code statements} as one transaction, with the errors of {@link #executeRequest}. */
  public void commitTransaction(List<String> statements) {
    var _ =
        executeRequest(connection -> {
          try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            try {
              for (String sql : statements) {
                statement.execute(sql);
              }
            } catch (SQLException failure) {
              if (!connection.isClosed()) {
                statement.execute("ROLLBACK");
              }
              throw failure;
            }
            return statement.execute("COMMIT");
          }
        });
  }

  /** Returns the Java client's equivalent of a {@code failure} with {@code sqlState}. */
  public static FdRepairException translateFailure(String sqlState, Exception failure) {
    return new FdRepairException(translateState(sqlState), failure.toString(), failure);
  }

  @Override
  public void close() throws SQLException {
    for (Slot slot : idleSlots) {
      if (slot.connection != null) {
        slot.connection.close();
      }
    }
  }

  private Slot takeSlot() {
    try {
      Slot slot = idleSlots.poll(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (slot == null) {
        throw new FdRepairException(ErrorCode.OVERLOADED, "every SQL connection is in use");
      }
      return slot;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw FdRepairException.from(interrupted);
    }
  }

  private static ErrorCode translateState(String sqlState) {
    return switch (sqlState) {
      case "40003", "08006" -> ErrorCode.OUTCOME_UNKNOWN;
      case "40001" -> ErrorCode.UNAVAILABLE;
      case "42P01" -> ErrorCode.TABLE_NOT_FOUND;
      case "53000" -> ErrorCode.OVERLOADED;
      case "58030" -> ErrorCode.IO_ERROR;
      case "XX001" -> ErrorCode.CORRUPT_DATA;
      default -> ErrorCode.INTERNAL;
    };
  }

  private final class Slot {
    private final int nodeId;
    private @Nullable Connection connection;

    Slot(int nodeId) {
      this.nodeId = nodeId;
    }

    boolean isConnected() {
      try {
        return connection != null && !connection.isClosed();
      } catch (SQLException _) {
        return false;
      }
    }

    void tryConnect() {
      try {
        var _ = openConnection();
      } catch (FdRepairException _) {
        // The node is down. The slot's first request connects again.
      }
    }

    Connection openConnection() {
      try {
        if (connection == null || connection.isClosed()) {
          connection =
              JdbcConnections.connect(
                  cluster, JdbcConnections.getUrl(cluster, nodeId) + TIMEOUT_OPTIONS, Role.WRITER);
        }
        return connection;
      } catch (SQLException failure) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE, "cannot connect to node " + nodeId, failure);
      }
    }
  }
}
