package dev.fdrepair.testkit.history;

import dev.fdrepair.client.table.Table;
import java.util.List;

/** The interface through which a history's row requests are sent. */
public enum ClientKind {
  JAVA,
  SQL,
  MIXED;

  public HistoryClient createClient(Table table, JdbcConnectionPool pool) {
    return switch (this) {
      case JAVA -> new JavaHistoryClient(table);
      case SQL -> new JdbcHistoryClient(pool, table.getDescriptor().getName());
      case MIXED ->
          new MixedHistoryClient(
              List.of(JAVA.createClient(table, pool), SQL.createClient(table, pool)));
    };
  }
}
