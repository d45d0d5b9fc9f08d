package dev.fdrepair.repair.count;

/**
 * Settings of a {@link GroupCounter}. They must be equal on all workers, and they change only its
 * cost, never a result.
 *
 * @param seed keys the hashes; drawn anew for each pass attempt
 * @param splitsHeavyGroups whether a group with very many distinct values is counted by all workers
 * @param memoryBudgetBytes the heap of a worker beyond which the counter spills
 */
public record CountOptions(long seed, boolean splitsHeavyGroups, long memoryBudgetBytes) {
  /** Leaves the budget to the job. */
  public static final long DEFAULT_MEMORY_BUDGET_BYTES = Long.MAX_VALUE;

  public static CountOptions createDefault(long seed) {
    return new CountOptions(seed, true, DEFAULT_MEMORY_BUDGET_BYTES);
  }
}
