package dev.fdrepair.server.shard;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.Cell;
import dev.fdrepair.storage.TableStore;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows as the accepted mutations of one write leave them, as far as its conditions test them.
 * It holds one stored cell at a time, so its memory is proportional to the write and not to the
 * rows.
 */
final class PendingRows {
  private final TableStore store;
  private final Schema schema;
  private final BitSet testedColumns = new BitSet();

  /** An empty value is a deleted row. */
  private final Map<List<Value>, Optional<ChangedRow>> changedRows = new HashMap<>();

  private StoredCell lastReadCell = new StoredCell(List.of(), List.of(), null);

  /** An inserted row has no stored cells. */
  private record ChangedRow(boolean isInserted, Map<Integer, Cell> cellsByColumn) {}

  /** One read of at most one column. {@code values} is null for an absent row. */
  private record StoredCell(
      List<Value> key, List<Integer> columns, @Nullable List<@Nullable Value> values) {}

  PendingRows(TableStore store, Schema schema, List<DecodedMutation> mutations) {
    this.store = store;
    this.schema = schema;
    mutations.stream()
        .flatMap(mutation -> Stream.ofNullable(mutation.condition()))
        .flatMap(RowFilter::streamColumns)
        .forEach(testedColumns::set);
    schema.keyColumns().forEach(testedColumns::clear);
  }

  boolean hasRow(List<Value> key) {
    if (changedRows.containsKey(key)) {
      return findChangedRow(key).isPresent();
    }
    // A condition on one column then needs no second read.
    List<Integer> columns =
        testedColumns.isEmpty() ? List.of() : List.of(testedColumns.nextSetBit(0));
    return readStoredCell(key, columns) != null;
  }

  /** Returns a view of an existing row, which reads a cell when it is accessed. */
  List<@Nullable Value> getRow(List<Value> key) {
    return new AbstractList<@Nullable Value>() {
      @Override
      public @Nullable Value get(int column) {
        return getValue(key, column);
      }

      @Override
      public int size() {
        return schema.getColumnCount();
      }
    };
  }

  void applyMutation(DecodedMutation mutation) {
    List<Value> key = mutation.key();
    if (mutation.isDelete()) {
      changedRows.put(key, Optional.empty());
      return;
    }
    ChangedRow row =
        findChangedRow(key).orElseGet(() -> new ChangedRow(!hasRow(key), new HashMap<>()));
    for (Cell cell : mutation.cells()) {
      if (testedColumns.get(cell.column())) {
        row.cellsByColumn().put(cell.column(), cell);
      }
    }
    changedRows.put(key, Optional.of(row));
  }

  private @Nullable Value getValue(List<Value> key, int column) {
    int keyIndex = schema.keyColumns().indexOf(column);
    if (keyIndex >= 0) {
      return key.get(keyIndex);
    }
    Optional<ChangedRow> row = findChangedRow(key);
    Optional<Cell> cell = row.map(changed -> changed.cellsByColumn().get(column));
    if (cell.isPresent() || row.filter(ChangedRow::isInserted).isPresent()) {
      return cell.map(Cell::value).orElse(null);
    }
    return Objects.requireNonNull(readStoredCell(key, List.of(column))).getFirst();
  }

  private Optional<ChangedRow> findChangedRow(List<Value> key) {
    return changedRows.getOrDefault(key, Optional.empty());
  }

  private @Nullable List<@Nullable Value> readStoredCell(List<Value> key, List<Integer> columns) {
    if (!lastReadCell.key().equals(key) || !lastReadCell.columns().equals(columns)) {
      lastReadCell = new StoredCell(key, columns, store.getRow(key, columns));
    }
    return lastReadCell.values();
  }
}
