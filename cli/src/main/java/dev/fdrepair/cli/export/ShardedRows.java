package dev.fdrepair.cli.export;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.UnicodeText;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows that different threads can read shard by shard. */
public record ShardedRows(List<String> columnNames, int shardCount, ShardReader reader) {
  public static ShardedRows ofView(Table table, TableView view) {
    Schema schema = table.getSchema();
    return new ShardedRows(
        schema.columnNames(),
        table.getShardCount(),
        (shard, consumer) -> {
          try (RowCursor cursor = view.scanShard(shard, Scan.ALL)) {
            cursor.forEach(row ->
                consumer.accept(
                    checkCells(schema.columnNames(), schema.keyColumns(), row.values())));
          }
        });
  }

  public static ShardedRows ofLog(PassLog log) {
    List<String> columnNames = log.getColumnNames();
    List<Integer> keyColumns =
        IntStream.range(0, log.table().getSchema().keyColumns().size()).boxed().toList();
    return new ShardedRows(
        columnNames,
        log.table().getShardCount(),
        (shard, consumer) ->
            log.readShard(shard)
                .forEach(entry ->
                    consumer.accept(checkCells(columnNames, keyColumns, log.toRow(entry)))));
  }

  /** Earlier releases stored any bytes, which no file could restore. */
  private static List<@Nullable Value> checkCells(
      List<String> columnNames, List<Integer> keyColumns, List<@Nullable Value> cells) {
    for (int index = 0; index < cells.size(); index++) {
      int column = index;
      UnicodeText.checkUtf8(
          cells.get(column),
          () ->
              "the cell \"%s\" of the row with the key %s"
                  .formatted(
                      columnNames.get(column),
                      keyColumns.stream()
                          .map(key -> SequenceValue.quoteCell(cells.get(key)))
                          .toList()));
    }
    return cells;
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
