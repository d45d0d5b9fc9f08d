package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.postgresql.PGConnection;

/** A pgjdbc connection with short forms of the calls that tests make. */
record SqlClient(Connection connection) implements AutoCloseable {
  static SqlClient connect(ClusterDirectory cluster, int nodeId, Role role) throws SQLException {
    return new SqlClient(
        JdbcConnections.connect(cluster, JdbcConnections.getUrl(cluster, nodeId), role));
  }

  static void assertSqlState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            failure ->
                assertThat(failure.getSQLState())
                    .as(failure.getMessage())
                    .isEqualTo(expectedState));
  }

  void assertFailure(String expectedState, String sql) {
    assertSqlState(expectedState, () -> execute(sql));
  }

  /** Returns the update count. */
  @CanIgnoreReturnValue
  int execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      statement.execute();
      return statement.getUpdateCount();
    }
  }

  /** Returns the rows in sorted order, each with its cells joined by commas. */
  List<String> selectRows(String sql, Object... parameters) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (PreparedStatement statement = prepareStatement(sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        var line = new StringJoiner(",");
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          line.add(rows.getString(column));
        }
        lines.add(line.toString());
      }
    }
    return lines.stream().sorted().toList();
  }

  @CanIgnoreReturnValue
  long copyIn(String sql, String data) throws SQLException, IOException {
    return copyIn(sql, data.getBytes(UTF_8));
  }

  @CanIgnoreReturnValue
  long copyIn(String sql, byte[] data) throws SQLException, IOException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(sql, new ByteArrayInputStream(data));
  }

  String copyOut(String sql) throws SQLException, IOException {
    var data = new StringWriter();
    connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, data);
    return data.toString();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private PreparedStatement prepareStatement(String sql, Object[] parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
