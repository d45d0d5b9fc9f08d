package dev.fdrepair.storage.column;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionReader;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes records that each have all cells of one row. Immutable.
 *
 * <pre>
 * header = columnCount:u32 (bitWidth:u32 isInlined:u32 dictionary)*
 * record = field* entry*                 the fields are bit-packed, and padded to a whole byte
 * </pre>
 *
 * <p>The field of a NULL is 0. Otherwise it is a code of the column's dictionary or, in an inlined
 * column, one more than the length of its entry in the record. The dictionary of such a column has
 * only the symbols.
 */
public final class RowRecordReader {
  private final int[] bitOffsets;
  private final BitSet inlinedColumns = new BitSet();
  private final ValueDictionary[] dictionaries;

  public RowRecordReader(SectionReader header) {
    dictionaries =
        new ValueDictionary[header.readCount((int) (header.getRemainingBytes() / Long.BYTES))];
    bitOffsets = new int[dictionaries.length + 1];
    for (int column = 0; column < dictionaries.length; column++) {
      bitOffsets[column + 1] = bitOffsets[column] + header.readCount(Integer.SIZE - 1);
      inlinedColumns.set(column, header.readCount(1) == 1);
      dictionaries[column] = new ValueDictionary(header, Integer.MAX_VALUE - 1);
    }
  }

  /**
   * Returns {@code columnCount} cells of the record at {@code start}. Those beyond its own are
   * NULL.
   *
   * @param bytes has 8 more bytes after the record's end
   */
  public @Nullable Value[] decodeRecord(byte[] bytes, int start, int columnCount) {
    @Nullable Value[] cells = new Value[columnCount];
    int entryOffset = start + getFieldByteCount();
    for (int column = 0; column < Math.min(columnCount, dictionaries.length); column++) {
      int field = readField(bytes, start, column);
      if (field != 0) {
        cells[column] = Value.wrap(decodeField(bytes, entryOffset, column, field));
        entryOffset += inlinedColumns.get(column) ? field - 1 : 0;
      }
    }
    return cells;
  }

  /** Like {@link #decodeRecord}, for one cell. */
  public byte @Nullable [] decodeCell(byte[] bytes, int start, int column) {
    int field = column < dictionaries.length ? readField(bytes, start, column) : 0;
    if (field == 0) {
      return null;
    }
    int entryOffset = start + getFieldByteCount();
    if (inlinedColumns.get(column)) {
      for (int other = inlinedColumns.nextSetBit(0);
          other < column;
          other = inlinedColumns.nextSetBit(other + 1)) {
        entryOffset += Math.max(0, readField(bytes, start, other) - 1);
      }
    }
    return decodeField(bytes, entryOffset, column, field);
  }

  private byte[] decodeField(byte[] bytes, int entryOffset, int column, int field) {
    return inlinedColumns.get(column)
        ? dictionaries[column].expandEntry(
            Arrays.copyOfRange(bytes, entryOffset, entryOffset + field - 1))
        : dictionaries[column].decodeEntry(field, ReadBlocks.UNTRACKED);
  }

  private int readField(byte[] bytes, int start, int column) {
    int bitOffset = bitOffsets[column];
    long bits =
        ByteStrings.loadWord(bytes, start + bitOffset / Byte.SIZE) >>> (bitOffset % Byte.SIZE);
    return (int) (bits & ((1L << (bitOffsets[column + 1] - bitOffset)) - 1));
  }

  private int getFieldByteCount() {
    return Math.ceilDiv(bitOffsets[dictionaries.length], Byte.SIZE);
  }
}
