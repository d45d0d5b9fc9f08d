package dev.fdrepair.sql.engine;

import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.duckdb.DuckDBWritableVector;

/** Fills the engine's vectors of text. */
final class TextVectors {
  /**
   * The C API's duckdb_string_t has a 32-bit length, and then this many bytes, padded with zeros.
   */
  private static final int MAX_INLINE_BYTES = 12;

  private static final int STRING_BYTES = Integer.BYTES + MAX_INLINE_BYTES;
  private static final long NON_ASCII_BITS = 0x8080808080808080L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The driver's setters copy each cell three times, and do not expose the vector's memory. */
  private static final VarHandle DATA = findField("data");

  private static final VarHandle VALIDITY = findField("validity");

  private TextVectors() {}

  @SuppressWarnings("NullAway") // The driver takes null for a NULL cell.
  static void writeCells(ColumnCells cells, int rowCount, DuckDBWritableVector vector) {
    ByteBuffer strings = (ByteBuffer) DATA.get(vector);
    // One bit per row, which is 0 for NULL and initially.
    ByteBuffer validity = (ByteBuffer) VALIDITY.get(vector);
    long validBits = 0;
    int row = 0;
    for (; row < rowCount && tryWriteInline(cells, row, strings); row++) {
      validBits = row % Long.SIZE == 0 ? 0 : validBits;
      validBits |= cells.getLength(cells.getEntry(row)) == ColumnCells.NULL_LENGTH ? 0 : 1L << row;
      validity.putLong(row / Long.SIZE * Long.BYTES, validBits);
    }
    // The driver validates the encoding, and has the engine own the bytes.
    if (row < rowCount) {
      byte[][] rest = new byte[rowCount - row][];
      for (int index = 0; index < rest.length; index++) {
        Value cell = cells.copyValue(cells.getEntry(row + index));
        rest[index] = cell == null ? null : cell.getBytes();
      }
      vector.setStringUtf8Batch(row, rest);
    }
  }

  /** Returns false unless the cell is NULL or short ASCII. */
  private static boolean tryWriteInline(ColumnCells cells, int row, ByteBuffer strings) {
    int entry = cells.getEntry(row);
    int length = Math.max(0, cells.getLength(entry));
    long head =
        loadPrefix(cells.getBytes(), cells.getOffset(entry), Math.min(length, Integer.BYTES));
    long tail =
        loadPrefix(
            cells.getBytes(),
            cells.getOffset(entry) + Integer.BYTES,
            Math.clamp(length - Integer.BYTES, 0, Long.BYTES));
    if (length > MAX_INLINE_BYTES || ((head | tail) & NON_ASCII_BITS) != 0) {
      return false;
    }
    strings
        .putLong(row * STRING_BYTES, head << Integer.SIZE | length)
        .putLong(row * STRING_BYTES + Long.BYTES, tail);
    return true;
  }

  /** Two shifts, because one of 64 bits would shift nothing. */
  private static long loadPrefix(byte[] bytes, int offset, int length) {
    int halfBitCount = length * Byte.SIZE / 2;
    return (long) LONG_VIEW.get(bytes, offset) & ~(-1L << halfBitCount << halfBitCount);
  }

  private static VarHandle findField(String name) {
    try {
      return MethodHandles.privateLookupIn(DuckDBWritableVector.class, MethodHandles.lookup())
          .findVarHandle(DuckDBWritableVector.class, name, ByteBuffer.class);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("DuckDBWritableVector has no field " + name, failure);
    }
  }
}
