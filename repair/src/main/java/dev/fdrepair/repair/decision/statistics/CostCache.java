package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Hashes;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A direct-mapped cache of costs by a 64-bit hash, which allocates nothing. Thread-safe: a slot
 * holds the cost and its exclusive or with the hash, so that a racing write reads as a miss.
 */
final class CostCache {
  private final AtomicLongArray slots;

  CostCache(int slotCount) {
    slots = new AtomicLongArray(2 * slotCount);
  }

  /** Returns NaN if the cost is absent. */
  double getCost(long hash) {
    int index = getIndex(hash);
    long bits = slots.getOpaque(index);
    return (slots.getOpaque(index + 1) ^ bits) == (hash | 1)
        ? Double.longBitsToDouble(bits)
        : Double.NaN;
  }

  void putCost(long hash, double cost) {
    int index = getIndex(hash);
    long bits = Double.doubleToRawLongBits(cost);
    slots.setOpaque(index, bits);
    slots.setOpaque(index + 1, bits ^ (hash | 1));
  }

  private int getIndex(long hash) {
    return 2 * Hashes.getBucket(hash, slots.length() / 2);
  }
}
