package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBatch}. Cells with equal codes are equal, and NULL has only {@link
 * #NULL_CODE}. Another value can have several codes, because cells that changed after the batch was
 * encoded get further dictionary entries. Codes of different batches are unrelated.
 */
public interface ColumnVector {
  /** The code of NULL in every dictionary. */
  int NULL_CODE = 0;

  /** The number of codes that the default methods process at a time. */
  int CHUNK_SIZE = 1_024;

  /** Returns the number of codes, including {@link #NULL_CODE}. A code may be unused. */
  int getDictionarySize();

  /** Returns an upper bound on the length of a cell. */
  default long getMaxCellBytes() {
    return Integer.MAX_VALUE;
  }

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
    createDecoder().visitValues(codes, codeCount, visitor);
  }

  /**
   * Passes the cells of the first {@code rowCount} of the ascending {@code rows} to {@code
   * visitor}, in any order, each with its element of {@code indexes}. It may overwrite both arrays.
   *
   * @return false if {@code visitor} has ended the visit
   */
  default boolean visitCells(int[] rows, int[] indexes, int rowCount, CellVisitor visitor) {
    int[] codes = new int[rowCount];
    gatherCodes(rows, rowCount, codes);
    ValueDecoder decoder = createDecoder();
    int start = 0;
    while (start < rowCount) {
      int entryCount = decoder.decodeChunk(codes, start, rowCount);
      byte[] bytes = decoder.getBytes();
      int[] offsets = decoder.getOffsets();
      for (int i = 0; i < entryCount; i++) {
        int length =
            codes[start + i] == NULL_CODE ? CellVisitor.NULL_LENGTH : offsets[i + 1] - offsets[i];
        if (!visitor.visitCell(indexes[start + i], bytes, offsets[i], length)) {
          return false;
        }
      }
      start += entryCount;
    }
    return true;
  }

  /** Passes every entry but that of NULL to {@code visitor}, with its code as the index. */
  default void visitDictionary(ValueVisitor visitor) {
    ValueDecoder decoder = createDecoder();
    int[] codes = new int[Math.min(CHUNK_SIZE, getDictionarySize())];
    for (int start = 0; start < getDictionarySize(); start += CHUNK_SIZE) {
      int firstCode = start;
      Arrays.setAll(codes, index -> firstCode + index);
      decoder.visitValues(
          codes,
          Math.min(CHUNK_SIZE, getDictionarySize() - start),
          (index, bytes, offset, length) -> {
            if (firstCode + index != NULL_CODE) {
              visitor.visitValue(firstCode + index, bytes, offset, length);
            }
          });
    }
  }

  /** Returns the codes whose entries satisfy {@code predicate}, which is also tested with NULL. */
  default BitSet findCodes(Predicate<@Nullable Value> predicate) {
    var codes = new BitSet();
    codes.set(NULL_CODE, predicate.test(null));
    visitDictionary((code, bytes, offset, length) -> {
      if (predicate.test(Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length)))) {
        codes.set(code);
      }
    });
    return codes;
  }

  /** Returns the rows below {@code rowCount} that have one of {@code matchingCodes}. */
  default BitSet findRows(BitSet matchingCodes, int rowCount) {
    var rows = new BitSet();
    int[] codes = new int[CHUNK_SIZE];
    for (int start = 0; start < rowCount && !matchingCodes.isEmpty(); start += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, rowCount - start);
      readCodes(start, count, codes);
      for (int i = 0; i < count; i++) {
        if (matchingCodes.get(codes[i])) {
          rows.set(start + i);
        }
      }
    }
    return rows;
  }

  /** Receives cells without an allocation for each. */
  @FunctionalInterface
  interface CellVisitor {
    /** The length of NULL. */
    int NULL_LENGTH = -1;

    /** Receives a cell that is valid during the call, and returns whether to continue. */
    boolean visitCell(int index, byte[] bytes, int offset, int length);
  }

  /** Receives dictionary entries without an allocation for each. */
  @FunctionalInterface
  interface ValueVisitor {
    /** Receives the entry of {@code codes[index]}, empty for NULL. It is valid during the call. */
    void visitValue(int index, byte[] bytes, int offset, int length);
  }
}
