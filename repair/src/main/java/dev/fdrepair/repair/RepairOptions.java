package dev.fdrepair.repair;

import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import java.util.List;

/**
 * The settings of a pass, which are equal on all workers.
 *
 * @param maxRewriteShare the share of a rule's rows in which the rule may rewrite one column
 * @param dryRun whether the result is needed even if it exceeds the rewrite limit
 * @param countOptions settings that change the cost of the pass but never its result
 * @param guardedRules the indexes of the rules that the false-rule guard examines
 * @param clusterVersion the version whose rounds the workers run
 */
public record RepairOptions(
    RepairPolicy policy,
    double maxRewriteShare,
    boolean dryRun,
    CountOptions countOptions,
    InferenceParameters parameters,
    List<Integer> guardedRules,
    ClusterVersion clusterVersion) {
  public static final double DEFAULT_MAX_REWRITE_SHARE = 0.1;

  /** Uses the default inference parameters, and guards no rule. */
  public RepairOptions(
      RepairPolicy policy, double maxRewriteShare, boolean dryRun, CountOptions countOptions) {
    this(
        policy,
        maxRewriteShare,
        dryRun,
        countOptions,
        InferenceParameters.DEFAULT,
        List.of(),
        ClusterVersion.LATEST);
  }

  /** Creates the options of a pass that is not a dry run. */
  public RepairOptions(RepairPolicy policy, double maxRewriteShare, CountOptions countOptions) {
    this(policy, maxRewriteShare, false, countOptions);
  }

  /** Uses the default count options with the fingerprint {@code seed}. */
  public RepairOptions(RepairPolicy policy, double maxRewriteShare, long seed) {
    this(policy, maxRewriteShare, CountOptions.createDefault(seed));
  }

  public RepairOptions withParameters(InferenceParameters newParameters) {
    return new RepairOptions(
        policy, maxRewriteShare, dryRun, countOptions, newParameters, guardedRules, clusterVersion);
  }

  public RepairOptions withGuardedRules(List<Integer> ruleIndexes) {
    return new RepairOptions(
        policy, maxRewriteShare, dryRun, countOptions, parameters, ruleIndexes, clusterVersion);
  }

  public RepairOptions withClusterVersion(ClusterVersion version) {
    return new RepairOptions(
        policy, maxRewriteShare, dryRun, countOptions, parameters, guardedRules, version);
  }
}
