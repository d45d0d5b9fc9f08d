package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import java.util.Arrays;

/**
 * Ranks the entries of a variant, of which the lowest becomes its leader. Most of the later work on
 * a variant falls to its leader's holder, and every round waits for the slowest worker. So a rank
 * is a pseudo-random number times a cost that is higher for a slow or overloaded holder. The choice
 * never changes a result.
 */
final class LeaderRanks {
  private static final int RANDOM_BITS = 20;
  private static final int MIN_COST = 64;
  private static final int MAX_COST = 16 * MIN_COST;

  /** Added to each time, so that a short pause does not count as slowness. */
  private static final double NOISE_MILLIS = 100;

  private LeaderRanks() {}

  /** Returns each holder's cost, which grows with the square of its time beyond the median. */
  static int[] computeCosts(long[] aggregationMillis) {
    long medianMillis =
        Arrays.stream(aggregationMillis)
            .sorted()
            .skip(Math.max(0, aggregationMillis.length - 1) / 2)
            .findFirst()
            .orElse(0);
    return Arrays.stream(aggregationMillis)
        .mapToDouble(
            millis -> ((double) millis + NOISE_MILLIS) / ((double) medianMillis + NOISE_MILLIS))
        .mapToInt(ratio -> Math.clamp(Math.round(MIN_COST * ratio * ratio), MIN_COST, MAX_COST))
        .toArray();
  }

  /** Returns the non-negative rank of the entry that {@code entryKey} identifies. */
  static int drawRank(long entryKey, int holderCost) {
    return (int) (Hashes.mixBits(entryKey) >>> (Long.SIZE - RANDOM_BITS)) * holderCost;
  }
}
