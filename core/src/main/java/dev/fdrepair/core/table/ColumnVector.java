package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBatch}. Cells with equal codes are equal, and NULL has only {@link
 * #NULL_CODE}. Another value can have several codes, because cells that changed after the batch was
 * encoded get further dictionary entries. Codes of different batches are unrelated.
 */
public interface ColumnVector {
  /** The code of NULL in every dictionary. */
  int NULL_CODE = 0;

  /** Returns the number of codes, including {@link #NULL_CODE}. A code may be unused. */
  int getDictionarySize();

  int getCode(int row);

  /** Writes the codes of {@code rowCount} rows from {@code firstRow} to the start of the array. */
  void readCodes(int firstRow, int rowCount, int[] codes);

  /** For each i below {@code rowCount}, sets {@code codes[i]} to the code of {@code rows[i]}. */
  default void gatherCodes(int[] rows, int rowCount, int[] codes) {
    for (int i = 0; i < rowCount; i++) {
      codes[i] = getCode(rows[i]);
    }
  }

  /** Returns the dictionary entry of {@code code}. */
  @Nullable Value decodeValue(int code);

  /** Returns a new decoder, which is faster than {@link #decodeValue} for many entries. */
  ValueDecoder createDecoder();

  default @Nullable Value getValue(int row) {
    return decodeValue(getCode(row));
  }

  /** Passes the entries of the first {@code codeCount} codes to {@code visitor}, in order. */
  default void visitValues(int[] codes, int codeCount, ValueVisitor visitor) {
    ValueDecoder decoder = createDecoder();
    int start = 0;
    while (start < codeCount) {
      int entryCount = decoder.decodeChunk(codes, start, codeCount);
      byte[] bytes = decoder.getBytes();
      int[] offsets = decoder.getOffsets();
      for (int i = 0; i < entryCount; i++) {
        visitor.visitValue(start + i, bytes, offsets[i], offsets[i + 1] - offsets[i]);
      }
      start += entryCount;
    }
  }

  /** Receives dictionary entries without an allocation for each. */
  @FunctionalInterface
  interface ValueVisitor {
    /** Receives the entry of {@code codes[index]}, empty for NULL. It is valid during the call. */
    void visitValue(int index, byte[] bytes, int offset, int length);
  }
}
