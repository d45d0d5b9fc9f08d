package dev.fdrepair.workload.insurer;

import dev.fdrepair.workload.KeyedRandom;

/**
 * The entities that a row belongs to. Entities are nested runs of slots: on average 4 rows per
 * policy, 6.7 per customer and 9.5 per household. An entity's number is its first slot.
 */
record RowEntities(long policy, long account, long customer, long household) {
  static RowEntities findEntities(KeyedRandom random, long id, long rowCount) {
    long policy = findRunStart(random, random.permuteIndex(id, rowCount), 0.25);
    long account = findRunStart(random, policy, 0.18);
    long customer = findRunStart(random, account, 0.15);
    return new RowEntities(policy, account, customer, findRunStart(random, customer, 0.105));
  }

  private static long findRunStart(KeyedRandom random, long slot, double startProbability) {
    long start = slot;
    while (start > 0 && random.drawDouble(0, start) >= startProbability) {
      start--;
    }
    return start;
  }
}
