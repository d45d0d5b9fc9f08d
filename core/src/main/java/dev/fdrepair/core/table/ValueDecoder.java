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

  /**
   * Returns the concatenated entries of the chunk, followed by {@link CellHasher#PADDING_BYTES}.
   */
  byte[] getBytes();

  /** Returns the offset of each of the chunk's entries, and then the end of the last one. */
  int[] getOffsets();
}
