package dev.fdrepair.core.table;

/**
 * Decodes the dictionary entries of one column, a chunk at a time, into arrays that the next chunk
 * overwrites. It belongs to one thread.
 */
public interface ValueDecoder {
  /**
   * Decodes the entries of a prefix of the non-empty range {@code codes[start..end)}, and returns
   * the length of that prefix, which is at least 1. The entry of NULL is empty.
   */
  int decodeChunk(int[] codes, int start, int end);

  /** Returns the concatenated entries of the chunk. */
  byte[] getBytes();

  /** Returns the offset of each of the chunk's entries, and then the end of the last one. */
  int[] getOffsets();

  /** Passes the entries of the first {@code codeCount} codes to {@code visitor}, in order. */
  default void visitValues(int[] codes, int codeCount, ColumnVector.ValueVisitor visitor) {
    int start = 0;
    while (start < codeCount) {
      int entryCount = decodeChunk(codes, start, codeCount);
      byte[] bytes = getBytes();
      int[] offsets = getOffsets();
      for (int i = 0; i < entryCount; i++) {
        visitor.visitValue(start + i, bytes, offsets[i], offsets[i + 1] - offsets[i]);
      }
      start += entryCount;
    }
  }
}
