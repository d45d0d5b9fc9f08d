package dev.fdrepair.core.table;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;

/**
 * Finds the rows of a {@link RowBatch} by their cell in one column. NULL is not indexed. Immutable,
 * so any thread may use it.
 */
public interface ColumnIndex {
  /** Returns the hash by which every index finds a value. Stored indexes depend on it. */
  static int hashValue(byte[] bytes, int offset, int length) {
    return shortenHash(Hashes.hashStable(bytes, offset, length));
  }

  /** Returns the {@link #hashValue} of a value with this {@link Hashes#hashStable}. */
  static int shortenHash(long stableHash) {
    return (int) (stableHash >>> Integer.SIZE);
  }

  static int hashValue(Value value) {
    return hashValue(value.getBytes(), 0, value.getLength());
  }

  /**
   * For each i below {@code hashCount}, visits once, in no particular order, each row whose cell
   * has the hash {@code valueHashes[i]}. It may visit deleted rows and rows with other values too,
   * so the caller compares the cells. Many hashes in one call cost less than one in each of many.
   */
  void visitCandidateRows(int[] valueHashes, int hashCount, CandidateVisitor visitor);

  /** Receives a row whose cell may have the hash {@code valueHashes[hashIndex]}. */
  @FunctionalInterface
  interface CandidateVisitor {
    void visitRow(int hashIndex, int row);
  }
}
