package dev.fdrepair.storage.history;

import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The history of one row while writes, loads and patches are applied to it. Only the cells that
 * they change are decoded. Mutable, and confined to one thread.
 */
public final class HistoryRecord {
  /** A {@link CellEntry} with its lists. */
  private static final long CELL_OVERHEAD_BYTES = 200;

  /** A {@link CellChange} with the objects of its old value. */
  private static final long CHANGE_OVERHEAD_BYTES = 112;

  /** Searching more cells would make a write of all columns take quadratic time. */
  private static final int MAX_UNINDEXED_CELL_COUNT = 32;

  /** The columns that were last written at {@code position}. */
  record Write(long position, BitSet columns) {}

  private final long insertPosition;
  private final List<Write> writes = new ArrayList<>();
  private final List<CellEntry> cells = new ArrayList<>();

  /** The indexes of a prefix of {@link #cells}, which {@link #findCell} extends. */
  private @Nullable Int2IntMap cellIndexesByColumn;

  /** The indexes of the {@link #cells} that have an exception. */
  private final BitSet markedCellIndexes = new BitSet(0);

  private CellHistory insertion;
  private long writePosition;
  private long changePosition;
  private ClusterVersion version = Release.getActiveVersion();

  /** Creates the history of a row that has just been inserted. */
  public HistoryRecord(CellOrigin origin, WriteStamp stamp) {
    insertion = CellHistory.ofInsert(origin, stamp.time());
    insertPosition = stamp.position();
    writePosition = insertPosition;
    changePosition = insertPosition;
  }

  public HistoryRecord(StoredRowHistory stored) {
    this(
        stored.getInsertedByClient() ? CellOrigin.INSERT : CellOrigin.LOAD,
        new WriteStamp(stored.getInsertPosition(), stored.getInsertTime()));
    writePosition = stored.getWritePosition();
    changePosition = stored.getChangePosition();
    stored.getCellsList().forEach(cell -> addCell(CellEntry.fromMessage(cell)));
    for (StoredCellStamp stamp : stored.getStampsList()) {
      var write =
          new Write(
              stamp.getWritePosition(), BitSet.valueOf(stamp.getColumns().asReadOnlyByteBuffer()));
      writes.add(write);
      if (!stored.hasFeatureBits()) {
        migrateStamp(stamp, write.columns());
      }
    }
    if (!stored.hasFeatureBits()) {
      changePosition = writePosition;
    }
  }

  /** Decodes a history of any format version. */
  public static HistoryRecord parseHistory(Value cell) {
    try {
      var reader = new HistoryReader(cell.getBytes(), 0, cell.getLength());
      reader.readInsert();
      var history =
          new HistoryRecord(
              reader.isInsertedByClient ? CellOrigin.INSERT : CellOrigin.LOAD,
              new WriteStamp(reader.insertPosition, reader.insertTime));
      history.writePosition = reader.writePosition;
      history.changePosition = reader.changePosition;
      for (int count = reader.readCount(); count > 0; count--) {
        history.writes.add(reader.readWrite());
      }
      for (int count = reader.readCount(); count > 0; count--) {
        history.addCell(reader.readCell());
      }
      return history;
    } catch (IOException failure) {
      throw HistoryColumn.createMalformedException(failure);
    }
  }

  public Value packHistory() {
    return new HistoryWriter(writePosition, insertion.insertTime())
        .packRow(
            changePosition,
            insertPosition,
            insertion.insertOrigin() == CellOrigin.INSERT,
            writes,
            cells);
  }

  /**
   * Makes the following changes end exceptions as they do in {@code STORAGE_FILE} {@code
   * formatVersion}.
   */
  public void setFormatVersion(int formatVersion) {
    version = FormatVersion.STORAGE_FILE.findClusterVersion(formatVersion);
  }

  public long estimateHeapBytes() {
    long byteCount = 0;
    for (CellEntry cell : cells) {
      byteCount += CELL_OVERHEAD_BYTES + cell.otherFields().getSerializedSize();
      for (CellChange change : cell.changes()) {
        Value oldValue = change.oldValue();
        byteCount += CHANGE_OVERHEAD_BYTES + (oldValue == null ? 0 : oldValue.getLength());
      }
    }
    return byteCount;
  }

  public boolean hasException() {
    return !markedCellIndexes.isEmpty();
  }

  /** Returns the position of the last write or load, or of the last patch's marker if later. */
  public long getWritePosition() {
    return writePosition;
  }

  public long getInsertPosition() {
    return insertPosition;
  }

  /** Passes on each position at which some columns were last written since the insert. */
  public void forEachWrite(ObjLongConsumer<BitSet> action) {
    writes.forEach(write -> action.accept(write.columns(), write.position()));
  }

  /** Whether the row was inserted before the logical {@code time}, and no cell has ever changed. */
  public boolean isUnchangedSince(long time) {
    return cells.isEmpty() && insertion.insertTime() < time;
  }

  /**
   * Whether a client or a load wrote any value to the cell, or inserted the row, after {@code
   * position}.
   */
  public boolean isWrittenAfter(int column, long position) {
    return findWritePosition(column) > position;
  }

  /** Returns the position at which a client or a load last wrote the cell, or inserted the row. */
  public long findWritePosition(int column) {
    for (Write write : writes) {
      if (write.columns().get(column)) {
        return write.position();
      }
    }
    return insertPosition;
  }

  /**
   * Returns the columns that can be in a violation which a repair at {@code position} has not seen.
   */
  public BitSet findColumnsChangedAfter(long position, int columnCount) {
    var columns = new BitSet();
    columns.set(0, columnCount, insertPosition > position);
    for (CellEntry cell : cells) {
      if (cell.changePosition() > position) {
        columns.set(Objects.checkIndex(cell.column(), columnCount));
      }
    }
    return columns;
  }

  /** Records that a client or a load wrote {@code columns}, whether or not their values changed. */
  public void recordWrite(BitSet columns, long position) {
    if (position == insertPosition) {
      return;
    }
    var writtenColumns = (BitSet) columns.clone();
    for (Write write : writes) {
      if (write.position() == position) {
        writtenColumns.or(write.columns());
      }
      write.columns().andNot(writtenColumns);
    }
    writes.removeIf(write -> write.columns().isEmpty());
    writes.add(new Write(position, writtenColumns));
    writePosition = Math.max(writePosition, position);
  }

  /**
   * Records a change that is ordered at {@code position}, which for a pass is its marker.
   *
   * @param value the cell after its last recorded change, which is not what {@code change} replaced
   *     if a memtable has dropped edits
   */
  public void recordChange(int column, @Nullable Value value, CellChange change, long position) {
    CellRecord cell = decodeCell(column, value);
    boolean followsRewrite = cell.history.countRewrites() > 0;
    if (!change.origin().isMadeByPass()) {
      cell.rewritePosition = 0;
      long previousPosition = findWritePosition(column);
      cell.replacedWritePosition = previousPosition == insertPosition ? 0 : previousPosition;
    } else if (!followsRewrite
        && (!cell.history.changes().isEmpty() || isWrittenAfter(column, insertPosition))) {
      cell.rewritePosition = position;
    }
    boolean isNewRewrite =
        change.origin().isMadeByPass()
            && (followsRewrite || !revertsLastChange(cell.history, change));
    cell.addChange(change);
    boolean isNewValue = isNewRewrite || !isRepeatedLoad(cell.history);
    ValuePositions positions = cell.valuePositions;
    if (change.origin().isMadeByPass()) {
      cell.valuePositions =
          positions.withRewrite(
              isNewValue ? position : positions.position(), followsRewrite, cell.changePosition);
      storeCell(column, cell, position);
    } else {
      if (change.origin() == CellOrigin.EDIT && followsRewrite) {
        cell.valuePositions = positions.withEditOfRewrite(position, cell.changePosition);
      } else if (isNewValue) {
        cell.valuePositions = ValuePositions.ofWrite(position);
      }
      storeNewCell(column, cell, position);
      if (isNewValue) {
        endExceptions(column, position);
      }
    }
  }

  /**
   * Records that an undo with the marker position and commit time of {@code stamp} restored a cell.
   */
  public void recordUndo(
      int column, @Nullable Value value, @Nullable Value restoredValue, WriteStamp stamp) {
    CellRecord cell = decodeCell(column, value);
    cell.undoRewrite(value, restoredValue, stamp);
    storeCell(column, cell, stamp.position());
  }

  /** Like {@link #recordUndo}, for the undo of a load. */
  public void recordLoadUndo(
      int column, @Nullable Value value, @Nullable Value restoredValue, WriteStamp stamp) {
    CellRecord cell = decodeCell(column, value);
    cell.mayLackChanges = version.recordsReplacedWrites() && !cell.hasAllChanges();
    cell.history = cell.history.withLoadUndo(value, restoredValue, stamp.time());
    cell.rewritePosition = 0;
    cell.valuePositions = ValuePositions.ofWrite(stamp.position());
    storeCell(column, cell, stamp.position());
    endExceptions(column, stamp.position());
  }

  /**
   * Records an undo whose cell was written between its marker and its commit, as if the writes had
   * followed the commit: a write of the undone value becomes an edit, and one of {@code
   * restoredValue} stops being one. It is idempotent.
   *
   * @param stamp the marker's position and the commit's time
   */
  public void recordOverwrittenUndo(
      int column, @Nullable Value value, @Nullable Value restoredValue, WriteStamp stamp) {
    if (!version.ordersUndoBeforeWrites() || insertPosition > stamp.position()) {
      return;
    }
    CellRecord cell = decodeCell(column, value);
    boolean isRecordedAsChange = cell.valuePositions.isChangedAfter(stamp.position());
    boolean hasRestoredValue = Objects.equals(value, restoredValue);
    boolean isChange = !hasRestoredValue || cell.replacedWritePosition > stamp.position();
    if (isChange == isRecordedAsChange) {
      return;
    }
    if (!isChange) {
      cell.replaceEditWithUndo(restoredValue, stamp);
      storeCell(column, cell, stamp.position());
    } else if (hasRestoredValue) { // The last write was a repeated load.
      cell.valuePositions = ValuePositions.ofWrite(findWritePosition(column));
      storeCell(column, cell, stamp.position());
    } else {
      recordUndo(column, value, restoredValue, stamp);
      recordChange(
          column,
          restoredValue,
          new CellChange(CellOrigin.EDIT, stamp.time(), restoredValue, value),
          findWritePosition(column));
    }
  }

  /**
   * Makes the next pass examine a cell whose rewrite at {@code markerPosition} a write superseded.
   */
  public void recordSupersededRewrite(int column, long markerPosition) {
    if (insertPosition <= markerPosition) {
      storeNewCell(column, decodeCell(column, null), markerPosition + 1);
    }
  }

  /**
   * Sets or clears a mark. It lapses at once if a determinant was changed after {@code
   * markerPosition}.
   */
  public void setException(int column, @Nullable ExemptionMark mark, long markerPosition) {
    CellRecord cell = decodeCell(column, null);
    boolean hasLapsed =
        mark != null
            && mark.determinantColumns().stream()
                .anyMatch(determinant ->
                    !version.hasValuePositions()
                        ? isWrittenAfter(determinant, markerPosition)
                        : isChangedAfter(determinant, markerPosition));
    ExemptionMark current = cell.history.exception();
    // An applied dry run repeats the mark of a reject, which may have changed columns by then.
    boolean isSetSinceMarker =
        version.hasRewriteDigests()
            && mark != null
            && current != null
            && current.id() == mark.id()
            && cell.changePosition > markerPosition;
    if (hasLapsed) {
      recordSupersededRewrite(column, markerPosition);
    } else if (!isSetSinceMarker && !Objects.equals(mark, current)) {
      cell.history = cell.history.withException(mark);
      for (CellEntry other : cells) {
        if (version.hasRewriteDigests()
            && other.column() != column
            && !other.changes().isEmpty()
            && isChangedAfter(other.column(), markerPosition)) {
          cell.history = cell.history.withChangedDeterminant(other.column());
        }
      }
      storeCell(column, cell, markerPosition);
    }
  }

  /**
   * Whether a reject marks a cell that was written after {@code markerPosition} and has the value
   * to keep. A write of the value that the reject restores is no change, because it follows the
   * reject.
   */
  public boolean canMarkWrittenCell(int column, long markerPosition, boolean isRestored) {
    return version.hasValuePositions()
        && ((isRestored && version.hasRewriteDigests() && !version.ordersUndoBeforeWrites())
            || !isChangedAfter(column, markerPosition));
  }

  /**
   * Applies a client's write of any value to the marks. See {@link
   * ClusterVersion#hasValuePositions}.
   */
  public void endLegacyExceptions(int column, long position) {
    if (!version.hasValuePositions()) {
      endExceptions(column, position);
    }
  }

  /**
   * Whether the cell got another value after {@code position}. A {@linkplain
   * CellHistory#isRepeatedLoad repeated load} and its correction do not count. Neither do a rewrite
   * from {@code position} on and its undo.
   */
  public boolean isChangedAfter(int column, long position) {
    CellRecord cell = decodeCell(column, null);
    return insertPosition > position || cell.valuePositions.isChangedAfter(position);
  }

  /**
   * For a cell that still has the value of the pass at {@code position}, and no later write,
   * returns whether the {@linkplain #recordLoadUndo undo of a load} has restored it. Other patches
   * that change a cell and change it back leave the positions of the values in between.
   */
  public boolean isRestoredAfter(int column, long position) {
    ValuePositions positions = decodeCell(column, null).valuePositions;
    return positions.position() > position
        && positions.equals(ValuePositions.ofWrite(positions.position()));
  }

  /** Whether anything has changed the cell since the insert, even if that has been undone. */
  public boolean hasChanges(int column) {
    return findCell(column) >= 0;
  }

  /**
   * Whether a repeated load or its correction, but not both, came after {@code position}. The cell
   * then had another value than {@code value}, its current one.
   */
  public boolean differsByRepeatedLoad(int column, @Nullable Value value, long position) {
    CellRecord cell = decodeCell(column, value);
    if (!cell.history.isRepeatedLoad()) {
      return false;
    }
    // An update of the cell's own mark also advances its change position.
    boolean isLoadedAfter = cell.changePosition > position && isWrittenAfter(column, position);
    return cell.history.countRewrites() == 0
        ? isLoadedAfter
        : !isLoadedAfter && cell.rewritePosition > position;
  }

  /** Whether a pass has replaced an edit or a load of the cell, and nobody has written it since. */
  public boolean isLastWriteRewritten(int column) {
    return !isWrittenAfter(column, decodeCell(column, null).rewritePosition);
  }

  /**
   * Like {@link CellHistory#isRewriteOf}, for the value that the pass at {@code markerPosition}
   * replaced. A NULL in the earliest change stands for no long value if no client or load has
   * changed the cell since that pass.
   */
  public boolean isRewriteOf(int column, @Nullable Value replacedValue, long markerPosition) {
    CellRecord cell = decodeCell(column, null);
    int rewriteCount = cell.history.countRewrites();
    boolean isOldValueKnown =
        cell.history.digest() == null && rewriteCount > 0 && cell.changePosition <= markerPosition;
    return isOldValueKnown
        ? Objects.equals(cell.history.changes().get(rewriteCount - 1).oldValue(), replacedValue)
        : cell.history.isRewriteOf(replacedValue);
  }

  /** Whether the cell's history has each of its changes since the insert. */
  public boolean hasAllChanges(int column) {
    return decodeCell(column, null).hasAllChanges();
  }

  /** Whether a load has inserted the row or changed a cell since the logical {@code time}. */
  public boolean isLoadedSince(long time) {
    return (insertion.insertOrigin() == CellOrigin.LOAD && insertion.insertTime() >= time)
        || cells.stream()
            .flatMap(cell -> cell.changes().stream())
            .anyMatch(change -> change.origin() == CellOrigin.LOAD && change.time() >= time);
  }

  /** Returns the history of a cell that has {@code value}. */
  public CellHistory getCell(int column, @Nullable Value value) {
    return decodeCell(column, value).history;
  }

  private boolean isRepeatedLoad(CellHistory history) {
    if (version.hasRewriteDigests()) {
      return history.isRepeatedLoad();
    }
    var withoutDigest =
        new CellHistory(
            history.insertOrigin(), history.insertTime(), history.changes(), history.isNew(), null);
    return version.hasValuePositions() && withoutDigest.isRepeatedLoad();
  }

  /** A history forgets a long value, so any long value counts as that one. */
  private static boolean revertsLastChange(CellHistory history, CellChange change) {
    return !history.changes().isEmpty()
        && (Objects.equals(history.changes().getFirst().oldValue(), change.newValue())
            || (!history.isOldValueKnown(0) && CellHistory.isTooLong(change.newValue())));
  }

  /** Removes or updates the other cells' marks after a change of {@code column}. */
  private void endExceptions(int column, long position) {
    for (int i = markedCellIndexes.nextSetBit(0); i >= 0; i = markedCellIndexes.nextSetBit(i + 1)) {
      CellEntry stored = cells.get(i);
      CellRecord cell = decodeCell(stored.column(), null);
      ExemptionMark mark = cell.history.exception();
      if (stored.column() == column
          || stored.otherFields().getExceptionDeterminantsList().contains(column)) {
        cell.history = cell.history.withException(null);
      } else if (version.hasValuePositions()) {
        cell.history = cell.history.withChangedDeterminant(column);
      }
      if (!Objects.equals(mark, cell.history.exception())) {
        storeNewCell(stored.column(), cell, position);
      }
    }
  }

  private void migrateStamp(StoredCellStamp stamp, BitSet columns) {
    boolean isInsert = stamp.getWritePosition() == insertPosition;
    if (isInsert && stamp.getEditTimeMillis() != 0) {
      insertion = CellHistory.ofInsert(CellOrigin.INSERT, stamp.getEditTimeMillis());
    }
    if (!isInsert || stamp.getRewriteCount() > 0) {
      columns.stream()
          .forEach(column ->
              addCell(
                  CellEntry.fromMessage(CellRecord.migrateStamp(stamp, column, insertPosition))));
    }
  }

  private void addCell(CellEntry cell) {
    markedCellIndexes.set(cells.size(), cell.otherFields().hasExceptionId());
    cells.add(cell);
  }

  private CellRecord decodeCell(int column, @Nullable Value value) {
    int index = findCell(column);
    return new CellRecord(index < 0 ? CellEntry.EMPTY : cells.get(index), insertion, value);
  }

  private void storeNewCell(int column, CellRecord cell, long position) {
    cell.changePosition = Math.max(cell.changePosition, position);
    storeCell(column, cell, position);
  }

  private void storeCell(int column, CellRecord cell, long position) {
    int index = findCell(column);
    CellEntry stored = cell.encodeCell(column);
    if (index < 0) {
      index = cells.size();
      cells.add(stored);
    } else {
      cells.set(index, stored);
    }
    markedCellIndexes.set(index, stored.otherFields().hasExceptionId());
    changePosition = Math.max(changePosition, position);
    writePosition = Math.max(writePosition, position);
  }

  private int findCell(int column) {
    if (cells.size() > MAX_UNINDEXED_CELL_COUNT) {
      if (cellIndexesByColumn == null) {
        cellIndexesByColumn = new Int2IntOpenHashMap(cells.size());
      }
      for (int i = cellIndexesByColumn.size(); i < cells.size(); i++) {
        cellIndexesByColumn.putIfAbsent(cells.get(i).column(), i);
      }
      return cellIndexesByColumn.getOrDefault(column, -1);
    }
    for (int i = 0; i < cells.size(); i++) {
      if (cells.get(i).column() == column) {
        return i;
      }
    }
    return -1;
  }
}
