package dev.fdrepair.repair.screen;

/** Arithmetic for the loops of the screen, in which a branch would be unpredictable. */
final class Bits {
  private Bits() {}

  /** Returns the number of bits that represent the non-negative {@code number}. */
  static int countBits(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  /** Returns a number whose lowest {@code bitCount} bits, at most 63, are set. */
  static long getLowMask(int bitCount) {
    return (1L << bitCount) - 1;
  }

  /** Returns the smaller of two non-negative numbers. The JIT may compile Math.min to a branch. */
  static long chooseMinimum(long left, long right) {
    long difference = left - right;
    return right + (difference & (difference >> (Long.SIZE - 1)));
  }

  /** Returns 0 for 0, and otherwise 1. */
  static int countIfNonZero(long number) {
    return (int) ((number | -number) >>> (Long.SIZE - 1));
  }
}
