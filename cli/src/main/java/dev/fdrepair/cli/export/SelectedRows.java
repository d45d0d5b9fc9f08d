package dev.fdrepair.cli.export;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.export.proto.RowSelection;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;

/** Applies a {@link RowSelection} to a view, on the client or on a node. */
public final class SelectedRows {

  private SelectedRows() {}

  public static ShardedRows selectRows(Table table, TableView view, RowSelection selection) {
    return selection.hasChangesSince()
        ? selectChanges(table, view, new ChangeCursor(selection.getChangesSince()))
        : ShardedRows.ofScan(table, view, createScan(table.getSchema(), selection));
  }

  private static Scan createScan(Schema schema, RowSelection selection) {
    List<Integer> columns =
        ColumnNames.resolveColumns(schema.columnNames(), selection.getColumnsList(), "--select");
    return new Scan(
        Lists.transform(columns, schema::getColumnName),
        selection.hasCondition() ? parseCondition(selection.getCondition(), schema) : Filter.ALL,
        Long.MAX_VALUE);
  }

  private static Filter parseCondition(String condition, Schema schema) {
    try {
      return SqlParser.parseFilter(condition, schema);
    } catch (SqlException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--where: " + failure.getMessage(), failure);
    }
  }

  private static ShardedRows selectChanges(Table table, TableView view, ChangeCursor since) {
    return new ShardedRows(
        ChangeScan.listColumnNames(table.getSchema()),
        table.getShardCount(),
        (shard, consumer) -> {
          try (ChangeScan changes = view.scanShardChanges(shard, since)) {
            changes.forEachRemaining(change -> consumer.accept(change.toCells()));
          }
        });
  }
}
