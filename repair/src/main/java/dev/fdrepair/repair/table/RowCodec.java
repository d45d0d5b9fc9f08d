package dev.fdrepair.repair.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RewriteDigest;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes snapshot rows for another worker: their number, their cells in {@code columns}, and their
 * histories. A history omits the values of the other columns. Thread-safe.
 */
public final class RowCodec {
  private static final List<CellOrigin> ORIGINS = List.of(CellOrigin.values());

  private final BitSet columnSet;
  private final int[] columns;

  /** By column, its index in {@link #columns}, or -1. */
  private final int[] positions;

  public RowCodec(int columnCount, BitSet columnSet) {
    this.columnSet = columnSet;
    columns = columnSet.stream().toArray();
    positions = new int[columnCount];
    Arrays.setAll(positions, column -> Ints.indexOf(columns, column));
  }

  /** Appends the ascending {@code rows}, or returns false once {@code writer} exceeds the limit. */
  public boolean tryWriteRows(Snapshot snapshot, int[] rows, MessageWriter writer, long maxBytes) {
    writer.writeVarint(rows.length);
    for (var cursor = new RowCursor(snapshot, columnSet, rows); cursor.advanceRow(); ) {
      for (int column : columns) {
        cursor.writeValue(column, writer);
        if (writer.getSize() > maxBytes) {
          return false;
        }
      }
    }
    for (RowHistory history : snapshot.getHistories(rows)) {
      writeCell(history.unchangedCell(), false, writer);
      writer.writeList(
          history.cellsByColumn().entrySet(),
          cell -> {
            writer.writeVarint(cell.getKey());
            writeCell(cell.getValue(), positions[cell.getKey()] >= 0, writer);
          });
      if (writer.getSize() > maxBytes) {
        return false;
      }
    }
    return true;
  }

  /** Returns a batch that serves only single cells and histories. */
  public RowBatch readRows(MessageReader reader) {
    int rowCount = reader.readElementCount();
    var cells = new @Nullable Value[columns.length * rowCount];
    Arrays.setAll(cells, _ -> reader.readValue());
    var histories = new RowHistory[rowCount];
    Arrays.setAll(histories, _ -> readHistory(reader));
    return new RowBatch() {
      @Override
      public int getRowCount() {
        return rowCount;
      }

      @Override
      public BitSet getDeletedRows() {
        return new BitSet();
      }

      @Override
      public ColumnVector getColumn(int column) {
        throw new UnsupportedOperationException("a received row has no column vectors");
      }

      @Override
      public @Nullable Value getValue(int row, int column) {
        checkArgument(positions[column] >= 0, "a received row lacks column %s", column);
        return cells[row * columns.length + positions[column]];
      }

      @Override
      public RowHistory getHistory(int row) {
        return histories[row];
      }
    };
  }

  private static RowHistory readHistory(MessageReader reader) {
    CellHistory unchangedCell = readCell(reader);
    Map<Integer, CellHistory> cellsByColumn = new TreeMap<>();
    for (int count = reader.readElementCount(); count > 0; count--) {
      cellsByColumn.put(reader.readInt(), readCell(reader));
    }
    return new RowHistory(unchangedCell, cellsByColumn);
  }

  private static void writeCell(CellHistory cell, boolean hasValues, MessageWriter writer) {
    writer.writeVarint(ORIGINS.indexOf(cell.insertOrigin()));
    writer.writeSignedVarint(cell.insertTime());
    writer.writeList(
        cell.changes(),
        change -> {
          writer.writeVarint(ORIGINS.indexOf(change.origin()));
          writer.writeSignedVarint(change.time());
          writer.writeValue(hasValues ? change.oldValue() : null);
          writer.writeValue(hasValues ? change.newValue() : null);
        });
    writer.writeBoolean(cell.isNew());
    ExemptionMark mark = cell.exception();
    writer.writeBoolean(mark != null);
    if (mark != null) {
      writer.writeFixedLong(mark.id());
      writer.writeList(mark.determinantColumns(), column -> writer.writeVarint(column));
      writer.writeList(mark.changedColumns(), column -> writer.writeVarint(column));
    }
    RewriteDigest digest = cell.digest();
    writer.writeBoolean(digest != null);
    if (digest != null) {
      writer.writeList(digest.replacedHashes(), writer::writeFixedLong);
      writer.writeBoolean(digest.isRepeatedLoad());
    }
  }

  private static CellHistory readCell(MessageReader reader) {
    return new CellHistory(
        ORIGINS.get(reader.readInt()),
        reader.readSignedVarint(),
        reader.readList(() ->
            new CellChange(
                ORIGINS.get(reader.readInt()),
                reader.readSignedVarint(),
                reader.readValue(),
                reader.readValue())),
        reader.readBoolean(),
        reader.readBoolean()
            ? new ExemptionMark(
                reader.readFixedLong(),
                reader.readList(reader::readInt),
                reader.readList(reader::readInt))
            : null,
        reader.readBoolean()
            ? new RewriteDigest(reader.readList(reader::readFixedLong), reader.readBoolean())
            : null);
  }
}
