package dev.fdrepair.sql.relation;

import dev.fdrepair.client.table.CellCursors;
import dev.fdrepair.sql.type.SpecialBytes;

/** Encodes the stored rows that need no conversion, escape or error, without an object per cell. */
public interface PlainRowEncoder {
  /** An encoder adds at most this much to each cell, and to the row. */
  int MAX_BYTES_PER_CELL = Integer.BYTES;

  /** A row with one of these is not plain, and its encoding is not used. */
  SpecialBytes getSpecialBytes();

  /**
   * Writes one message for each row of {@code cells}. One loop over all cells is a third faster
   * than a short one per row.
   */
  void encodePlainRows(CellCursors cells, EncodedBatch output);
}
