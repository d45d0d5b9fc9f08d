package dev.fdrepair.storage.column;

import static dev.fdrepair.core.table.ColumnVector.NULL_CODE;

import dev.fdrepair.storage.file.SectionBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the rows of columns as the records that {@link RowRecordReader} specifies, one chunk of
 * rows at a time. Confined to one thread, in a {@code ReadScope}.
 */
public final class RowRecordWriter {
  public static final int MAX_CHUNK_ROW_COUNT = 256;

  /** Each row reads a random page of a dictionary, so only a small one stays in memory. */
  private static final int MAX_SHARED_DICTIONARY_BYTES = 48 << 10;

  /** With the length of a record, this bounds the size of its decoded cells. */
  private static final int MAX_SHARED_ENTRY_BYTES = 256;

  private final List<EncodedColumn> columns;
  private final int[] bitWidths;

  /** The codes of the chunk, by column. */
  private final int[][] codes;

  /** The locations of the chunk's entries, by column. They are empty unless it is inlined. */
  private final long[][] ranges;

  private final int fieldByteCount;
  private int rowCount;

  /** Appends the header of the records to {@code header}. */
  public RowRecordWriter(List<EncodedColumn> columns, SectionBuffer header) {
    this.columns = columns;
    bitWidths = new int[columns.size()];
    codes = new int[columns.size()][MAX_CHUNK_ROW_COUNT];
    ranges = new long[columns.size()][];
    header.appendInt(columns.size());
    int bitCount = 0;
    for (int column = 0; column < columns.size(); column++) {
      ValueDictionary dictionary = columns.get(column).getDictionary();
      dictionary.recordAllEntries();
      int maxLength = dictionary.findMaxStoredLength();
      boolean isInlined =
          dictionary.getStoredByteCount() > MAX_SHARED_DICTIONARY_BYTES
              || maxLength > MAX_SHARED_ENTRY_BYTES;
      int maxField = isInlined ? maxLength + 1 : dictionary.getSize() - 1;
      bitWidths[column] = Integer.SIZE - Integer.numberOfLeadingZeros(maxField);
      ranges[column] = new long[isInlined ? MAX_CHUNK_ROW_COUNT : 0];
      bitCount += bitWidths[column];
      header.appendInt(bitWidths[column]);
      header.appendInt(isInlined ? 1 : 0);
      dictionary.writeCopy(isInlined ? 1 : dictionary.getSize(), header);
    }
    fieldByteCount = Math.ceilDiv(bitCount, Byte.SIZE);
  }

  /** Reads the next chunk, and returns the length of each of its records. */
  public long[] readChunk(int firstRow, int chunkRowCount) {
    rowCount = chunkRowCount;
    long[] lengths = new long[rowCount];
    Arrays.fill(lengths, fieldByteCount);
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).readCodes(firstRow, rowCount, codes[column]);
      if (isInlined(column)) {
        ValueDictionary dictionary = columns.get(column).getDictionary();
        for (int row = 0; row < rowCount; row++) {
          ranges[column][row] = dictionary.locateUnrecordedEntry(codes[column][row]);
          lengths[row] += dictionary.getCheckedLength(ranges[column][row]);
        }
      }
    }
    return lengths;
  }

  /**
   * Writes each record of the chunk at its offset, unless that is negative. The records' bytes must
   * be zero, and {@code output} must have 8 more after the last one.
   */
  public void writeChunk(byte[] output, int[] offsets) {
    int[] entryOffsets = new int[rowCount];
    Arrays.setAll(entryOffsets, row -> offsets[row] + fieldByteCount);
    int bitOffset = 0;
    for (int column = 0; column < columns.size(); column++) {
      int[] fields = codes[column];
      if (isInlined(column)) {
        inlineEntries(column, output, offsets, entryOffsets);
      }
      for (int row = 0; row < rowCount; row++) {
        if (offsets[row] >= 0) {
          int offset = offsets[row] + bitOffset / Byte.SIZE;
          long bits = (long) fields[row] << (bitOffset % Byte.SIZE);
          ByteStrings.storeWord(output, offset, ByteStrings.loadWord(output, offset) | bits);
        }
      }
      bitOffset += bitWidths[column];
    }
  }

  /** Copies the entries of {@code column}, and replaces its codes with their fields. */
  private void inlineEntries(int column, byte[] output, int[] offsets, int[] entryOffsets) {
    ValueDictionary dictionary = columns.get(column).getDictionary();
    for (int row = 0; row < rowCount; row++) {
      if (offsets[row] >= 0 && codes[column][row] != NULL_CODE) {
        int length = dictionary.copyEntry(ranges[column][row], output, entryOffsets[row]);
        entryOffsets[row] += length;
        codes[column][row] = length + 1;
      }
    }
  }

  private boolean isInlined(int column) {
    return ranges[column].length > 0;
  }
}
