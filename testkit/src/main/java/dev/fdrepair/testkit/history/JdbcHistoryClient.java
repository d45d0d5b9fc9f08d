package dev.fdrepair.testkit.history;

import com.google.common.base.Preconditions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends a history's row requests through pgjdbc. Some writes and multi-row reads run in explicit
 * transactions, and the others with autocommit.
 */
public final class JdbcHistoryClient implements HistoryClient {
  private static final int REQUESTS_PER_TRANSACTION = 4;
  private static final int FETCH_SIZE = 5_000;
  private static final String UNIQUE_VIOLATION = "23505";

  private final JdbcConnectionPool pool;
  private final String tableName;
  private final AtomicLong requestCount = new AtomicLong();

  public JdbcHistoryClient(JdbcConnectionPool pool, String tableName) {
    this.pool = pool;
    this.tableName = tableName;
  }

  @Override
  public CompletableFuture<Boolean> writeRow(RowWrite write) {
    JdbcConnectionPool.Request<Boolean> request = connection -> executeWrite(connection, write);
    return submitRequest(shouldUseTransaction() ? wrapInTransaction(request) : request);
  }

  @Override
  public CompletableFuture<RowState> readRow(int row) {
    return submitRequest(
        connection -> selectRows(connection, "id = ?", row).getOrDefault(row, RowState.ABSENT));
  }

  @Override
  public CompletableFuture<Map<Integer, RowState>> readRows(List<Integer> rows) {
    if (!shouldUseTransaction()) {
      return submitRequest(connection ->
          selectRows(
              connection,
              "id = ANY(?)",
              connection.createArrayOf("int4", rows.toArray(Integer[]::new))));
    }
    return submitRequest(
        wrapInTransaction(connection -> {
          Map<Integer, RowState> states = new HashMap<>();
          pinVersion(connection);
          for (int row : rows) {
            states.putAll(selectRows(connection, "id = ?", row));
          }
          return states;
        }));
  }

  @Override
  public Map<Integer, RowState> scanRows() {
    return pool.executeRequest(wrapInTransaction(connection -> selectRows(connection, "TRUE")));
  }

  /** Without the pin, each statement of a transaction reads the current version. */
  private static void pinVersion(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET LOCAL fdrepair.pin_version = on");
    }
  }

  private boolean shouldUseTransaction() {
    return requestCount.incrementAndGet() % REQUESTS_PER_TRANSACTION == 0;
  }

  private <T> CompletableFuture<T> submitRequest(JdbcConnectionPool.Request<T> request) {
    return CompletableFuture.supplyAsync(
        () -> pool.executeRequest(request), Thread::startVirtualThread);
  }

  private static <T> JdbcConnectionPool.Request<T> wrapInTransaction(
      JdbcConnectionPool.Request<T> request) {
    return connection -> {
      connection.setAutoCommit(false);
      try {
        T result = request.execute(connection);
        connection.commit();
        return result;
      } finally {
        if (!connection.isClosed()) {
          connection.rollback();
          connection.setAutoCommit(true);
        }
      }
    };
  }

  private boolean executeWrite(Connection connection, RowWrite write) throws SQLException {
    try (PreparedStatement statement = prepareWrite(connection, write)) {
      return statement.executeUpdate() == 1;
    } catch (SQLException failure) {
      if (write.kind() != RowWrite.Kind.INSERT || !UNIQUE_VIOLATION.equals(failure.getSQLState())) {
        throw failure;
      }
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
      return false;
    }
  }

  private PreparedStatement prepareWrite(Connection connection, RowWrite write)
      throws SQLException {
    String insert =
        "INSERT INTO \"%s\" (id, zip, city, note) VALUES (?, ?, ?, ?)".formatted(tableName);
    List<@Nullable Object> newRow =
        Arrays.<@Nullable Object>asList(
            write.row(), HistoryTable.getZip(write.row()), write.city(), write.note());
    String assignments = write.city() == null ? "note = ?" : "note = ?, city = ?";
    List<String> newCells =
        write.city() == null ? List.of(write.note()) : List.of(write.note(), write.city());
    String update = "UPDATE \"%s\" SET %s WHERE id = ?".formatted(tableName, assignments);
    List<Integer> key = List.of(write.row());
    return switch (write.kind()) {
      case PUT ->
          prepareStatement(
              connection,
              insert + " ON CONFLICT (id) DO UPDATE SET " + assignments,
              newRow,
              newCells);
      case INSERT -> prepareStatement(connection, insert, newRow);
      case UPDATE -> prepareStatement(connection, update, newCells, key);
      case COMPARE_AND_SET ->
          write.expectedNote() == null
              ? prepareStatement(connection, update + " AND note IS NULL", newCells, key)
              : prepareStatement(
                  connection,
                  update + " AND note = ?",
                  newCells,
                  key,
                  List.of(write.expectedNote()));
      case DELETE ->
          prepareStatement(connection, "DELETE FROM \"%s\" WHERE id = ?".formatted(tableName), key);
    };
  }

  private Map<Integer, RowState> selectRows(
      Connection connection, String condition, Object... parameters) throws SQLException {
    String sql = "SELECT id, zip, city, note FROM \"%s\" WHERE %s".formatted(tableName, condition);
    Map<Integer, RowState> states = new HashMap<>();
    try (PreparedStatement statement = prepareStatement(connection, sql, List.of(parameters));
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        var state =
            new RowState(
                rows.getString(HistoryTable.ZIP),
                rows.getString(HistoryTable.CITY),
                rows.getString(HistoryTable.NOTE));
        int row = rows.getInt(HistoryTable.ID);
        Preconditions.checkState(
            states.put(row, state) == null, "the result has row %s twice", row);
      }
    }
    return states;
  }

  private static PreparedStatement prepareStatement(
      Connection connection, String sql, List<?>... parameterLists) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setFetchSize(FETCH_SIZE);
    int number = 1;
    for (List<?> parameters : parameterLists) {
      for (Object parameter : parameters) {
        statement.setObject(number++, parameter);
      }
    }
    return statement;
  }
}
