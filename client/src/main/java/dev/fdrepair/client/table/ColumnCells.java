package dev.fdrepair.client.table;

import com.google.common.base.Utf8;
import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.wire.ShortCopies;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column of some rows, without an object per cell. Each row refers to an entry, which is a
 * range of {@link #getBytes}. Immutable.
 */
public final class ColumnCells {
  public static final int NULL_LENGTH = -1;

  /**
   * {@link #getBytes} continues this far after each entry, so that a reader can load whole words.
   */
  public static final int PADDING_BYTES = ShortCopies.PADDING_BYTES;

  private static final int HEADER_PAYLOAD_BITS = 7;
  private static final int MAX_HEADER_SHIFT = 4 * HEADER_PAYLOAD_BITS;

  private final byte[] bytes;
  private final int[] offsets;
  private final int[] lengths;

  /** Empty if each row has an entry of its own. */
  private final byte[] entryIndexes;

  public ColumnCells(ColumnChunk chunk) {
    bytes = new byte[chunk.getCells().size() + PADDING_BYTES];
    chunk.getCells().copyTo(bytes, 0);
    entryIndexes = chunk.getCellIndexes().toByteArray();
    offsets = new int[chunk.getCellCount()];
    lengths = new int[chunk.getCellCount()];
    int end = chunk.getCells().size();
    int offset = 0;
    for (int entry = 0; entry < offsets.length; entry++) {
      int header = 0;
      int shift = 0;
      for (; bytes[offset] < 0 && shift < MAX_HEADER_SHIFT; shift += HEADER_PAYLOAD_BITS) {
        header |= (bytes[offset++] & Byte.MAX_VALUE) << shift;
      }
      header |= bytes[offset++] << shift;
      if (header < 0 || Math.max(0, header - 1) > end - offset) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "the cell list is malformed or has too few cells");
      }
      lengths[entry] = header - 1;
      offsets[entry] = offset;
      offset += Math.max(0, header - 1);
    }
  }

  /** The caller must not modify the array. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getEntryCount() {
    return offsets.length;
  }

  /** Whether an entry can belong to another row than that with its index. */
  public boolean hasSharedEntries() {
    return entryIndexes.length > 0;
  }

  public int getEntry(int row) {
    return entryIndexes.length == 0 ? row : Byte.toUnsignedInt(entryIndexes[row]);
  }

  public int getOffset(int entry) {
    return offsets[entry];
  }

  /** Returns {@link #NULL_LENGTH} for NULL. */
  public int getLength(int entry) {
    return lengths[entry];
  }

  /** Returns the offset of each row's cell. The caller must not modify the array. */
  public int[] listRowOffsets() {
    return expandEntries(offsets);
  }

  /** Like {@link #listRowOffsets}, for the lengths. */
  public int[] listRowLengths() {
    return expandEntries(lengths);
  }

  private int[] expandEntries(int[] valuesByEntry) {
    if (entryIndexes.length == 0) {
      return valuesByEntry;
    }
    int[] valuesByRow = new int[entryIndexes.length];
    for (int row = 0; row < valuesByRow.length; row++) {
      valuesByRow[row] = valuesByEntry[Byte.toUnsignedInt(entryIndexes[row])];
    }
    return valuesByRow;
  }

  public @Nullable Value copyValue(int entry) {
    return lengths[entry] == NULL_LENGTH
        ? null
        : Value.wrap(Arrays.copyOfRange(bytes, offsets[entry], offsets[entry] + lengths[entry]));
  }

  /** Returns the total length of the rows' cells, or slightly more. */
  public long estimateCellBytes() {
    if (entryIndexes.length == 0) {
      return bytes.length;
    }
    long byteCount = 0;
    for (byte entry : entryIndexes) {
      byteCount += lengths[Byte.toUnsignedInt(entry)] + 1;
    }
    return byteCount;
  }

  public boolean isValidUtf8() {
    for (int entry = 0; entry < offsets.length; entry++) {
      if (lengths[entry] > 0 && !Utf8.isWellFormed(bytes, offsets[entry], lengths[entry])) {
        return false;
      }
    }
    return true;
  }
}
