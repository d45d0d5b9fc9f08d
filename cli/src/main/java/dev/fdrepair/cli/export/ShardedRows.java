package dev.fdrepair.cli.export;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that different threads can read shard by shard. */
public record ShardedRows(List<String> columnNames, int shardCount, ShardReader reader) {
  public static ShardedRows ofView(Table table, TableView view) {
    return new ShardedRows(
        table.getSchema().columnNames(),
        table.getShardCount(),
        (shard, consumer) -> {
          try (RowCursor cursor = view.scanShard(shard, Scan.ALL)) {
            cursor.forEach(row -> consumer.accept(row.values()));
          }
        });
  }

  public static ShardedRows ofLog(PassLog log) {
    return new ShardedRows(
        log.getColumnNames(),
        log.table().getShardCount(),
        (shard, consumer) ->
            log.readShard(shard).forEach(entry -> consumer.accept(log.toRow(entry))));
  }

  /** Passes the rows of one shard to {@code consumer}. */
  @FunctionalInterface
  public interface ShardReader {
    void readShard(int shard, RowConsumer consumer);
  }

  /** Receives one row at a time. */
  @FunctionalInterface
  public interface RowConsumer {
    void accept(List<@Nullable Value> cells);
  }
}
