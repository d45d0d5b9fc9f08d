package dev.fdrepair.storage.column;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.file.SectionBuffer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The dictionary and the row codes of one column after another, in reused heap arrays. Confined to
 * one thread.
 */
public final class CodedColumn {
  /** Fewer entries do not repay a second dictionary. */
  private static final int MIN_PREFIXED_ENTRY_COUNT = 32;

  private final ValueInterner interner = new ValueInterner();
  private final ByteStrings entries = interner.getEntries();
  private int[] codes = IntArrays.EMPTY_ARRAY;
  private long[] hashesByCode = LongArrays.EMPTY_ARRAY;
  private int rowCount;

  /** Replaces the content with the cells of {@code column}. */
  public void codeCells(ColumnBuilder column) {
    rowCount = column.getRowCount();
    codes = IntArrays.grow(codes, rowCount, 0);
    interner.internCells(column, codes);
  }

  /** Whether no cell is NULL or equals another. */
  public boolean isUnique() {
    return entries.getCount() == rowCount + 1;
  }

  public int getCode(int row) {
    return codes[row];
  }

  /** Returns a copy of a cell. */
  public @Nullable Value getValue(int row) {
    int code = codes[row];
    return code == ColumnVector.NULL_CODE
        ? null
        : Value.wrap(
            Arrays.copyOfRange(
                entries.getBytes(), entries.getOffset(code), entries.getOffset(code + 1)));
  }

  /** See {@link ColumnVector#visitDictionary}. */
  public void visitDictionary(ColumnVector.ValueVisitor visitor) {
    for (int code = 1; code < entries.getCount(); code++) {
      int start = entries.getOffset(code);
      visitor.visitValue(code, entries.getBytes(), start, entries.getOffset(code + 1) - start);
    }
  }

  public long hashCell(int row, Hasher64 hasher) {
    int code = codes[row];
    int start = entries.getOffset(code);
    return hasher.hashBytesToLong(entries.getBytes(), start, entries.getOffset(code + 1) - start);
  }

  /** Adds the hash of each row's cell, or 0 for NULL, to {@code sums[row]}. */
  public void addCellHashes(CellHasher hasher, long[] sums) {
    hashesByCode = LongArrays.grow(hashesByCode, entries.getCount(), 0);
    entries.computeValueHashes(hasher, hashesByCode);
    hashesByCode[ColumnVector.NULL_CODE] = 0;
    for (int row = 0; row < rowCount; row++) {
      sums[row] += hashesByCode[codes[row]];
    }
  }

  public void writeColumn(Compression compression, SectionBuffer output) {
    writeColumn(entries, codes, rowCount, 0, compression, output);
  }

  /**
   * Like {@link #writeColumn(Compression, SectionBuffer)}, but stores each distinct prefix once.
   */
  public void writePrefixedColumn(
      PrefixFinder finder, Compression compression, SectionBuffer output) {
    if (entries.getCount() < MIN_PREFIXED_ENTRY_COUNT) {
      writeColumn(compression, output);
      return;
    }
    var split = new SplitEntries(entries, finder);
    writeColumn(split.suffixes, codes, rowCount, EncodedColumn.PREFIXED_FLAG, compression, output);
    writeColumn(
        split.prefixes, split.prefixCodes, split.prefixCodes.length, 0, compression, output);
  }

  private static void writeColumn(
      ByteStrings entries,
      int[] codes,
      int rowCount,
      int encodingFlags,
      Compression compression,
      SectionBuffer output) {
    ValueDictionary.writeEntries(entries, rowCount, compression, output);
    int distinctCount = entries.getCount() - 1;
    if (4 * distinctCount >= 3 * rowCount) {
      output.appendInt(EncodedColumn.FIRST_OCCURRENCE_ENCODING | encodingFlags);
      FirstOccurrenceCodes.writeCodes(codes, rowCount, output);
    } else {
      output.appendInt(EncodedColumn.PACKED_ENCODING | encodingFlags);
      PackedInts.writeValues(codes, rowCount, output);
    }
  }
}
