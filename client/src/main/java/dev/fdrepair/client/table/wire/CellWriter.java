package dev.fdrepair.client.table.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Encodes a cell list, as {@code rows.proto} defines it. Not thread-safe. */
public final class CellWriter {
  private static final int INITIAL_BYTES = 64;
  private static final int MAX_VARINT_BYTES = 5;
  private static final int VARINT_PAYLOAD_BITS = 7;
  private static final int VARINT_CONTINUATION = 1 << VARINT_PAYLOAD_BITS;

  private byte[] buffer;
  private int byteCount;

  public CellWriter() {
    this(INITIAL_BYTES);
  }

  public CellWriter(int capacity) {
    buffer = new byte[capacity];
  }

  public static ByteString encodeCells(Collection<? extends @Nullable Value> cells) {
    var writer = new CellWriter();
    cells.forEach(writer::writeCell);
    return writer.finish();
  }

  public void writeCell(@Nullable Value cell) {
    if (cell == null) {
      buffer = ByteArrays.grow(buffer, byteCount + 1);
      buffer[byteCount++] = 0;
    } else {
      writeBytes(cell.getBytes(), 0, cell.getLength());
    }
  }

  /** Writes a cell that is not NULL. */
  public void writeBytes(byte[] bytes, int offset, int length) {
    int capacity = byteCount + MAX_VARINT_BYTES + Math.max(length, ShortCopies.PADDING_BYTES);
    if (capacity > buffer.length) {
      buffer = ByteArrays.grow(buffer, capacity);
    }
    int header = length + 1;
    for (; header >= VARINT_CONTINUATION; header >>>= VARINT_PAYLOAD_BITS) {
      buffer[byteCount++] = (byte) (header | VARINT_CONTINUATION);
    }
    buffer[byteCount++] = (byte) header;
    ShortCopies.copyBytes(bytes, offset, buffer, byteCount, length);
    byteCount += length;
  }

  /** Appends {@code cellList}. */
  public void writeCellList(ByteString cellList) {
    buffer = ByteArrays.grow(buffer, byteCount + cellList.size(), byteCount);
    cellList.copyTo(buffer, byteCount);
    byteCount += cellList.size();
  }

  /** Keeps the buffer, so no result of {@link #finish} may be in use. */
  public void clear() {
    byteCount = 0;
  }

  public int getByteCount() {
    return byteCount;
  }

  public int getCapacity() {
    return buffer.length;
  }

  /** {@code capacity} is at least the number of written bytes. */
  public void setCapacity(int capacity) {
    buffer = Arrays.copyOf(buffer, capacity);
  }

  /** Returns the array that starts with the cells, until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the cells that have been written. */
  public ByteString finish() {
    return UnsafeByteOperations.unsafeWrap(buffer, 0, byteCount);
  }
}
