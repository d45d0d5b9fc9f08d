package dev.fdrepair.storage.column;

import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the cells of one column until a {@link ValueInterner} codes them. Coding the columns one
 * after another keeps a single hash table in the processor's cache, instead of one per column.
 *
 * <p>A cell is one signed byte with its length and then its bytes. The byte is {@link #NULL_LENGTH}
 * for NULL, and {@link #LONG_VALUE_MARKER} before a 4-byte length. Confined to one thread.
 */
public final class ColumnBuilder {
  static final int NULL_LENGTH = -1;

  /** The array extends this far beyond the start of every cell. */
  static final int SHORT_VALUE_BYTES = 2 * Long.BYTES;

  private static final int FIXED_COPY_BYTES = 3 * Long.BYTES;
  static final int LONG_VALUE_MARKER = Byte.MAX_VALUE;
  private static final int MAX_IDLE_BYTES = 1 << 14;
  private static final int STAGING_BYTES = 4096;

  /** The builders of a wider table share the fixed buffers of this many columns. */
  private static final int MAX_FULL_SIZE_COLUMN_COUNT = 128;

  private byte[] cells = ByteArrays.EMPTY_ARRAY;
  private int byteCount;
  private int rowCount;
  private final IntConsumer longValueListener;

  /** The latest cells. Appending to all columns' large arrays in turn would miss the cache. */
  private final byte[] staging;

  private final int maxIdleBytes;

  private int stagedByteCount;

  public ColumnBuilder() {
    this(1, _ -> {});
  }

  /**
   * Creates one of {@code columnCount} builders, which reports the length of each cell of more than
   * 126 bytes.
   */
  public ColumnBuilder(int columnCount, IntConsumer longValueListener) {
    int divisor = Math.ceilDiv(columnCount, MAX_FULL_SIZE_COLUMN_COUNT);
    this.staging = new byte[STAGING_BYTES / divisor + LONG_VALUE_MARKER];
    this.maxIdleBytes = MAX_IDLE_BYTES / divisor;
    this.longValueListener = longValueListener;
  }

  public void addNull() {
    staging[stagedByteCount] = NULL_LENGTH;
    endCell(stagedByteCount + 1);
  }

  public void addBytes(byte[] bytes, int offset, int length) {
    if (length >= LONG_VALUE_MARKER) {
      addLongValue(bytes, offset, length);
      return;
    }
    int start = stagedByteCount + 1;
    staging[start - 1] = (byte) length;
    if (length <= FIXED_COPY_BYTES && offset <= bytes.length - FIXED_COPY_BYTES) {
      // Copying too much is harmless, and needs no branch that depends on the length.
      for (int i = 0; i < FIXED_COPY_BYTES; i += Long.BYTES) {
        ByteStrings.storeWord(staging, start + i, ByteStrings.loadWord(bytes, offset + i));
      }
    } else {
      System.arraycopy(bytes, offset, staging, start, length);
    }
    endCell(start + length);
  }

  public void addValue(@Nullable Value value) {
    if (value == null) {
      addNull();
    } else {
      addBytes(value.getBytes(), 0, value.getLength());
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the heap bytes that the cells occupy, without the array's spare capacity. */
  public int getByteCount() {
    return byteCount + stagedByteCount;
  }

  /** Sizes the array for a little more than {@code factor} times the cells that it has. */
  public void expectGrowth(double factor) {
    cells =
        ByteArrays.ensureCapacity(
            cells, (int) (1.1 * factor * getByteCount()) + SHORT_VALUE_BYTES, byteCount);
  }

  /** Removes all cells. Keeps the array only if it was well used, which bounds idle capacity. */
  public void clear() {
    if (cells.length > Math.max(maxIdleBytes, 2L * byteCount)) {
      cells = ByteArrays.EMPTY_ARRAY;
    }
    byteCount = 0;
    stagedByteCount = 0;
    rowCount = 0;
  }

  /** Returns an array that starts with all cells. */
  byte[] flushAndGetBytes() {
    flushStaging();
    return cells;
  }

  private void endCell(int stagingEnd) {
    stagedByteCount = stagingEnd;
    rowCount++;
    if (stagingEnd >= staging.length - LONG_VALUE_MARKER) {
      flushStaging();
    }
  }

  private void addLongValue(byte[] bytes, int offset, int length) {
    staging[stagedByteCount] = LONG_VALUE_MARKER;
    ByteStrings.storeWord(staging, stagedByteCount + 1, length);
    endCell(stagedByteCount + 1 + Integer.BYTES);
    flushStaging();
    appendBytes(bytes, offset, length);
    longValueListener.accept(length);
  }

  private void flushStaging() {
    appendBytes(staging, 0, stagedByteCount);
    stagedByteCount = 0;
  }

  private void appendBytes(byte[] bytes, int offset, int length) {
    cells = ByteArrays.grow(cells, byteCount + length + SHORT_VALUE_BYTES);
    System.arraycopy(bytes, offset, cells, byteCount, length);
    byteCount += length;
  }
}
