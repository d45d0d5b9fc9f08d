package dev.fdrepair.client.table;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.table.proto.ChangedKeys;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a view whose keys have changed since a cursor, each once. For each shard it reads the
 * deleted keys, which it keeps in memory, and then the other rows. Not thread-safe.
 */
public final class ChangeScan extends AbstractIterator<ChangeScan.Change> implements AutoCloseable {
  private final TableContext table;
  private final TableView view;
  private final ChangeCursor since;
  private final Iterator<Integer> shards;
  private final Set<List<@Nullable Value>> deletedKeys = new HashSet<>();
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
      if (rows.hasNext()) {
        Row row = rows.next();
        List<@Nullable Value> key = new ArrayList<>();
        table.schema().keyColumns().forEach(column -> key.add(row.values().get(column)));
        // A key that is inserted between the two scans is a change after the next cursor too.
        if (readsDeletedKeys ? deletedKeys.add(key) : !deletedKeys.contains(key)) {
          return new Change(readsDeletedKeys, row);
        }
      } else if (readsDeletedKeys) {
        startScan(false);
      } else if (shards.hasNext()) {
        shard = shards.next();
        deletedKeys.clear();
        startScan(true);
      } else {
        close();
        return endOfData();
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
                    .setPosition(since.positions().getPositions(shard))
                    .setDeleted(isOfDeletedKeys))
            .build();
    cursor = new RowCursor(table, projection, List.of(request), Long.MAX_VALUE);
    rows = cursor.iterator();
  }

  @Override
  public void close() {
    closeCursor();
    view.close();
  }

  private void closeCursor() {
    if (cursor != null) {
      cursor.close();
    }
  }
}
