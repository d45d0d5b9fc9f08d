package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.ScreenOptions;

/**
 * Settings of a {@link GroupCounter}. They must be equal on all workers, and they change only its
 * cost, never a result.
 *
 * @param seed keys every fingerprint; drawn anew for each pass attempt
 * @param splitsHeavyGroups whether a group with very many distinct values is counted by all workers
 * @param memoryBudgetBytes bounds a worker's temporary arrays and messages during the screen
 */
public record CountOptions(
    long seed,
    ResolverStrategy resolverStrategy,
    boolean splitsHeavyGroups,
    long memoryBudgetBytes) {
  public static final long DEFAULT_MEMORY_BUDGET_BYTES = 512L << 20;

  public static CountOptions createDefault(long seed) {
    return new CountOptions(seed, ResolverStrategy.GREEDY, true, DEFAULT_MEMORY_BUDGET_BYTES);
  }

  ScreenOptions getScreenOptions() {
    return new ScreenOptions(
        ScreenOptions.DEFAULT_SHORT_FINGERPRINT_BITS, true, splitsHeavyGroups, memoryBudgetBytes);
  }
}
