package dev.fdrepair.storage.row;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row on its way up through a layer stack: a stored row, if any, with the changes of the overlays
 * so far. Stored cells are decoded only when they are read. Confined to one thread.
 */
public final class MergedRow {
  /** A {@link Cell}, its {@link Value} and the header of the value's array. */
  private static final long CELL_OVERHEAD_BYTES = 72;

  private final @Nullable RowLocation source;
  private final int columnCount;

  /** False in a point read, which needs only the write positions and so reads no replaced value. */
  private final boolean recordsChanges;

  private @Nullable Cell @Nullable [] changedCells;
  private @Nullable Value @Nullable [] storedCells;
  private @Nullable HistoryRecord history;
  private long changedByteCount;
  private int formatVersion = FormatVersion.STORAGE_FILE.getCurrent();

  /** What a point read has not yet applied to the history, because it rarely needs it. */
  private @Nullable List<Consumer<HistoryRecord>> deferredUpdates;

  private MergedRow(RowLocation source, boolean recordsChanges) {
    this.source = source;
    this.columnCount = source.segment().base().getColumnCount();
    this.recordsChanges = recordsChanges;
  }

  /** Creates a row that a client inserts. Its cells are all NULL, apart from the key. */
  public MergedRow(Schema schema, PrimaryKey key, WriteStamp stamp) {
    source = null;
    columnCount = schema.getColumnCount();
    recordsChanges = true;
    history = new HistoryRecord(CellOrigin.INSERT, stamp);
    for (int i = 0; i < key.values().size(); i++) {
      setCell(new Cell(schema.keyColumns().get(i), key.values().get(i)));
    }
  }

  /** Creates a row that the undo of a load restores, with only NULL cells so far. */
  public MergedRow(int columnCount, WriteStamp stamp) {
    source = null;
    this.columnCount = columnCount;
    recordsChanges = true;
    history = new HistoryRecord(CellOrigin.LOAD, stamp);
  }

  public static MergedRow forRead(RowLocation source) {
    return new MergedRow(source, false);
  }

  public static MergedRow forMerge(RowLocation source) {
    return new MergedRow(source, true);
  }

  /** Returns this row of a point read, which a load has just inserted, as the row of a merge. */
  public MergedRow toInsertedMergeRow() {
    MergedRow row = forMerge(requireNonNull(source));
    if (changedCells != null) {
      row.changedCells = changedCells;
      row.changedByteCount = changedByteCount;
      row.history = source.segment().readHistory(source.row());
    }
    return row;
  }

  /** Returns the stored row that holds the unchanged cells, or null for an inserted row. */
  public @Nullable RowLocation getSource() {
    return source;
  }

  public @Nullable Cell getChangedCell(int column) {
    return changedCells == null ? null : changedCells[column];
  }

  /** Includes the decoded history, which also has the earlier changes of unchanged cells. */
  public long estimateHeapBytes() {
    return (long) columnCount * Long.BYTES
        + changedByteCount
        + (history == null ? 0 : history.estimateHeapBytes());
  }

  public @Nullable Value getValue(int column) {
    Cell changedCell = getChangedCell(column);
    if (changedCell != null) {
      return changedCell.value();
    }
    return source == null ? null : source.getValue(column);
  }

  public List<@Nullable Value> getValues(List<Integer> columns) {
    int[] columnArray = Ints.toArray(columns);
    for (int column : columnArray) {
      Objects.checkIndex(column, columnCount);
    }
    @Nullable Value[] values =
        source == null ? new Value[columnArray.length] : readStoredCells(source, columnArray);
    for (int i = 0; changedCells != null && i < values.length; i++) {
      Cell changedCell = changedCells[columnArray[i]];
      if (changedCell != null) {
        values[i] = changedCell.value();
      }
    }
    return Arrays.<@Nullable Value>asList(values);
  }

  /** Returns the cells in column order, in a list whose elements the caller may replace. */
  public List<@Nullable Value> getAllValues() {
    return getValues(IntStream.range(0, columnCount).boxed().toList());
  }

  private @Nullable Value[] readStoredCells(RowLocation location, int[] columns) {
    if (storedCells == null && location.segment().base().prefersWholeRow(columns.length)) {
      storedCells = location.segment().readWholeRow(location.row());
    }
    if (storedCells == null) {
      return location.segment().readRow(location.row(), columns);
    }
    @Nullable Value[] values = new Value[columns.length];
    for (int i = 0; i < columns.length; i++) {
      values[i] = storedCells[columns[i]];
    }
    return values;
  }

  public HistoryRecord getHistory() {
    if (history == null) {
      RowLocation location = requireNonNull(source);
      history = location.segment().readHistory(location.row());
      if (deferredUpdates != null) {
        for (Consumer<HistoryRecord> update : deferredUpdates) {
          update.accept(history);
        }
      }
    }
    return history;
  }

  public void updateHistory(Consumer<HistoryRecord> update) {
    if (recordsChanges || history != null) {
      update.accept(getHistory());
      return;
    }
    if (deferredUpdates == null) {
      deferredUpdates = new ArrayList<>();
    }
    deferredUpdates.add(update);
  }

  /** Sets the {@link Overlay#formatVersion} of the following changes. */
  public void setFormatVersion(int version) {
    if (version != formatVersion) {
      formatVersion = version;
      updateHistory(record -> record.setFormatVersion(version));
    }
  }

  /** Whether a change of one cell can update the mark of another. */
  public boolean updatesExceptions() {
    return recordsChanges && getHistory().hasException();
  }

  /** Whether the history may differ from that of the source. */
  public boolean hasOwnHistory() {
    return history != null;
  }

  public Value encodeHistory() {
    checkState(recordsChanges, "the row of a point read has an incomplete history");
    return getHistory().packHistory();
  }

  /** Whether a client or a load wrote the cell, or inserted the row, after {@code position}. */
  public boolean isWrittenAfter(int column, long position) {
    return getHistory().isWrittenAfter(column, position);
  }

  /** The row of a point read lacks recent changes. */
  public CellHistory getCellHistory(int column) {
    return getHistory().getCell(column, getValue(column));
  }

  /** Sets a cell, and records a change if its value differs. */
  public void writeCell(Cell cell, CellOrigin origin, WriteStamp stamp) {
    if (!recordsChanges) {
      setCell(cell);
      return;
    }
    Value oldValue = getValue(cell.column());
    if (!Objects.equals(oldValue, cell.value())) {
      applyChange(
          cell.column(),
          oldValue,
          new CellChange(origin, stamp.time(), oldValue, cell.value()),
          stamp.position());
    }
  }

  /** Applies {@code change} to a cell that has {@code value}. */
  public void applyChange(int column, @Nullable Value value, CellChange change, long position) {
    if (recordsChanges) {
      getHistory().recordChange(column, value, change, position);
    }
    setCell(new Cell(column, change.newValue()));
  }

  /**
   * Applies a patch's entry, unless the cell has a later write.
   *
   * @param stamp the position of the patch's marker and the time of its commit
   * @param restorations the row's entries that restore a cell; only a mark in a written row needs
   *     them
   */
  public void rewriteCell(CellEffect effect, WriteStamp stamp, List<CellEffect> restorations) {
    int column = effect.column();
    restorations.forEach(restoration -> orderBeforeLaterWrites(restoration, stamp));
    if (effect.isUndo()) {
      orderBeforeLaterWrites(effect, stamp);
    }
    if (isWrittenAfter(column, stamp.position()) && !marksUnchangedCell(effect, stamp.position())) {
      getHistory().recordSupersededRewrite(column, stamp.position());
      return;
    }
    var cell = new Cell(column, effect.newValue());
    if (effect.isUndo()) {
      restoreCell(cell, stamp);
    } else if (effect.reason() == RewriteReason.UNDO_UPDATE) {
      if (recordsChanges) {
        getHistory().recordLoadUndo(column, getValue(column), cell.value(), stamp);
      }
      setCell(cell);
    } else if (effect.spreadEditTime() != 0) {
      writeCell(
          cell, CellOrigin.SPREAD_EDIT, new WriteStamp(stamp.position(), effect.spreadEditTime()));
    } else {
      writeCell(cell, CellOrigin.REWRITE, stamp);
    }
    if (effect.exception() != null || effect.clearsException()) {
      getHistory().setException(column, effect.exception(), stamp.position());
    }
  }

  /** Sets a cell without recording a change. */
  public void setCell(Cell cell) {
    if (changedCells == null) {
      changedCells = new Cell[columnCount];
    }
    changedCells[cell.column()] = cell;
    changedByteCount += CELL_OVERHEAD_BYTES + cell.getByteCount();
  }

  private boolean marksUnchangedCell(CellEffect effect, long markerPosition) {
    return effect.exception() != null
        && Objects.equals(getValue(effect.column()), effect.newValue())
        && getHistory().canMarkWrittenCell(effect.column(), markerPosition, effect.isUndo());
  }

  private void orderBeforeLaterWrites(CellEffect restoration, WriteStamp stamp) {
    int column = restoration.column();
    if (recordsChanges && isWrittenAfter(column, stamp.position())) {
      getHistory().recordOverwrittenUndo(column, getValue(column), restoration.newValue(), stamp);
    }
  }

  private void restoreCell(Cell cell, WriteStamp stamp) {
    Value oldValue = getValue(cell.column());
    if (!Objects.equals(oldValue, cell.value())) {
      getHistory().recordUndo(cell.column(), oldValue, cell.value(), stamp);
      setCell(cell);
    }
  }
}
