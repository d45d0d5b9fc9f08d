package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBatch}. Within the batch, two cells are equal exactly if their codes
 * are. Codes of different batches are unrelated.
 */
public interface ColumnVector {
  /** The code of NULL in every dictionary. */
  int NULL_CODE = 0;

  /** Returns the number of codes, including {@link #NULL_CODE}. A code may be unused. */
  int getDictionarySize();

  int getCode(int row);

  /** Writes the codes of {@code rowCount} rows from {@code firstRow} to the start of the array. */
  void readCodes(int firstRow, int rowCount, int[] codes);

  /** Returns the dictionary entry of {@code code}. */
  @Nullable Value decodeValue(int code);

  /**
   * Sets {@code hashes[code]} to the hash of each entry's bytes under {@code
   * Hashes.createHasher(seed)}, and {@code hashes[NULL_CODE]} to 0.
   */
  void hashDictionary(long seed, long[] hashes);

  default @Nullable Value getValue(int row) {
    return decodeValue(getCode(row));
  }
}
