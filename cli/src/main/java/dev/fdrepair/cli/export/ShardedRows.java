package dev.fdrepair.cli.export;

import com.google.common.base.Utf8;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.UnicodeText;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows that different threads can read shard by shard. */
public record ShardedRows(List<String> columnNames, int shardCount, ShardReader reader) {
  static ShardedRows ofScan(Table table, TableView view, Scan scan) {
    List<String> columnNames =
        scan.columns().isEmpty() ? table.getSchema().columnNames() : scan.columns();
    List<Integer> keyColumns =
        table.getSchema().getKeyNames().stream()
            .map(columnNames::indexOf)
            .filter(index -> index >= 0)
            .toList();
    return new ShardedRows(
        columnNames,
        table.getShardCount(),
        (shard, consumer) ->
            view.scanShard(shard, scan)
                .forEachBatch(batch -> {
                  if (!batch.getColumns().stream().allMatch(ColumnCells::isValidUtf8)) {
                    batch.forEachRow(cells -> checkCells(columnNames, keyColumns, cells));
                  }
                  consumer.acceptBatch(batch);
                }));
  }

  /**
   * A log is immutable, so bytes that are not UTF-8 become U+FFFD. {@code noticeListener} receives
   * a message for the first such cell.
   */
  public static ShardedRows ofLog(PassLog log, Consumer<String> noticeListener) {
    List<String> columnNames = log.getColumnNames();
    List<Integer> keyColumns =
        IntStream.range(0, log.table().getSchema().keyColumns().size()).boxed().toList();
    var hasInvalidCell = new AtomicBoolean();
    return new ShardedRows(
        columnNames,
        log.table().getShardCount(),
        (shard, consumer) ->
            log.readShard(shard)
                .forEach(entry -> {
                  List<@Nullable Value> cells = new ArrayList<>(log.toRow(entry));
                  for (int column = 0; column < cells.size(); column++) {
                    Value cell = cells.get(column);
                    if (cell != null && !Utf8.isWellFormed(cell.getBytes())) {
                      cells.set(column, Value.of(cell.toString()));
                      if (!hasInvalidCell.getAndSet(true)) {
                        noticeListener.accept(
                            describeCell(columnNames.get(column), keyColumns, cells)
                                + " is not valid UTF-8; the output has U+FFFD for all invalid bytes");
                      }
                    }
                  }
                  consumer.accept(cells);
                }));
  }

  /** Returns these rows without those of {@code shards}. */
  public ShardedRows withoutShards(Collection<Integer> shards) {
    return new ShardedRows(
        columnNames,
        shardCount,
        (shard, consumer) -> {
          if (!shards.contains(shard)) {
            reader.readShard(shard, consumer);
          }
        });
  }

  /** Earlier releases stored any bytes, which no file could restore. */
  private static void checkCells(
      List<String> columnNames, List<Integer> keyColumns, List<@Nullable Value> cells) {
    for (int column = 0; column < cells.size(); column++) {
      Value cell = cells.get(column);
      if (cell != null && !Utf8.isWellFormed(cell.getBytes())) {
        throw UnicodeText.createUtf8Error(describeCell(columnNames.get(column), keyColumns, cells));
      }
    }
  }

  private static String describeCell(
      String columnName, List<Integer> keyColumns, List<@Nullable Value> cells) {
    return "the cell \"%s\" of the row with the key %s"
        .formatted(
            columnName,
            keyColumns.stream().map(key -> SequenceValue.quoteCell(cells.get(key))).toList());
  }

  /** Passes the rows of one shard to {@code consumer}. */
  @FunctionalInterface
  public interface ShardReader {
    void readShard(int shard, RowConsumer consumer);
  }

  /** Receives rows singly or in batches. */
  public interface RowConsumer {
    void accept(List<@Nullable Value> cells);

    void acceptBatch(CellBatch batch);
  }
}
