package dev.fdrepair.storage;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row on its way up through a layer stack: a stored row, if any, with the changes of the overlays
 * so far. Stored cells are decoded only when they are read. Confined to one thread.
 */
final class MergedRow {
  private final @Nullable RowLocation source;
  private final int columnCount;
  private @Nullable Cell @Nullable [] changedCells;
  private @Nullable RowHistory history;
  private long changedByteCount;

  MergedRow(RowLocation source) {
    this.source = source;
    this.columnCount = source.segment().columnCount();
  }

  /** Creates a row whose cells are all NULL, apart from the key. */
  MergedRow(Schema schema, PrimaryKey key, long insertPosition) {
    source = null;
    columnCount = schema.getColumnCount();
    history = new RowHistory(columnCount, insertPosition);
    for (int i = 0; i < key.values().size(); i++) {
      setCell(new Cell(schema.keyColumns().get(i), key.values().get(i)));
    }
  }

  /** Returns the stored row if this row still equals it. */
  @Nullable RowLocation getUnchangedSource() {
    return changedCells == null ? source : null;
  }

  /** Returns the stored row that holds the unchanged cells, or null for an inserted row. */
  @Nullable RowLocation getSource() {
    return source;
  }

  @Nullable Cell getChangedCell(int column) {
    return changedCells == null ? null : changedCells[column];
  }

  long estimateHeapBytes() {
    return (long) columnCount * Long.BYTES + changedByteCount;
  }

  @Nullable Value getValue(int column) {
    Cell changedCell = getChangedCell(column);
    if (changedCell != null) {
      return changedCell.value();
    }
    return source == null ? null : source.getValue(column);
  }

  List<@Nullable Value> getValues(List<Integer> columns) {
    List<@Nullable Value> values = new ArrayList<>(columns.size());
    for (int column : columns) {
      values.add(getValue(Objects.checkIndex(column, columnCount)));
    }
    return values;
  }

  RowHistory getHistory() {
    if (history == null) {
      RowLocation location = requireNonNull(source);
      history = location.segment().readHistory(location.row());
    }
    return history;
  }

  /** Whether a client or a load wrote the cell, or inserted the row, after {@code position}. */
  boolean isWrittenAfter(int column, long position) {
    return getHistory().getStamp(column).writePosition() > position;
  }

  /** Applies a client's write or a load. */
  void writeCell(Cell cell, CellStamp stamp) {
    setCell(cell);
    getHistory().setStamp(cell.column(), stamp);
  }

  /** Applies a rewrite that is ordered at {@code markerPosition}, unless a later write exists. */
  void rewriteCell(Cell cell, RewriteReason reason, long markerPosition) {
    if (!isWrittenAfter(cell.column(), markerPosition)) {
      writeCell(cell, getHistory().getStamp(cell.column()).withRewrite(reason));
      getHistory().recordChange(markerPosition);
    }
  }

  private void setCell(Cell cell) {
    if (changedCells == null) {
      changedCells = new Cell[columnCount];
    }
    changedCells[cell.column()] = cell;
    changedByteCount += cell.getByteCount();
  }
}
