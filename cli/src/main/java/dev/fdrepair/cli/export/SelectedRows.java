package dev.fdrepair.cli.export;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.export.proto.RowSelection;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowSelection} to a view, on the client or on a node. */
public final class SelectedRows {
  private static final String OPERATION_COLUMN = "operation";

  private SelectedRows() {}

  public static ShardedRows selectRows(Table table, TableView view, RowSelection selection) {
    return selection.hasChangesSince()
        ? selectChanges(table, view, new ChangeCursor(selection.getChangesSince()))
        : ShardedRows.ofScan(table, view, createScan(table.getSchema(), selection));
  }

  private static Scan createScan(Schema schema, RowSelection selection) {
    List<Integer> columns =
        ColumnNames.resolveColumns(schema.columnNames(), selection.getColumnsList(), "--select");
    return Scan.ALL.withColumns(Lists.transform(columns, schema::getColumnName));
  }

  private static ShardedRows selectChanges(Table table, TableView view, ChangeCursor since) {
    List<String> tableColumns = table.getSchema().columnNames();
    String operationColumn = OPERATION_COLUMN;
    while (!new ColumnMatcher(tableColumns).findMatches(operationColumn).isEmpty()) {
      operationColumn = "_" + operationColumn;
    }
    return new ShardedRows(
        Stream.concat(Stream.of(operationColumn), tableColumns.stream()).toList(),
        table.getShardCount(),
        (shard, consumer) -> {
          try (ChangeScan changes = view.scanShardChanges(shard, since)) {
            changes.forEachRemaining(change -> {
              List<@Nullable Value> cells = new ArrayList<>(tableColumns.size() + 1);
              cells.add(Value.of(change.getOperation()));
              cells.addAll(change.row().values());
              consumer.accept(cells);
            });
          }
        });
  }
}
