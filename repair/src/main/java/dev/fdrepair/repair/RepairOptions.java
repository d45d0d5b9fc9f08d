package dev.fdrepair.repair;

import dev.fdrepair.repair.count.CountOptions;

/**
 * The settings of a pass, which are equal on all workers.
 *
 * @param maxRewriteShare the share of a rule's rows in which the rule may rewrite one column
 * @param countOptions settings that change the cost of the pass but never its result
 */
public record RepairOptions(
    RepairPolicy policy, double maxRewriteShare, CountOptions countOptions) {
  public static final double DEFAULT_MAX_REWRITE_SHARE = 0.1;

  /** Uses the default count options with the fingerprint {@code seed}. */
  public RepairOptions(RepairPolicy policy, double maxRewriteShare, long seed) {
    this(policy, maxRewriteShare, CountOptions.createDefault(seed));
  }
}
