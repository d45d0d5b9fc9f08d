package dev.fdrepair.repair.screen;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.fdrepair.core.Hashes;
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
  private final Hasher64[] keyHashers;

  KeySpace(long seed, int workerCount, int columnCount) {
    this.seed = seed;
    this.workerCount = workerCount;
    keyHashers = new Hasher64[columnCount];
    Arrays.setAll(keyHashers, column -> Hashes.createHasher(getCellSeed(column)));
  }

  /** Returns the hash that the screen computes for a non-NULL cell of {@code column}. */
  public long hashCell(int column, byte[] bytes, int offset, int length) {
    return keyHashers[column].hashBytesToLong(bytes, offset, length);
  }

  public int getOwner(long keyHash) {
    return (int) ((keyHash * workerCount) >>> KEY_HASH_BITS);
  }

  /** Returns the leading bits of the position of {@code keyHash} in its owner's range. */
  int getPrefix(long keyHash, int prefixBitCount) {
    long position = (keyHash * workerCount) & (KEY_HASH_LIMIT - 1);
    return (int) (position >>> (KEY_HASH_BITS - prefixBitCount));
  }

  /** Every column has seeds of its own, so a plain sum of cell hashes identifies a tuple. */
  long getCellSeed(int column) {
    return Hashes.mixBits(Hashes.combineHashes(seed, 2L * column));
  }

  /** Keys the second hash of a key cell, which separates keys whose cell hashes collide. */
  long getSecondSeed(int column) {
    return Hashes.mixBits(Hashes.combineHashes(seed, 2L * column + 1));
  }

  /** Returns the key hash of a row, given the sum of its key cells' hashes. */
  public static long finishKeyHash(long cellHashSum) {
    return Hashes.mixBits(cellHashSum) >>> (Long.SIZE - KEY_HASH_BITS);
  }
}
