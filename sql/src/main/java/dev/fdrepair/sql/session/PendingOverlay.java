package dev.fdrepair.sql.session;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Streams;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the changes that were pending at its creation to the rows of one scan. */
final class PendingOverlay {
  private final Schema schema;
  private final ListMultimap<Key, RowChange> unappliedChanges;
  private final List<Integer> scannedColumns;
  private final Scan scan;

  /** The caller will evaluate {@code filter} on the result, and select {@code columns}. */
  PendingOverlay(
      Schema schema, ListMultimap<Key, RowChange> changes, Filter filter, List<Integer> columns) {
    this.schema = schema;
    unappliedChanges = MultimapBuilder.linkedHashKeys().arrayListValues().build(changes);
    Set<Integer> columnSet = new LinkedHashSet<>(schema.keyColumns());
    columnSet.addAll(columns);
    RowFilter.compile(filter.toMessage(schema), schema).streamColumns().forEach(columnSet::add);
    scannedColumns = List.copyOf(columnSet);
    scan =
        new Scan(
            Lists.transform(scannedColumns, schema::getColumnName),
            filter.or(matchKeys(schema, changes.keySet())),
            Long.MAX_VALUE);
  }

  /** Returns a scan of at least the rows that match the filter or have a change. */
  Scan getScan() {
    return scan;
  }

  /** Returns rows with a cell for every column. A column that the scan omits may be NULL. */
  Iterator<List<@Nullable Value>> applyChanges(Iterator<List<@Nullable Value>> scannedRows) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable List<@Nullable Value> computeNext() {
        List<@Nullable Value> row = null;
        while (row == null && scannedRows.hasNext()) {
          List<@Nullable Value> cells = scannedRows.next();
          row =
              changeRow(
                  new Key(List.<Value>copyOf(cells.subList(0, schema.keyColumns().size()))),
                  expandRow(cells));
        }
        while (row == null && !unappliedChanges.isEmpty()) {
          row = changeRow(unappliedChanges.keySet().iterator().next(), null);
        }
        return row == null ? endOfData() : row;
      }
    };
  }

  private @Nullable List<@Nullable Value> changeRow(Key key, @Nullable List<@Nullable Value> row) {
    return RowChange.applyAll(unappliedChanges.removeAll(key), schema, row);
  }

  private List<@Nullable Value> expandRow(List<@Nullable Value> cells) {
    List<@Nullable Value> row = Arrays.<@Nullable Value>asList(new Value[schema.getColumnCount()]);
    for (int index = 0; index < cells.size(); index++) {
      row.set(scannedColumns.get(index), cells.get(index));
    }
    return row;
  }

  /** Matches a superset of {@code keys}, because a term for each would exceed the filter limit. */
  private static Filter matchKeys(Schema schema, Set<Key> keys) {
    return Filter.allOf(
        Streams.mapWithIndex(
                schema.getKeyNames().stream(),
                (name, index) ->
                    Filter.in(
                        name,
                        keys.stream()
                            .map(key -> key.values().get((int) index).toString())
                            .distinct()
                            .toList()))
            .toList());
  }
}
