package dev.fdrepair.core.table;

import static com.google.common.hash.Hashing.sipHash24;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.hash.HashFunction;
import dev.fdrepair.core.Hashes;

/**
 * The seeded hash of the cells of one column: rapidhash, version 3, or SipHash for long cells.
 * Columns have unrelated seeds and NULL counts as 0, so a plain sum of cell hashes identifies a
 * tuple. Stored {@link RowHashes} depend on it. Immutable.
 */
public final class CellHasher {
  public static final long NULL_HASH = 0;

  /** Beyond this length, rapidhash has collisions in UTF-8 text that hold under every seed. */
  private static final int MAX_RAPIDHASH_LENGTH = 112;

  /** Decoding so many dictionary entries in order costs about as much as one scattered entry. */
  private static final int MAX_ENTRIES_PER_ROW = 2;

  private final Hasher64 hasher;
  private final HashFunction longCellHasher;

  public CellHasher(long seed, int column) {
    hasher = Hashing.rapidhashV3(Hashes.mixBits(Hashes.combineHashes(seed, column)));
    longCellHasher = sipHash24(seed, column);
  }

  /** Returns the hash of a cell that is not NULL. */
  public long hashCell(byte[] bytes, int offset, int length) {
    return length <= MAX_RAPIDHASH_LENGTH
        ? hasher.hashBytesToLong(bytes, offset, length)
        : longCellHasher.hashBytes(bytes, offset, length).asLong();
  }

  /** Returns the sum of the hashes of the cells of the ascending {@code rows}. */
  public long sumHashes(ColumnVector column, int[] rows) {
    if (rows.length == 0) {
      return 0;
    }
    if (column.getDictionarySize() / MAX_ENTRIES_PER_ROW <= rows.length) {
      return sumEntryHashes(column, rows);
    }
    long[] sum = new long[1];
    var _ =
        column.visitCells(
            rows.clone(),
            new int[rows.length],
            rows.length,
            (_, bytes, offset, length) -> {
              sum[0] +=
                  length == ColumnVector.CellVisitor.NULL_LENGTH
                      ? NULL_HASH
                      : hashCell(bytes, offset, length);
              return true;
            });
    return sum[0];
  }

  /** Hashes each dictionary entry once, which is faster unless there are far fewer rows. */
  private long sumEntryHashes(ColumnVector column, int[] rows) {
    long[] hashesByCode = new long[column.getDictionarySize()];
    column.visitDictionary(
        (code, bytes, offset, length) -> hashesByCode[code] = hashCell(bytes, offset, length));
    int[] codes = new int[rows.length];
    column.gatherCodes(rows, rows.length, codes);
    long sum = 0;
    for (int code : codes) {
      sum += hashesByCode[code];
    }
    return sum;
  }

  /**
   * Hashes the {@code count} cells between successive {@code offsets} to {@code hashes[start]} on.
   */
  public void hashCells(byte[] bytes, int[] offsets, int count, long[] hashes, int start) {
    for (int i = 0; i < count; i++) {
      hashes[start + i] = hashCell(bytes, offsets[i], offsets[i + 1] - offsets[i]);
    }
  }
}
