package dev.fdrepair.sql.type;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.wire.ShortCopies;
import java.util.BitSet;

/** Encodes the stored rows that need no conversion, escape or error, without an object per cell. */
public interface PlainRowEncoder {
  /** An encoder adds at most this much to each cell, and to the row. */
  int MAX_BYTES_PER_CELL = Integer.BYTES;

  /** One column, with the range of each row's cell. */
  record Cells(byte[] bytes, int[] offsets, int[] lengths) {}

  /** Returns the rows of {@code batch} that may not be plain. */
  BitSet findSpecialRows(CellBatch batch);

  /**
   * Returns the offset after the row. It may overwrite {@link ShortCopies#PADDING_BYTES} from there
   * on.
   */
  int encodePlainRow(Cells[] columns, int row, byte[] output, int offset);
}
