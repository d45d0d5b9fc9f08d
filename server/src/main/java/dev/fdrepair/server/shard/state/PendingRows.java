package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.row.Cell;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows as the accepted mutations of one write leave them, as far as its conditions test them.
 * It caches a bounded number of stored cells, so its memory does not grow with the rows.
 */
final class PendingRows {
  /** Holds a row of the largest size, whose cells a condition can test in any order. */
  private static final long MAX_CACHED_BYTES =
      RowLimits.MAX_ROW_BYTES + 2L * RowLimits.MAX_CELL_BYTES;

  private static final long READ_OVERHEAD_BYTES = 200;

  private final TableStore store;
  private final Schema schema;
  private final BitSet testedColumns = new BitSet();

  /** An empty value is a deleted row. */
  private final Map<List<Value>, Optional<ChangedRow>> changedRows = new HashMap<>();

  /** In order of reading. An empty value is an absent row. */
  private final SequencedMap<CellRead, Optional<List<@Nullable Value>>> cachedReads =
      new LinkedHashMap<>();

  private long cachedBytes;

  /** An inserted row has no stored cells. */
  private record ChangedRow(boolean isInserted, Map<Integer, Cell> cellsByColumn) {}

  /** A read of at most one column. */
  private record CellRead(List<Value> key, List<Integer> columns) {}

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
    var read = new CellRead(key, columns);
    if (!cachedReads.containsKey(read)) {
      while (cachedBytes > MAX_CACHED_BYTES) {
        cachedBytes -= estimateHeapBytes(cachedReads.pollFirstEntry().getValue());
      }
      Optional<List<@Nullable Value>> values = Optional.ofNullable(store.getRow(key, columns));
      cachedReads.put(read, values);
      cachedBytes += estimateHeapBytes(values);
    }
    return cachedReads.getOrDefault(read, Optional.empty()).orElse(null);
  }

  private static long estimateHeapBytes(Optional<List<@Nullable Value>> values) {
    Value value = values.isEmpty() || values.get().isEmpty() ? null : values.get().getFirst();
    return READ_OVERHEAD_BYTES + (value == null ? 0 : value.getLength());
  }
}
