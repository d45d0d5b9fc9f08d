package dev.fdrepair.repair;

/**
 * The settings of a pass, which are equal on all workers.
 *
 * @param maxRewriteShare the share of a rule's rows in which the rule may rewrite one column
 * @param seed selects the hash functions; it never changes the result
 */
public record RepairOptions(RepairPolicy policy, double maxRewriteShare, long seed) {
  public static final double DEFAULT_MAX_REWRITE_SHARE = 0.1;
}
