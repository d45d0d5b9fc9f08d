package dev.fdrepair.bench.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Verify;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Accesses the table through one pgjdbc connection, to a node or to PostgreSQL. */
final class JdbcAccessClient implements AccessClient {
  private static final int FETCH_SIZE = 10_000;

  private final Connection connection;
  private final PreparedStatement select;
  private final PreparedStatement update;

  JdbcAccessClient(Connection connection) throws SQLException {
    this.connection = connection;
    this.select =
        connection.prepareStatement("SELECT * FROM " + AccessTable.NAME + " WHERE id = ?");
    this.update =
        connection.prepareStatement("UPDATE " + AccessTable.NAME + " SET note = ? WHERE id = ?");
  }

  /** Replaces the table of an earlier run. */
  static void loadTable(Connection connection, AccessTable table) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("DROP TABLE IF EXISTS " + AccessTable.NAME);
      statement.execute(
          "CREATE TABLE %s (%s text, PRIMARY KEY (id))"
              .formatted(AccessTable.NAME, String.join(" text, ", AccessTable.COLUMNS)));
    }
    try (var copy =
        new PGCopyOutputStream(
            connection.unwrap(PGConnection.class),
            "COPY " + AccessTable.NAME + " FROM STDIN CSV")) {
      for (int row = 0; row < table.getRowCount(); row++) {
        copy.write((String.join(",", table.getRow(row)) + "\n").getBytes(UTF_8));
      }
    }
  }

  @Override
  public List<String> readRow(String id) throws SQLException {
    select.setString(1, id);
    try (ResultSet rows = select.executeQuery()) {
      Verify.verify(rows.next(), "row %s is missing", id);
      return decodeRow(rows);
    }
  }

  @Override
  public boolean updateNote(String id, String note) throws SQLException {
    update.setString(1, note);
    update.setString(2, id);
    return update.executeUpdate() == 1;
  }

  /** pgjdbc streams a result only inside a transaction. */
  @Override
  public void scanRows(Consumer<List<String>> consumer) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      ResultSet rows = statement.executeQuery("SELECT * FROM " + AccessTable.NAME);
      while (rows.next()) {
        consumer.accept(decodeRow(rows));
      }
    }
    connection.setAutoCommit(true);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static List<String> decodeRow(ResultSet rows) throws SQLException {
    List<String> cells = new ArrayList<>(AccessTable.COLUMNS.size());
    for (int column = 1; column <= AccessTable.COLUMNS.size(); column++) {
      cells.add(rows.getString(column));
    }
    return cells;
  }
}
