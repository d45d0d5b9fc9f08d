package dev.fdrepair.server.sql.session;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.sql.relation.Columns;
import dev.fdrepair.server.sql.relation.Relation;
import dev.fdrepair.server.sql.relation.RowStream;
import dev.fdrepair.server.sql.relation.Selection;
import dev.fdrepair.server.sql.type.SqlException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a table at its transaction's pinned version, with the transaction's pending writes. */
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
    if (getChangedKeys().isEmpty()) {
      return pinVersion().count(filter);
    }
    Filter changedPartition = transaction.getWrites().matchChangedPartition();
    try (RowStream rows =
        scanWithPendingWrites(
            filter.and(changedPartition), getColumns().getSchema().keyColumns(), Long.MAX_VALUE)) {
      return pinVersion().count(filter.and(changedPartition.negate()))
          + Streams.stream(rows.iterator()).count();
    }
  }

  private Optional<List<Key>> findKeys(Selection selection) {
    return selection.findKeys(getColumns().getSchema());
  }

  private RowStream scanRows(Filter filter, List<Integer> columns, long limit) {
    if (!getChangedKeys().isEmpty()) {
      return scanWithPendingWrites(filter, columns, limit);
    }
    var scan = new Scan(getColumns().getNames(columns), filter, limit);
    if (transaction.isSingleStatement()) {
      Optional<List<Row>> rows = table.table().tryIndexLookup(scan);
      if (rows.isPresent()) {
        return RowStream.of(Iterators.transform(rows.get().iterator(), Row::values));
      }
    }
    return scanStoredRows(scan);
  }

  /** Omits the changed rows on this node, because a filter cannot list as many keys as a write. */
  private RowStream scanWithPendingWrites(Filter filter, List<Integer> columns, long limit) {
    List<Key> changedKeys = getChangedKeys();
    Iterator<List<@Nullable Value>> changedRows = lookUpRows(changedKeys, columns, filter);
    Set<List<Value>> omittedKeys = Set.copyOf(Lists.transform(changedKeys, Key::values));
    List<String> names = new ArrayList<>(getColumns().getNames(columns));
    names.addAll(getColumns().getSchema().getKeyNames());
    RowStream storedRows =
        scanStoredRows(new Scan(names, filter, LongMath.saturatedAdd(limit, changedKeys.size())));
    Iterator<List<@Nullable Value>> unchangedRows =
        Iterators.transform(
            Iterators.filter(
                storedRows.iterator(),
                row -> !omittedKeys.contains(row.subList(columns.size(), row.size()))),
            row -> row.subList(0, columns.size()));
    return new RowStream(Iterators.concat(changedRows, unchangedRows), storedRows::close)
        .limitRows(limit);
  }

  private RowStream scanStoredRows(Scan scan) {
    RowCursor cursor = pinVersion().scan(scan);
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

  /** A transaction that only reads one row needs no pin, and so does not involve the controller. */
  private Map<Key, Row> fetchRows(List<Key> keys, String... columns) {
    if (keys.size() == 1 && transaction.isSingleStatement()) {
      return table.fetchRow(keys.getFirst(), columns);
    }
    return pinVersion().getAll(keys, columns);
  }

  private List<Key> getChangedKeys() {
    return List.copyOf(transaction.getWrites().getChangedKeys(table));
  }

  private TableView pinVersion() {
    return transaction.getVersions().pinVersion(table);
  }
}
