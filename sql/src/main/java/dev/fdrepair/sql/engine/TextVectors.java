package dev.fdrepair.sql.engine;

import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.duckdb.DuckDBWritableVector;

/** Fills the engine's vectors of text. */
final class TextVectors {
  /**
   * The C API's duckdb_string_t has a 32-bit length, and then this many bytes, padded with zeros.
   */
  static final int MAX_INLINE_BYTES = 12;

  static final int STRING_BYTES = Integer.BYTES + MAX_INLINE_BYTES;
  private static final long[] HEAD_MASKS = createMasks(0, Integer.BYTES);
  private static final long[] TAIL_MASKS = createMasks(Integer.BYTES, Long.BYTES);
  private static final long NON_ASCII_BITS = 0x8080808080808080L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The driver's setters copy each cell three times, and do not expose the vector's memory. */
  static final VarHandle DATA = findField(DuckDBWritableVector.class, "data");

  static final VarHandle VALIDITY = findField(DuckDBWritableVector.class, "validity");

  private TextVectors() {}

  @SuppressWarnings("NullAway") // The driver takes null for a NULL cell.
  static void writeCells(ColumnCells cells, int rowCount, DuckDBWritableVector vector) {
    ByteBuffer strings = (ByteBuffer) DATA.get(vector);
    // One bit per row, which is 0 for NULL and initially.
    ByteBuffer validity = (ByteBuffer) VALIDITY.get(vector);
    long[] words = new long[2 * cells.getEntryCount()];
    int inlineEntryCount = encodeInline(cells, words);
    int row = 0;
    if (!cells.hasSharedEntries()) {
      row = Math.min(rowCount, inlineEntryCount);
      strings.asLongBuffer().put(0, words, 0, 2 * row);
    } else {
      for (; row < rowCount && cells.getEntry(row) < inlineEntryCount; row++) {
        int entry = cells.getEntry(row);
        strings
            .putLong(row * STRING_BYTES, words[2 * entry])
            .putLong(row * STRING_BYTES + Long.BYTES, words[2 * entry + 1]);
      }
    }
    int[] lengths = cells.listRowLengths();
    for (int first = 0; first < row; first += Long.SIZE) {
      long validBits = 0;
      for (int index = first; index < Math.min(row, first + Long.SIZE); index++) {
        validBits |= (long) (~lengths[index] >>> (Integer.SIZE - 1)) << index;
      }
      validity.putLong(first / Byte.SIZE, validBits);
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

  /**
   * Writes two words for each of the first entries that are NULL or short ASCII, and returns their
   * number.
   */
  private static int encodeInline(ColumnCells cells, long[] words) {
    byte[] bytes = cells.getBytes();
    for (int entry = 0; entry < cells.getEntryCount(); entry++) {
      int length = Math.max(0, cells.getLength(entry));
      if (length > MAX_INLINE_BYTES) {
        return entry;
      }
      long head = (long) LONG_VIEW.get(bytes, cells.getOffset(entry)) & HEAD_MASKS[length];
      long tail =
          (long) LONG_VIEW.get(bytes, cells.getOffset(entry) + Integer.BYTES) & TAIL_MASKS[length];
      if (((head | tail) & NON_ASCII_BITS) != 0) {
        return entry;
      }
      words[2 * entry] = head << Integer.SIZE | length;
      words[2 * entry + 1] = tail;
    }
    return cells.getEntryCount();
  }

  /**
   * Returns, by the length of a cell, the mask of its {@code byteCount} bytes from {@code start}
   * on.
   */
  private static long[] createMasks(int start, int byteCount) {
    return IntStream.rangeClosed(0, MAX_INLINE_BYTES)
        .map(length -> Math.clamp(length - start, 0, byteCount))
        .mapToLong(length -> length == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * length))
        .toArray();
  }

  static VarHandle findField(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, name, ByteBuffer.class);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(owner.getSimpleName() + " has no field " + name, failure);
    }
  }
}
