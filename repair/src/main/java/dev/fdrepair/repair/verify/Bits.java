package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Hashes;

/**
 * Operations on bit strings, which start at the lowest bit of a byte. An array must extend 8 bytes
 * beyond the bits that are read. A <em>chunk</em> is a non-negative long that packs a string of up
 * to {@link #MAX_CHUNK_BITS} with its length.
 */
final class Bits {
  static final int MAX_CHUNK_BITS = 56;
  private static final int LENGTH_BITS = 6;

  private Bits() {}

  static long createChunk(long bits, int bitCount) {
    return (bits << LENGTH_BITS) | bitCount;
  }

  static long getBits(long chunk) {
    return chunk >>> LENGTH_BITS;
  }

  static int getBitCount(long chunk) {
    return (int) chunk & ((1 << LENGTH_BITS) - 1);
  }

  /** The result must fit in a chunk. */
  static long concatenateChunks(long first, long second) {
    return first + createChunk(getBits(second) << getBitCount(first), getBitCount(second));
  }

  /** Returns {@code bitCount} bits, at most {@link #MAX_CHUNK_BITS}. */
  static long loadBits(byte[] bytes, int bitOffset, int bitCount) {
    return (ByteOutput.loadWord(bytes, bitOffset >>> 3) >>> (bitOffset & 7)) & ~(-1L << bitCount);
  }

  /** Compares two ranges of bits. */
  static boolean areEqual(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int bitCount = leftEnd - leftStart;
    if (bitCount != rightEnd - rightStart) {
      return false;
    }
    int offset = 0;
    for (; bitCount - offset > MAX_CHUNK_BITS; offset += MAX_CHUNK_BITS) {
      if (loadBits(left, leftStart + offset, MAX_CHUNK_BITS)
          != loadBits(right, rightStart + offset, MAX_CHUNK_BITS)) {
        return false;
      }
    }
    return loadBits(left, leftStart + offset, bitCount - offset)
        == loadBits(right, rightStart + offset, bitCount - offset);
  }

  /** Extends {@code prefixHash} by a range of bits. Its alignment does not affect the result. */
  static long hashBits(long prefixHash, byte[] bytes, int start, int end) {
    long hash = prefixHash;
    int offset = start;
    for (; end - offset > MAX_CHUNK_BITS; offset += MAX_CHUNK_BITS) {
      hash = Hashes.mixBits(hash + loadBits(bytes, offset, MAX_CHUNK_BITS));
    }
    return Hashes.mixBits(hash + loadBits(bytes, offset, end - offset));
  }
}
