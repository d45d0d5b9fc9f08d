package dev.fdrepair.storage.history;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExceptionMark;
import dev.fdrepair.core.table.RewriteDigest;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredRewriteDigest;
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
      return decoder.readRow(bytes)
          ? decoder
          : decodeHistory(HistoryColumn.parseCurrent(bytes, 0, bytes.length).toByteArray());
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

  /** Returns whether the history has the current format. */
  private boolean readRow(byte[] bytes) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    boolean isCurrent = false;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int field = WireFormat.getTagFieldNumber(tag);
      isCurrent |= field == StoredRowHistory.FEATURE_BITS_FIELD_NUMBER;
      switch (field) {
        case StoredRowHistory.INSERT_POSITION_FIELD_NUMBER -> insertPosition = input.readUInt64();
        case StoredRowHistory.INSERT_TIME_FIELD_NUMBER -> insertTime = input.readInt64();
        case StoredRowHistory.INSERTED_BY_CLIENT_FIELD_NUMBER ->
            insertOrigin = input.readBool() ? CellOrigin.INSERT : CellOrigin.LOAD;
        case StoredRowHistory.CELLS_FIELD_NUMBER -> cells.add(readCell(input, bytes));
        default -> input.skipField(tag);
      }
    }
    return isCurrent;
  }

  private static Cell readCell(CodedInputStream input, byte[] bytes) throws IOException {
    int length = input.readRawVarint32();
    int offset = input.getTotalBytesRead();
    int outerLimit = input.pushLimit(length);
    var cell = new Cell();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case StoredCellHistory.COLUMN_FIELD_NUMBER -> cell.column = input.readUInt32();
        case StoredCellHistory.CHANGE_POSITION_FIELD_NUMBER ->
            cell.changePosition = input.readUInt64();
        case StoredCellHistory.CHANGES_FIELD_NUMBER ->
            cell.changes.add(
                readChange(
                    input, cell.changes.isEmpty() ? null : cell.changes.getLast().oldValue()));
        case StoredCellHistory.REWRITE_DIGEST_FIELD_NUMBER ->
            cell.digest =
                CellRecord.decodeDigest(StoredRewriteDigest.parseFrom(input.readByteArray()));
        case StoredCellHistory.EXCEPTION_ID_FIELD_NUMBER -> {
          input.skipField(tag);
          cell.exception =
              CellRecord.decodeException(
                  StoredCellHistory.parser().parseFrom(bytes, offset, length));
        }
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    return cell;
  }

  /** A change that stores no new value has {@code impliedValue}. */
  private static CellChange readChange(CodedInputStream input, @Nullable Value impliedValue)
      throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    int origin = 0;
    long time = 0;
    Value oldValue = null;
    Value newValue = impliedValue;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case StoredCellChange.ORIGIN_FIELD_NUMBER -> origin = input.readUInt32();
        case StoredCellChange.TIME_FIELD_NUMBER -> time = input.readInt64();
        case StoredCellChange.OLD_VALUE_FIELD_NUMBER ->
            oldValue = Value.wrap(input.readByteArray());
        case StoredCellChange.NEW_LITERAL_FIELD_NUMBER ->
            newValue = Value.wrap(input.readByteArray());
        case StoredCellChange.NEW_NULL_FIELD_NUMBER -> {
          input.skipField(tag);
          newValue = null;
        }
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    return new CellChange(CellRecord.ORIGINS.get(origin), time, oldValue, newValue);
  }
}
