package dev.fdrepair.sql.session;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads one version of a table per call, with the transaction's pending writes. */
record TableReader(Transaction transaction, OpenTable table) implements Relation {
  @Override
  public Columns getColumns() {
    return table.columns();
  }

  @Override
  public RowStream readRows(Selection selection, List<Integer> columns, long limit) {
    Optional<List<Key>> keys = findKeys(selection);
    if (keys.isEmpty()) {
      return scanRows(selection.filter(), columns, limit);
    }
    if (selection.isKeyOnly() && getChangedKeys().isEmpty()) {
      Collection<Row> rows =
          fetchRows(keys.get(), getColumns().getNames(columns).toArray(String[]::new)).values();
      return RowStream.of(Iterators.transform(rows.iterator(), Row::values)).limitRows(limit);
    }
    return RowStream.of(lookUpRows(keys.get(), columns, selection.filter())).limitRows(limit);
  }

  @Override
  public long countRows(Selection selection) {
    if (findKeys(selection).isPresent()) {
      return Relation.super.countRows(selection);
    }
    Filter filter = selection.filter();
    try (TableView view = transaction.openView(table)) {
      if (getChangedKeys().isEmpty()) {
        return view.count(filter);
      }
      try (RowStream rows = scanChangedShard(view, filter, List.of())) {
        return view.withoutShard(getChangedShard()).count(filter)
            + Streams.stream(rows.iterator()).count();
      }
    }
  }

  private Optional<List<Key>> findKeys(Selection selection) {
    return selection.findKeys(getColumns().getSchema());
  }

  private RowStream scanRows(Filter filter, List<Integer> columns, long limit) {
    var scan = new Scan(getColumns().getNames(columns), filter, limit);
    if (getChangedKeys().isEmpty() && transaction.allowsLiveRead(table)) {
      Optional<List<Row>> rows = table.table().tryIndexLookup(scan);
      if (rows.isPresent()) {
        return RowStream.of(Iterators.transform(rows.get().iterator(), Row::values));
      }
    }
    TableView view = transaction.openView(table);
    try {
      RowStream rows =
          getChangedKeys().isEmpty()
              ? streamRows(view.scan(scan))
              : scanChangedShard(view, filter, columns)
                  .concatRows(streamRows(view.withoutShard(getChangedShard()).scan(scan)))
                  .limitRows(limit);
      return rows.withCloseAction(view::close);
    } catch (RuntimeException failure) {
      view.close();
      throw failure;
    }
  }

  /**
   * Reads the changed rows and their shard's other rows in one scan, so atomic writes are whole.
   */
  private RowStream scanChangedShard(TableView view, Filter filter, List<Integer> columns) {
    var overlay =
        new PendingOverlay(
            getColumns().getSchema(), transaction.getWrites().getChangesByKey(), filter, columns);
    RowStream storedRows = streamRows(view.scanShard(getChangedShard(), overlay.getScan()));
    return new RowStream(
        getColumns().scanRows(overlay.applyChanges(storedRows.iterator()), columns, filter),
        storedRows::close);
  }

  private int getChangedShard() {
    return table.table().getShard(getChangedKeys().getFirst());
  }

  private RowStream streamRows(RowCursor cursor) {
    return new RowStream(
        new AbstractIterator<>() {
          @Override
          protected @Nullable List<@Nullable Value> computeNext() {
            try {
              return cursor.iterator().hasNext() ? cursor.iterator().next().values() : endOfData();
            } catch (FdRepairException failure) {
              throw SqlException.translateMissingTable(failure, table.getName());
            }
          }
        },
        cursor::close);
  }

  /** Fetches whole rows, applies the pending writes, and evaluates the filter on this node. */
  private Iterator<List<@Nullable Value>> lookUpRows(
      List<Key> keys, List<Integer> columns, Filter filter) {
    Map<Key, Row> storedRows = fetchRows(keys);
    List<List<@Nullable Value>> rows = new ArrayList<>();
    for (Key key : keys) {
      List<@Nullable Value> row =
          transaction.getWrites().applyChanges(table, key, storedRows.get(key));
      if (row != null) {
        rows.add(row);
      }
    }
    return getColumns().scanRows(rows.iterator(), columns, filter);
  }

  /** A read of one row without a pin does not involve the controller. */
  private Map<Key, Row> fetchRows(List<Key> keys, String... columns) {
    if (keys.size() == 1 && transaction.allowsLiveRead(table)) {
      return table.fetchRow(keys.getFirst(), columns);
    }
    try (TableView view = transaction.openView(table)) {
      return view.getAll(keys, columns);
    }
  }

  private List<Key> getChangedKeys() {
    return List.copyOf(transaction.getWrites().getChangedKeys(table));
  }
}
