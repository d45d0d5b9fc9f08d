package dev.fdrepair.testkit.read;

import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.read.ReadHistory.TeamRow;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The SQL statements of a {@link ReadWorkload}, with the default settings. They throw
 * FdRepairException.
 */
record JdbcTeamClient(JdbcConnectionPool pool, String tableName) {
  /**
   * By description, queries of all rows. The last two would lose rows if their plans combined two
   * states.
   */
  static final Map<String, String> QUERIES =
      new TreeMap<>(
          Map.of(
              "SQL scan", "SELECT * FROM %s",
              "SQL window",
                  "SELECT owner, item, team, max(token) OVER (PARTITION BY token) FROM %s",
              "SQL self-join",
                  "SELECT a.owner, a.item, a.team, b.token FROM %s a JOIN %<s b USING (owner, item, token)"));

  /** {@code columnCount} is 0 unless the query selects all columns. */
  record Rows(List<TeamRow> rows, int columnCount) {}

  /** Finds the rows by a lookup, and then writes them. */
  void updateTeam(String team, String token) {
    var _ =
        pool.executeRequest(connection -> {
          try (PreparedStatement update =
              connection.prepareStatement(
                  "UPDATE %s SET token = ? WHERE team = ?".formatted(tableName))) {
            update.setString(1, token);
            update.setString(2, team);
            return update.executeUpdate();
          }
        });
  }

  /**
   * Lists the rows of {@code team} in one statement of a transaction, and writes each by its key in
   * another. A load between them adds a row, so the commit must fail.
   */
  void updateTeamByKeys(String team, String token) {
    var _ =
        pool.executeRequest(connection ->
            runTransaction(
                connection,
                "SELECT item FROM %s WHERE team = '%s'".formatted(tableName, team),
                items -> {
                  try (Statement statement = connection.createStatement()) {
                    for (String item : items) {
                      statement.addBatch(
                          "UPDATE %s SET token = '%s' WHERE owner = '%s' AND item = '%s'"
                              .formatted(
                                  tableName,
                                  token,
                                  TeamTable.getOwner(team, Integer.parseInt(item)),
                                  item));
                    }
                    statement.executeBatch();
                    statement.execute("COMMIT");
                  }
                  return new Rows(List.of(), 0);
                }));
  }

  /** Reads the rows of a fixed {@code team} by their keys. */
  Rows readKeys(String team, boolean isInTransaction) {
    String keys =
        IntStream.range(0, TeamTable.MEMBER_COUNT + 2)
            .mapToObj(item -> "('%s', '%d')".formatted(TeamTable.getOwner(team, item), item))
            .collect(Collectors.joining(", "));
    return runQuery("SELECT * FROM %s WHERE (owner, item) IN (" + keys + ")", isInTransaction);
  }

  /** Returns the new value. The driver repeats the statement if its result has gained a column. */
  long incrementCounter() {
    return pool.executeRequest(connection ->
        Long.parseLong(
            selectRows(
                    connection,
                    "UPDATE %s SET token = token::int + 1 WHERE owner = '%s' AND item = '0' RETURNING *"
                        .formatted(tableName, TeamTable.getOwner(TeamTable.COUNTER_TEAM, 0)))
                .rows()
                .getFirst()
                .token()));
  }

  /** Runs {@code template} by itself, or as the second statement of a transaction. */
  Rows runQuery(String template, boolean isInTransaction) {
    String query = template.formatted(tableName);
    return pool.executeRequest(connection ->
        isInTransaction
            ? runTransaction(
                connection,
                "SELECT count(*) FROM " + tableName,
                _ -> selectUnprepared(connection, query))
            : selectRows(connection, query));
  }

  /** Reads one split after another. */
  Rows readSplits() {
    return pool.executeRequest(connection ->
        runTransaction(
            connection,
            "SELECT unnest(fdrepair.split_table('%s'))".formatted(tableName),
            splits -> {
              List<TeamRow> rows = new ArrayList<>();
              for (String split : splits) {
                rows.addAll(
                    pool.executeRequest(other ->
                            selectRows(
                                other, "SELECT * FROM %s WHERE %s".formatted(tableName, split)))
                        .rows());
              }
              return new Rows(rows, 0);
            }));
  }

  private interface Reader {
    Rows readRows(List<String> firstResult) throws SQLException;
  }

  private static Rows runTransaction(Connection connection, String firstQuery, Reader reader)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN");
      try (ResultSet result = statement.executeQuery(firstQuery)) {
        List<String> cells = new ArrayList<>();
        while (result.next()) {
          cells.add(result.getString(1));
        }
        return reader.readRows(cells);
      } finally {
        if (!connection.isClosed()) {
          statement.execute("ROLLBACK");
        }
      }
    }
  }

  /**
   * As in PostgreSQL, a prepared statement would fail its transaction if it has gained a column.
   */
  private static Rows selectUnprepared(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return decodeRows(statement.executeQuery(sql), sql);
    }
  }

  private static Rows selectRows(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return decodeRows(statement.executeQuery(), sql);
    }
  }

  private static Rows decodeRows(ResultSet result, String sql) throws SQLException {
    try (result) {
      int columnCount = result.getMetaData().getColumnCount();
      List<TeamRow> rows = new ArrayList<>();
      while (result.next()) {
        List<String> addedCells = new ArrayList<>();
        for (int column = TeamTable.COLUMNS.size() + 1; column <= columnCount; column++) {
          String cell = result.getString(column);
          if (cell != null) {
            addedCells.add(cell);
          }
        }
        rows.add(new TeamRow(result.getString(3), result.getString(4), addedCells));
      }
      return new Rows(rows, sql.contains("SELECT *") ? columnCount : 0);
    }
  }
}
