package dev.fdrepair.repair.screen;

/**
 * One of several equal parts of the key hashes, which can be screened independently. The low bits
 * of a hash select its slice, so each slice is spread over all owners.
 *
 * @param count a power of two
 */
public record KeySlice(int index, int count) {
  static final int MAX_BIT_COUNT = 8;
  static final KeySlice ALL_KEYS = new KeySlice(0, 1);

  public boolean containsKey(long keyHash) {
    return countIfContained(keyHash) == 1;
  }

  /** Writes the indexes of this slice's sources to {@code selection}, and returns their number. */
  int selectSources(HashedChunk chunk, int[] selection) {
    long[] keyHashes = chunk.keyHashes();
    int selectedCount = 0;
    for (int i = 0; i < chunk.size(); i++) {
      selection[selectedCount] = i;
      selectedCount += countIfContained(keyHashes[i]);
    }
    return selectedCount;
  }

  /** Returns 1 or 0, without a branch. No slice contains {@link HashedChunk#EXCLUDED}. */
  private int countIfContained(long keyHash) {
    return 1 - Bits.countIfNonZero((keyHash & (Long.MIN_VALUE | (count - 1))) ^ index);
  }
}
