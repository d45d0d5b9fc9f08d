package dev.fdrepair.testkit.lifecycle;

import dev.fdrepair.client.table.Row;
import dev.fdrepair.core.Schema;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The workload's table. Feeds write the rows of the owners {@code feed-N}. A transaction writes
 * {@link #ROWS_PER_TRANSACTION} rows whose owner is its unique token.
 */
final class LifecycleTable {
  static final String OWNER = "owner";
  static final String UPDATED_AT = "updated_at";
  static final int ROWS_PER_TRANSACTION = 2;
  static final String RULES = "phone -> zip\nzip -> city\ncity -> state\n";
  static final List<String> COLUMNS =
      List.of(OWNER, "item", "phone", "zip", "city", "state", UPDATED_AT);
  static final Schema SCHEMA = Schema.of(COLUMNS, COLUMNS.subList(0, 2), List.of(OWNER));

  private static final List<String> RULE_CHAIN = COLUMNS.subList(2, 6);
  private static final int FEED_ROW_COUNT = 48;
  private static final int WRONG_ROW_PERIOD = 8;

  private LifecycleTable() {}

  /** Returns a feed whose wrong cells depend on its {@code timestamp}. */
  static ListRowSource createFeed(int timestamp) {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < FEED_ROW_COUNT; row++) {
      List<String> cells =
          Arrays.asList(
              "feed-" + row,
              "0",
              "phone-" + row / 4,
              "zip-" + row / 8,
              "city-" + row / 16,
              "state-" + row / 32,
              Integer.toString(timestamp));
      if ((row + timestamp) % WRONG_ROW_PERIOD == 0) {
        String column = RULE_CHAIN.get(1 + row % (RULE_CHAIN.size() - 1));
        cells.set(COLUMNS.indexOf(column), column + "-" + timestamp % 3);
      }
      rows.add(cells);
    }
    return new ListRowSource(COLUMNS, rows);
  }

  static boolean hasAllFeedRows(List<Row> rows) {
    return rows.stream().filter(row -> row.getText(UPDATED_AT) != null).count() == FEED_ROW_COUNT;
  }

  /** Returns the statements of a transaction. An upsert reaches no shard before the commit. */
  static List<String> createTransaction(String tableName, String token, boolean isUpsert) {
    List<String> statements = new ArrayList<>();
    for (int item = 0; item < ROWS_PER_TRANSACTION; item++) {
      statements.add(
          "INSERT INTO %s (owner, item, phone) VALUES ('%s', '%d', '%s')%s"
              .formatted(
                  tableName,
                  token,
                  item,
                  token,
                  isUpsert
                      ? " ON CONFLICT (owner, item) DO UPDATE SET phone = excluded.phone"
                      : ""));
    }
    return statements;
  }

  static boolean satisfiesRules(List<Row> rows) {
    for (int index = 1; index < RULE_CHAIN.size(); index++) {
      String determinant = RULE_CHAIN.get(index - 1);
      String dependent = RULE_CHAIN.get(index);
      List<Row> groupedRows =
          rows.stream().filter(row -> row.getText(determinant) != null).toList();
      long keyCount = groupedRows.stream().map(row -> row.getText(determinant)).distinct().count();
      long pairCount =
          groupedRows.stream()
              .map(row ->
                  row.getText(determinant) + "," + Objects.toString(row.getText(dependent), ""))
              .distinct()
              .count();
      if (pairCount != keyCount) {
        return false;
      }
    }
    return true;
  }
}
