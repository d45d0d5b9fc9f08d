package dev.fdrepair.repair.count.codec;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.ExceptedCells;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes scattered rows under one grouping. A key, like the values, is a sequence of wire values,
 * so equal bytes mean equal cells. It belongs to one thread.
 */
public final class TupleCursor {
  /** A cell that no count includes. It is an overlong encoding of NULL, and so equals no value. */
  public static final ByteSlice EXCEPTED_CELL = ByteSlice.of(new byte[] {(byte) 0x80, 0});

  private static final int PREFETCHED_CHANGE_COUNT = 128;

  private final WorkingTable table;
  private final ChangeLog changeLog;
  private final ExceptedCells exceptions;
  private final List<ColumnPredicate> conditions;
  private final int[] keyColumns;
  private final int[] valueColumns;
  private final boolean isReverse;
  private final boolean hasIgnoredValues;
  private final int[] rows;
  private final CellCursor cursor;
  private final MessageWriter cells = new MessageWriter();
  private int keyLength;
  private int encodedChange = ChangeLog.NO_CHANGE;
  private int index = -1;

  /** The latest changes of the rows from the index {@link #firstChangeIndex} on. */
  private int[] latestChanges = IntArrays.EMPTY_ARRAY;

  private int firstChangeIndex;

  /** Keeps the compiler from removing loads whose only purpose is to fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  /** Creates a cursor before the first of {@code rows}, which ascend and may repeat. */
  public TupleCursor(WorkingTable table, ExceptedCells exceptions, Grouping grouping, int[] rows) {
    this(
        table,
        exceptions,
        grouping,
        rows,
        CellCursor.openUncached(table.getSnapshot(), grouping.listColumns(), rows));
  }

  /** Creates a cursor that takes the snapshot cells of {@code rows} from {@code cursor}. */
  public TupleCursor(
      WorkingTable table,
      ExceptedCells exceptions,
      Grouping grouping,
      int[] rows,
      CellCursor cursor) {
    this.rows = rows;
    this.cursor = cursor;
    this.table = table;
    this.exceptions = exceptions;
    changeLog = table.getChangeLog();
    conditions = grouping.getConditions();
    keyColumns = Ints.toArray(grouping.getKeyColumns());
    valueColumns = Ints.toArray(grouping.getValueColumns());
    isReverse = grouping.isReverse();
    hasIgnoredValues = !table.getRuleSet().ignoredValues().isEmpty();
  }

  /** Whether one encoded cell is {@link #EXCEPTED_CELL}. */
  public static boolean isExcepted(ByteSlice cell) {
    return cell.getLength() == EXCEPTED_CELL.getLength() && cell.hasSameBytes(EXCEPTED_CELL);
  }

  /** Whether one encoded cell of {@code column} is neither NULL nor excepted nor ignored. */
  public static boolean isKeyCell(WorkingTable table, int column, ByteSlice cell) {
    return !cell.openReader().isNextValueNull()
        && !isExcepted(cell)
        && !isIgnored(table, column, cell);
  }

  /** Returns false if no row is left. */
  public boolean advanceRow() {
    index++;
    return cursor.advanceRow();
  }

  /** Returns the index of the current row in the constructor's array. */
  public int getIndex() {
    return index;
  }

  public int getRow() {
    return rows[index];
  }

  /** Returns the latest change to the current row. All rows of this cursor must have one. */
  public int findLatestChange() {
    if (index >= firstChangeIndex + latestChanges.length) {
      firstChangeIndex = index;
      latestChanges =
          changeLog.findLatestChanges(
              Arrays.copyOfRange(
                  rows, index, Math.min(rows.length, index + PREFETCHED_CHANGE_COUNT)));
      prefetchedSum += changeLog.prefetchChanges(latestChanges);
    }
    return latestChanges[index - firstChangeIndex];
  }

  /**
   * Encodes the current row as it was after {@code rowChange}, and returns whether it is in a
   * group. {@link ChangeLog#NO_CHANGE} selects the snapshot.
   */
  public boolean encodeTuple(int rowChange) {
    encodedChange = rowChange;
    for (int i = 0; i < conditions.size(); i++) {
      ColumnPredicate condition = conditions.get(i);
      cells.clear();
      if (!appendCell(condition.column(), rowChange)
          || !condition.matchesCell(openCell(0).readValue())) {
        return false;
      }
    }
    cells.clear();
    for (int column : keyColumns) {
      if (!appendKeyCell(column, rowChange)) {
        return false;
      }
    }
    keyLength = cells.getSize();
    if (isReverse) {
      return appendKeyCell(valueColumns[0], rowChange);
    }
    for (int column : valueColumns) {
      if (!appendCell(column, rowChange)) {
        cells.writeRawBytes(EXCEPTED_CELL);
      }
    }
    return true;
  }

  /** Whether the encoded tuple consists of the snapshot's cells, without an exception. */
  public boolean isSnapshotTuple() {
    return encodedChange == ChangeLog.NO_CHANGE && !exceptions.hasExceptedCell(rows[index]);
  }

  /**
   * Adds up {@link CellCursor#hashValue} of the current row's key and value columns, with the
   * {@code hashers} of all columns.
   */
  public long sumSnapshotHashes(CellHasher[] hashers) {
    long sum = 0;
    for (int column : keyColumns) {
      sum += cursor.hashValue(column, hashers[column]);
    }
    for (int column : valueColumns) {
      sum += cursor.hashValue(column, hashers[column]);
    }
    return sum;
  }

  /** Returns the key cells, which are valid until the next tuple is encoded. */
  public ByteSlice getKey() {
    return cells.getSlice(0, keyLength);
  }

  /** Returns the value cells, which are valid until the next tuple is encoded. */
  public ByteSlice getValues() {
    return cells.getSlice(keyLength, cells.getSize());
  }

  private MessageReader openCell(int start) {
    return cells.getSlice(start, cells.getSize()).openReader();
  }

  /** Returns false if the cell puts its row in no group. */
  private boolean appendKeyCell(int column, int rowChange) {
    int start = cells.getSize();
    return appendCell(column, rowChange)
        && cells.getByte(start) != 0
        && !(hasIgnoredValues && isIgnored(table, column, cells.getSlice(start, cells.getSize())));
  }

  private static boolean isIgnored(WorkingTable table, int column, ByteSlice cell) {
    return !table.getRuleSet().ignoredValues().isEmpty()
        && table.isIgnored(column, cell.openReader().readNonNullValue());
  }

  /** Returns false, and appends nothing, if the cell is excepted. */
  private boolean appendCell(int column, int rowChange) {
    if (exceptions.isExcepted(rows[index], column)) {
      return false;
    }
    int change = changeLog.findCellChange(rowChange, column);
    if (change == ChangeLog.NO_CHANGE) {
      cursor.writeValue(column, cells);
    } else {
      changeLog.writeValue(change, cells);
    }
    return true;
  }
}
