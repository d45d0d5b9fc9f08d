package dev.fdrepair.workload.random;

import java.util.List;
import java.util.SplittableRandom;

/** The probability distributions of {@link RandomWorkload}. */
final class Draws {
  private Draws() {}

  static <T> T drawItem(SplittableRandom random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns a uniform value in [min, max) with the given probability, and 0 otherwise. */
  static double drawOptional(SplittableRandom random, double probability, double min, double max) {
    return random.nextDouble() < probability ? random.nextDouble(min, max) : 0;
  }

  static double drawLogUniform(SplittableRandom random, double min, double max) {
    return min * StrictMath.pow(max / min, random.nextDouble());
  }

  /** Returns a uniform value in [0, 1) that is a pure function of (salt, key). */
  static double hashKey(long salt, long key) {
    return new SplittableRandom(salt + key * 0x9E3779B97F4A7C15L).nextDouble();
  }
}
