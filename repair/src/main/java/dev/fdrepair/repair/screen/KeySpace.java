package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.CellHasher;
import java.util.Arrays;

/**
 * The hash functions of one pass, and the division of key hashes among the workers. Each worker
 * owns one range, so hashes in ascending order are ordered by owner and then by prefix. Immutable.
 */
public final class KeySpace {
  public static final int KEY_HASH_BITS = 41;
  static final long KEY_HASH_LIMIT = 1L << KEY_HASH_BITS;

  private final long seed;
  private final int workerCount;
  private final CellHasher[] keyHashers;

  KeySpace(long seed, int workerCount, int columnCount) {
    this.seed = seed;
    this.workerCount = workerCount;
    keyHashers = new CellHasher[columnCount];
    Arrays.setAll(keyHashers, column -> new CellHasher(seed, column));
  }

  /** Returns a key cell's term of the sum that {@link #finishKeyHash} takes. */
  public long hashCell(int column, byte[] bytes, int offset, int length) {
    return keyHashers[column].hashKey(bytes, offset, length);
  }

  public static long finishKeyHash(long cellHashSum) {
    return cellHashSum >>> (Long.SIZE - KEY_HASH_BITS);
  }

  public int getOwner(long keyHash) {
    return (int) ((keyHash * workerCount) >>> KEY_HASH_BITS);
  }

  /** Returns the leading bits of the position of {@code keyHash} in its owner's range. */
  int getPrefix(long keyHash, int prefixBitCount) {
    long position = (keyHash * workerCount) & (KEY_HASH_LIMIT - 1);
    return (int) (position >>> (KEY_HASH_BITS - prefixBitCount));
  }

  long getSeed() {
    return seed;
  }
}
