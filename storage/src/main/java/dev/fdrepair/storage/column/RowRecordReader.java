package dev.fdrepair.storage.column;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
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
  private final int[] bitWidths;
  private final BitSet inlinedColumns = new BitSet();
  private final ValueDictionary[] dictionaries;
  private final int fieldByteCount;

  public RowRecordReader(SectionReader header) {
    bitWidths = new int[header.readCount((int) (header.getRemainingBytes() / Long.BYTES))];
    dictionaries = new ValueDictionary[bitWidths.length];
    for (int column = 0; column < bitWidths.length; column++) {
      bitWidths[column] = header.readCount(Integer.SIZE - 1);
      inlinedColumns.set(column, header.readCount(1) == 1);
      dictionaries[column] = new ValueDictionary(header, Integer.MAX_VALUE - 1);
    }
    fieldByteCount = Math.ceilDiv(Arrays.stream(bitWidths).sum(), Byte.SIZE);
  }

  public long estimateHeapBytes() {
    return Arrays.stream(dictionaries)
        .mapToLong(dictionary -> EncodedColumn.FIXED_HEAP_BYTES + dictionary.estimateSymbolBytes())
        .sum();
  }

  /**
   * Returns cells that the caller must verify. Damage can also fail a bounds check.
   *
   * @param record has 8 more bytes after its end
   */
  public @Nullable Value[] decodeRecord(byte[] record) {
    @Nullable Value[] cells = new Value[bitWidths.length];
    int bitOffset = 0;
    int entryOffset = fieldByteCount;
    for (int column = 0; column < cells.length; column++) {
      long bits = ByteStrings.loadWord(record, bitOffset / Byte.SIZE) >>> (bitOffset % Byte.SIZE);
      int field = (int) (bits & ((1L << bitWidths[column]) - 1));
      bitOffset += bitWidths[column];
      if (field == 0) {
        continue;
      }
      ValueDictionary dictionary = dictionaries[column];
      if (inlinedColumns.get(column)) {
        int start = Objects.checkFromIndexSize(entryOffset, field - 1, record.length);
        entryOffset += field - 1;
        cells[column] =
            Value.wrap(dictionary.expandEntry(Arrays.copyOfRange(record, start, entryOffset)));
      } else {
        cells[column] = Value.wrap(dictionary.decodeEntry(field, ReadBlocks.UNTRACKED));
      }
    }
    return cells;
  }
}
