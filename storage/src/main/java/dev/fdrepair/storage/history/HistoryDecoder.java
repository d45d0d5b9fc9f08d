package dev.fdrepair.storage.history;

import com.google.common.collect.ImmutableSortedMap;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one {@link StoredRowHistory} for a reader, without the stamps that only {@link
 * HistoryRecord} needs. The encoding omits the current value of each cell, which the caller
 * supplies.
 */
public final class HistoryDecoder {
  private final List<CellEntry> cells = new ArrayList<>(2);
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
    for (CellEntry cell : cells) {
      if (cell.otherFields().hasExceptionId()) {
        return true;
      }
    }
    return false;
  }

  public int getColumn(int cellIndex) {
    return cells.get(cellIndex).column();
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
      CellEntry cell = cells.get(i);
      StoredCellHistory other = cell.otherFields();
      cellsByColumn.put(
          cell.column(),
          new CellHistory(
              insertOrigin,
              insertTime,
              cell.listChanges(values.next()),
              isRowNew || cell.changePosition() > repairPosition,
              other.hasExceptionId() ? CellRecord.decodeException(other) : null,
              other.hasRewriteDigest() ? CellRecord.decodeDigest(other.getRewriteDigest()) : null));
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
      cells.add(reader.readCell());
    }
  }
}
