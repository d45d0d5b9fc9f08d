package dev.fdrepair.storage.history;

import com.google.common.collect.ImmutableSortedMap;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExceptionMark;
import dev.fdrepair.core.table.RewriteDigest;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one {@link StoredRowHistory} for a reader, without the message objects that only {@link
 * HistoryRecord} needs. The encoding omits the current value of each cell, which the caller
 * supplies.
 */
public final class HistoryDecoder {
  private static final class Cell {
    final List<CellChange> changes = new ArrayList<>(1);
    int column;
    long changePosition;
    @Nullable ExceptionMark exception;
    @Nullable RewriteDigest digest;
  }

  private final List<Cell> cells = new ArrayList<>(2);
  private CellOrigin insertOrigin = CellOrigin.LOAD;
  private long insertPosition;
  private long insertTime;

  private HistoryDecoder() {}

  /** Decodes a history of any format version. */
  public static HistoryDecoder decodeHistory(byte[] bytes) {
    var decoder = new HistoryDecoder();
    try {
      decoder.readRow(new HistoryReader(bytes, 0, bytes.length));
      return decoder;
    } catch (IOException failure) {
      throw HistoryColumn.createMalformedException(failure);
    }
  }

  /** Returns the number of cells that have a history of their own. */
  public int getCellCount() {
    return cells.size();
  }

  public boolean hasException() {
    for (Cell cell : cells) {
      if (cell.exception != null) {
        return true;
      }
    }
    return false;
  }

  public int getColumn(int cellIndex) {
    return cells.get(cellIndex).column;
  }

  /**
   * Takes the current value of each cell from {@code values}.
   *
   * @param repairPosition a change after this log position is new
   */
  public RowHistory toRowHistory(Iterator<@Nullable Value> values, long repairPosition) {
    boolean isRowNew = insertPosition > repairPosition;
    ImmutableSortedMap.Builder<Integer, CellHistory> cellsByColumn =
        ImmutableSortedMap.naturalOrder();
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      Value value = values.next();
      var changes = cell.changes.toArray(new CellChange[cell.changes.size()]);
      if (changes.length > 0) {
        changes[0] =
            new CellChange(changes[0].origin(), changes[0].time(), changes[0].oldValue(), value);
      }
      boolean isNew = isRowNew || cell.changePosition > repairPosition;
      cellsByColumn.put(
          cell.column,
          new CellHistory(
              insertOrigin, insertTime, List.of(changes), isNew, cell.exception, cell.digest));
    }
    return new RowHistory(
        new CellHistory(insertOrigin, insertTime, List.of(), isRowNew, null),
        cellsByColumn.buildOrThrow());
  }

  private void readRow(HistoryReader reader) throws IOException {
    reader.readInsert();
    insertPosition = reader.insertPosition;
    insertTime = reader.insertTime;
    insertOrigin = reader.isInsertedByClient ? CellOrigin.INSERT : CellOrigin.LOAD;
    reader.skipStamps();
    for (int count = reader.readCount(); count > 0; count--) {
      cells.add(readCell(reader));
    }
  }

  private static Cell readCell(HistoryReader reader) throws IOException {
    reader.readCell();
    var cell = new Cell();
    cell.column = reader.column;
    cell.changePosition = reader.cellChangePosition;
    if (reader.otherFields.hasRewriteDigest()) {
      cell.digest = CellRecord.decodeDigest(reader.otherFields.getRewriteDigest());
    }
    if (reader.otherFields.hasExceptionId()) {
      cell.exception = CellRecord.decodeException(reader.otherFields);
    }
    // A change that stores no new value has the old value of its successor.
    Value impliedValue = null;
    for (int count = reader.readCount(); count > 0; count--) {
      reader.readChange();
      Value oldValue = wrapValue(reader.oldValue);
      Value newValue =
          reader.newValue != null || reader.hasNewNull ? wrapValue(reader.newValue) : impliedValue;
      cell.changes.add(
          new CellChange(CellRecord.ORIGINS.get(reader.origin), reader.time, oldValue, newValue));
      impliedValue = oldValue;
    }
    return cell;
  }

  private static @Nullable Value wrapValue(byte @Nullable [] bytes) {
    return bytes == null ? null : Value.wrap(bytes);
  }
}
