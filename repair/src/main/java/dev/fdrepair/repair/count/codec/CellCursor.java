package dev.fdrepair.repair.count.codec;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.BitSet;

/** Iterates over some columns of scattered snapshot rows. It belongs to one thread. */
public interface CellCursor {
  /** Returns a cursor that reads the ascending {@code rows} from {@code snapshot}. */
  static CellCursor openUncached(Snapshot snapshot, BitSet columns, int[] rows) {
    var cursor = new RowCursor(snapshot, columns, rows);
    return new CellCursor() {
      @Override
      public boolean advanceRow() {
        return cursor.advanceRow();
      }

      @Override
      public void writeValue(int column, MessageWriter writer) {
        cursor.writeValue(column, writer);
      }

      @Override
      public long hashValue(int column, CellHasher hasher) {
        return hashEncodedValue(cursor.getEncodedValue(column), hasher);
      }
    };
  }

  /** Returns the hash of one wire value. */
  static long hashEncodedValue(ByteSlice cell, CellHasher hasher) {
    MessageReader reader = cell.openReader();
    int length = reader.readInt() - 1;
    return length < 0
        ? CellHasher.NULL_HASH
        : hasher.hashCell(cell.array(), reader.getPosition(), length);
  }

  /** Returns false if no row is left. */
  boolean advanceRow();

  /** Appends a cell of the current row to {@code writer}, as a wire value. */
  void writeValue(int column, MessageWriter writer);

  /**
   * Returns the hash of a cell of the current row. A cursor of a {@link CellCache} has stored it,
   * so {@code hasher} must be the one that the cache has for {@code column}.
   */
  long hashValue(int column, CellHasher hasher);
}
