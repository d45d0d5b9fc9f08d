package dev.fdrepair.storage.column;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.file.SectionBuffer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Dictionary-codes the cells of one column. It allocates only when an array grows, and {@link
 * #clear} keeps the arrays for the next segment. Confined to one thread.
 */
public final class ColumnBuilder {
  private final ValueInterner interner = new ValueInterner();
  private final ByteStrings entries = interner.getEntries();
  private int[] codes = IntArrays.EMPTY_ARRAY;
  private int codedRowCount;

  public void addNull() {
    interner.addNull();
    finishBatchIfFull();
  }

  public void addBytes(byte[] bytes, int offset, int length) {
    interner.addBytes(bytes, offset, length);
    finishBatchIfFull();
  }

  public void addValue(@Nullable Value value) {
    if (value == null) {
      addNull();
    } else {
      addBytes(value.getBytes(), 0, value.getLength());
    }
  }

  public int getRowCount() {
    return codedRowCount + interner.getBatchCellCount();
  }

  public int getCode(int row) {
    if (row >= codedRowCount) {
      finishBatch();
    }
    return codes[row];
  }

  /** Returns a copy of a cell that is not NULL. */
  public Value getValue(int row) {
    int code = getCode(row);
    return Value.wrap(
        Arrays.copyOfRange(
            entries.getBytes(), entries.getOffset(code), entries.getOffset(code + 1)));
  }

  public long hashCell(int row, Hasher64 hasher) {
    int code = getCode(row);
    int start = entries.getOffset(code);
    return hasher.hashBytesToLong(entries.getBytes(), start, entries.getOffset(code + 1) - start);
  }

  /** Adds the hash of each row's cell, or 0 for NULL, to {@code sums[row]}. */
  public void addCellHashes(CellHasher hasher, long[] sums) {
    finishBatch();
    long[] hashesByCode = new long[entries.getCount()];
    for (int code = ColumnVector.NULL_CODE + 1; code < hashesByCode.length; code++) {
      int start = entries.getOffset(code);
      hashesByCode[code] =
          hasher.hashBytes(entries.getBytes(), start, entries.getOffset(code + 1) - start);
    }
    for (int row = 0; row < codedRowCount; row++) {
      sums[row] += hashesByCode[codes[row]];
    }
  }

  /** Returns the heap bytes that the cells occupy, without the arrays' spare capacity. */
  public long estimateHeapBytes() {
    return interner.estimateHeapBytes() + (long) getRowCount() * Integer.BYTES;
  }

  public void writeColumn(Compression compression, SectionBuffer output) {
    finishBatch();
    ValueDictionary.writeEntries(entries, codedRowCount, compression, output);
    int distinctCount = entries.getCount() - 1;
    if (4 * distinctCount >= 3 * codedRowCount) {
      output.appendInt(EncodedColumn.FIRST_OCCURRENCE_ENCODING);
      FirstOccurrenceCodes.writeCodes(codes, codedRowCount, output);
    } else {
      output.appendInt(EncodedColumn.PACKED_ENCODING);
      PackedInts.writeValues(codes, codedRowCount, output);
    }
  }

  public void clear() {
    finishBatch();
    interner.clear();
    codedRowCount = 0;
  }

  private void finishBatchIfFull() {
    if (interner.isBatchFull()) {
      finishBatch();
    }
  }

  private void finishBatch() {
    int rowCount = getRowCount();
    codes = IntArrays.grow(codes, rowCount);
    interner.finishBatch(codes, codedRowCount);
    codedRowCount = rowCount;
  }
}
