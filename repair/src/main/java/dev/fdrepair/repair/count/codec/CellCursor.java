package dev.fdrepair.repair.count.codec;

import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.Snapshot;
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
    };
  }

  /** Returns false if no row is left. */
  boolean advanceRow();

  /** Appends a cell of the current row to {@code writer}, as a wire value. */
  void writeValue(int column, MessageWriter writer);
}
