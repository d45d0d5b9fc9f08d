package dev.fdrepair.client.table;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.table.proto.ChangedKeys;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a view whose keys have changed since a cursor, each once. For each shard it reads the
 * deleted keys, and then the other rows. Not thread-safe.
 */
public final class ChangeScan extends AbstractIterator<ChangeScan.Change> implements AutoCloseable {
  private final TableContext table;
  private final TableView view;
  private final ChangeCursor since;
  private final Iterator<Integer> shards;
  private @Nullable DeletedKeyFilter deletedKeys;
  private Iterator<Row> filteredRows = Collections.emptyIterator();
  private int shard;
  private boolean readsDeletedKeys;
  private @Nullable RowCursor cursor;
  private Iterator<Row> rows = Collections.emptyIterator();

  /** A changed row with all columns. Those of a deleted row are NULL, apart from the key. */
  public record Change(boolean isDeleted, Row row) {
    /** Returns {@code upsert} or {@code delete}. */
    public String getOperation() {
      return isDeleted ? "delete" : "upsert";
    }

    /** Returns the operation and the row, as {@link #listColumnNames} names them. */
    public List<@Nullable Value> toCells() {
      List<@Nullable Value> cells = new ArrayList<>(row.values().size() + 1);
      cells.add(Value.of(getOperation()));
      cells.addAll(row.values());
      return cells;
    }
  }

  /**
   * Returns {@code operation}, with a prefix if the table has that name, and the table's columns.
   */
  public static List<String> listColumnNames(Schema schema) {
    var matcher = new ColumnMatcher(schema.columnNames());
    String operationColumn = "operation";
    while (!matcher.findMatches(operationColumn).isEmpty()) {
      operationColumn = "_" + operationColumn;
    }
    return Stream.concat(Stream.of(operationColumn), schema.columnNames().stream()).toList();
  }

  /** Takes ownership of {@code view}. */
  ChangeScan(TableContext table, TableView view, ChangeCursor since, List<Integer> shards) {

    this.table = table;
    this.view = view;
    this.since = since;
    this.shards = shards.iterator();
  }

  @Override
  protected @Nullable Change computeNext() {
    while (true) {
      if (filteredRows.hasNext()) {
        return new Change(false, filteredRows.next());
      } else if (deletedKeys == null) {
        if (!shards.hasNext()) {
          close();
          return endOfData();
        }
        shard = shards.next();
        deletedKeys =
            new DeletedKeyFilter(
                table.schema(), table.client().getDisk(), table.resultMemory().get().openChild());
        startScan(true);
      } else if (rows.hasNext()) {
        Row row = rows.next();
        if (readsDeletedKeys) {
          deletedKeys.addDeletedRow(row);
          return new Change(true, row);
        }
        // A key that is inserted between the two scans is a change after the next cursor too.
        filteredRows = deletedKeys.filterRow(row).iterator();
      } else if (readsDeletedKeys) {
        startScan(false);
      } else {
        filteredRows = deletedKeys.takeDeferredRows().iterator();
        closeFilter();
      }
    }
  }

  private void startScan(boolean isOfDeletedKeys) {
    closeCursor();
    readsDeletedKeys = isOfDeletedKeys;
    Projection projection = Projection.resolve(table.schema(), List.of());
    ScanRequest request =
        ScanRequest.newBuilder()
            .setShard(shard)
            .setView(view.getSelector(shard))
            .addAllColumns(projection.columns())
            .setLimit(Long.MAX_VALUE)
            .setChangedKeys(
                ChangedKeys.newBuilder()
                    .setPosition(since.getPosition(shard, table.getShardCount()))
                    .setDeleted(isOfDeletedKeys))
            .build();
    cursor = new RowCursor(table, projection, List.of(request), Long.MAX_VALUE);
    rows = cursor.iterator();
  }

  @Override
  public void close() {
    closeCursor();
    closeFilter();
    view.close();
  }

  private void closeFilter() {
    if (deletedKeys != null) {
      deletedKeys.close();
      deletedKeys = null;
    }
  }

  private void closeCursor() {
    if (cursor != null) {
      cursor.close();
    }
  }
}
