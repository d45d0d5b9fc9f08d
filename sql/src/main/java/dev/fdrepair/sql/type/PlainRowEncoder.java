package dev.fdrepair.sql.type;

import dev.fdrepair.client.table.EncodedRow;

/** Encodes the stored rows that need no conversion, escape or error, without an object per cell. */
public interface PlainRowEncoder {
  /** An encoder adds at most this much to each cell, and to the row. */
  int MAX_BYTES_PER_CELL = Integer.BYTES;

  /** Returns the offset after the row, or -1 if the row is not plain. */
  int encodePlainRow(EncodedRow row, byte[] output, int offset);
}
