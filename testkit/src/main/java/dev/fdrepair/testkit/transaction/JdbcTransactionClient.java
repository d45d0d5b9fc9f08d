package dev.fdrepair.testkit.transaction;

import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.transaction.TransactionHistory.Cells;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Sends the requests through pgjdbc. No token or key needs escaping. */
record JdbcTransactionClient(JdbcConnectionPool pool, String tableName)
    implements TransactionClient {
  @Override
  public boolean commitTransaction(String token, Map<String, String> expectedTokens) {
    String update =
        "UPDATE \"%s\" SET token = '%s', source = '%<s', city = '%<s' WHERE %s"
            .formatted(
                tableName,
                token,
                expectedTokens.entrySet().stream()
                    .map(entry ->
                        "id = '%s' AND token = '%s'".formatted(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining(" OR ")));
    String insert =
        "INSERT INTO \"%s\" (id, token, source) VALUES %s"
            .formatted(
                tableName,
                AccountTable.listReceipts(token).stream()
                    .map(receipt -> "('%s', '%s', '%<s')".formatted(receipt, token))
                    .collect(Collectors.joining(", ")));
    return pool.executeRequest(connection -> {
      try (Statement statement = connection.createStatement()) {
        boolean isMatched = false;
        statement.execute("BEGIN");
        try {
          isMatched =
              statement.executeUpdate(update) == expectedTokens.size()
                  && statement.executeUpdate(insert) > 0;
        } finally {
          if (!connection.isClosed()) {
            statement.execute(isMatched ? "COMMIT" : "ROLLBACK");
          }
        }
        return isMatched;
      }
    });
  }

  @Override
  public Map<String, Cells> readAccounts(List<String> accounts) {
    return selectRows("id IN ('" + String.join("', '", accounts) + "')");
  }

  @Override
  public Map<String, Cells> lookUpRows(String column, String value) {
    return selectRows(column + " = '" + value + "'");
  }

  /** The shards evaluate this condition in the engine. */
  @Override
  public Map<String, Cells> scanRows() {
    return selectRows("length(token) > 0");
  }

  private Map<String, Cells> selectRows(String condition) {
    return pool.executeRequest(connection -> {
      Map<String, Cells> cellsByKey = new HashMap<>();
      try (Statement statement = connection.createStatement();
          ResultSet rows =
              statement.executeQuery(
                  "SELECT id, token, source FROM \"%s\" WHERE %s"
                      .formatted(tableName, condition))) {
        while (rows.next()) {
          cellsByKey.put(rows.getString(1), new Cells(rows.getString(2), rows.getString(3)));
        }
      }
      return cellsByKey;
    });
  }
}
