package dev.fdrepair.repair.screen;

/**
 * One of several equal parts of the key hashes, which can be screened independently. The low bits
 * of a hash select its slice, so each slice is spread over all owners.
 *
 * @param count a power of two
 */
public record KeySlice(int index, int count) {
  static final KeySlice ALL_KEYS = new KeySlice(0, 1);

  public boolean containsKey(long keyHash) {
    return countIfContained(keyHash) == 1;
  }

  /** Returns 1 or 0, without a branch. No slice contains {@link HashedBlock#EXCLUDED}. */
  int countIfContained(long keyHash) {
    return 1 - Bits.countIfNonZero((keyHash & (Long.MIN_VALUE | (count - 1))) ^ index);
  }
}
