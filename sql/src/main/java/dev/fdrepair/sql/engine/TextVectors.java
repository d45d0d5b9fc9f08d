package dev.fdrepair.sql.engine;

import com.google.common.base.Utf8;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.sql.type.TextDecoding;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/** Fills the engine's vectors of text. */
final class TextVectors {
  /**
   * The C API's duckdb_string_t has a 32-bit length, and then this many bytes, padded with zeros. A
   * longer text has its first four bytes there, and then its address.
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

  static final VarHandle INPUT_DATA = findField(DuckDBReadableVector.class, "data");

  @SuppressWarnings("restricted") // Every address that it is used with comes from the engine.
  static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private TextVectors() {}

  static void writeCells(ColumnCells cells, int rowCount, DuckDBWritableVector vector) {
    ByteBuffer strings = (ByteBuffer) DATA.get(vector);
    // One bit per row, which is 0 for NULL and initially.
    ByteBuffer validity = (ByteBuffer) VALIDITY.get(vector);
    long[] words = encodeEntries(cells, vector);
    if (!cells.hasSharedEntries()) {
      strings.asLongBuffer().put(0, words, 0, 2 * rowCount);
    } else {
      for (int row = 0; row < rowCount; row++) {
        int entry = cells.getEntry(row);
        strings
            .putLong(row * STRING_BYTES, words[2 * entry])
            .putLong(row * STRING_BYTES + Long.BYTES, words[2 * entry + 1]);
      }
    }
    int[] lengths = cells.listRowLengths();
    for (int first = 0; first < rowCount; first += Long.SIZE) {
      long validBits = 0;
      for (int index = first; index < Math.min(rowCount, first + Long.SIZE); index++) {
        validBits |= (long) (~lengths[index] >>> (Integer.SIZE - 1)) << index;
      }
      validity.putLong(first / Byte.SIZE, validBits);
    }
    checkEncoding(cells, rowCount);
  }

  /** Sets one cell to {@code bytes}, which are valid UTF-8. */
  static void writeCell(byte[] bytes, int row, DuckDBWritableVector vector) {
    ByteBuffer strings = (ByteBuffer) DATA.get(vector);
    int start = row * STRING_BYTES;
    strings.putLong(start, bytes.length).putLong(start + Long.BYTES, 0);
    if (bytes.length <= MAX_INLINE_BYTES) {
      strings.put(start + Integer.BYTES, bytes);
    } else {
      strings
          .put(start + Integer.BYTES, bytes, 0, Integer.BYTES)
          .putLong(start + Long.BYTES, TextArena.copyBytes(bytes, vector));
    }
    ByteBuffer validity = (ByteBuffer) VALIDITY.get(vector);
    int index = row / Byte.SIZE;
    validity.put(index, (byte) (validity.get(index) | 1 << (row % Byte.SIZE)));
  }

  static long getAddress(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer).address() - buffer.position();
  }

  /** Returns two words for each entry. Long entries point into one copy of all bytes. */
  private static long[] encodeEntries(ColumnCells cells, DuckDBWritableVector vector) {
    byte[] bytes = cells.getBytes();
    long[] words = new long[2 * cells.getEntryCount()];
    long copyAddress = 0;
    for (int entry = 0; entry < cells.getEntryCount(); entry++) {
      int length = Math.max(0, cells.getLength(entry));
      int offset = cells.getOffset(entry);
      long head =
          (long) LONG_VIEW.get(bytes, offset) & HEAD_MASKS[Math.min(length, MAX_INLINE_BYTES)];
      words[2 * entry] = head << Integer.SIZE | length;
      if (length <= MAX_INLINE_BYTES) {
        words[2 * entry + 1] =
            (long) LONG_VIEW.get(bytes, offset + Integer.BYTES) & TAIL_MASKS[length];
      } else {
        if (copyAddress == 0) {
          copyAddress = TextArena.copyBytes(bytes, vector);
        }
        words[2 * entry + 1] = copyAddress + offset;
      }
    }
    return words;
  }

  /** The engine's text functions read beyond the end of a cell that is not valid UTF-8. */
  private static void checkEncoding(ColumnCells cells, int rowCount) {
    byte[] bytes = cells.getBytes();
    long allBits = 0;
    for (int offset = 0; offset < bytes.length - ColumnCells.PADDING_BYTES; offset += Long.BYTES) {
      allBits |= (long) LONG_VIEW.get(bytes, offset);
    }
    if ((allBits & NON_ASCII_BITS) == 0 || cells.isValidUtf8()) {
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      int entry = cells.getEntry(row);
      if (cells.getLength(entry) > 0
          && !Utf8.isWellFormed(bytes, cells.getOffset(entry), cells.getLength(entry))) {
        throw TextDecoding.createEncodingError();
      }
    }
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
