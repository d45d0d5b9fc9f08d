package dev.fdrepair.core;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 64-bit hash functions that every node must compute identically. */
public final class Hashes {
  /**
   * Hashes the cells of a primary key, which {@link #combineHashes} then combines in key order,
   * starting from 0. Stored key indexes depend on it. It is independent of the partition hash.
   */
  public static final Hasher64 PRIMARY_KEY_HASHER = createHasher(0x6B65795F696E6478L);

  private static final Hasher64 STABLE_HASHER = createHasher(0);

  private Hashes() {}

  /** Returns the hash function of {@code seed}. */
  public static Hasher64 createHasher(long seed) {
    return Hashing.komihash5_0(seed);
  }

  /** Hashes a byte range with a fixed seed. Stored data depends on the result. */
  public static long hashStable(byte[] bytes, int offset, int length) {
    return STABLE_HASHER.hashBytesToLong(bytes, offset, length);
  }

  /** A bijection in which every output bit depends on every input bit (SplitMix64's finalizer). */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** Extends the hash of a sequence by one element. The result depends on the element order. */
  public static long combineHashes(long prefixHash, long elementHash) {
    return mixBits(prefixHash) + elementHash;
  }

  /** Maps the high bits of {@code hash} uniformly onto {@code [0, bucketCount)}. */
  public static int getBucket(long hash, int bucketCount) {
    return (int) Math.unsignedMultiplyHigh(hash, bucketCount);
  }
}
