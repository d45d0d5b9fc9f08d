package dev.fdrepair.server.pass;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.FalseRuleGuard;
import dev.fdrepair.repair.check.RewriteLimit;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.server.pass.proto.TableInput;

/**
 * Tells a check which rules would make a pass with default options abort. The rewrite limit judges
 * the rewrites, so this runs the pass and discards its result.
 */
final class AbortForecast {
  private static final Splitter RULE_MESSAGE_SPLITTER = Splitter.onPattern("; (?=rule \")");

  private AbortForecast() {}

  /** Every worker calls this with an equal {@code report}. */
  static void addAbortReasons(
      WorkerContext context, TableInput input, ViolationReport.Builder report) {
    if (input.getOnlyCounts()
        || report.getRulesList().stream().noneMatch(AbortForecast::mayTripGuard)) {
      return;
    }
    for (String reason : findAbortReasons(context, input)) {
      for (Rule rule : context.rules().rules()) {
        if (reason.startsWith(rule.toMessageSubject())) {
          report.getRulesBuilder(rule.index()).setSuspectedFalse(true).addAbortReasons(reason);
        }
      }
    }
  }

  private static boolean mayTripGuard(RuleViolations rule) {
    return rule.getViolatingGroups() >= FalseRuleGuard.MIN_GROUP_COUNT
        || rule.getRowsInViolatingGroups() > RewriteLimit.ALWAYS_ALLOWED_REWRITES;
  }

  private static Iterable<String> findAbortReasons(WorkerContext context, TableInput input) {
    var options =
        PassOptions.newBuilder()
            .setMaxRewriteShare(RepairOptions.DEFAULT_MAX_REWRITE_SHARE)
            .build();
    try {
      RepairOptions engineOptions =
          EngineOptions.createOptions(options, input.getSeed(), context.memoryBudgetBytes())
              .withGuardedRules(input.getGuardedRulesList())
              .withClusterVersion(ClusterVersion.toRunnable(input.getClusterVersion()));
      if (input.getOmitsForecast()) {
        return RepairPass.checkFirstCount(context, engineOptions);
      }
      RepairResult result = RepairPass.runFullPass(context, engineOptions);
      return Iterables.concat(result.suspectedRules(), result.limitBreaches());
    } catch (FdRepairException failure) {
      // An abort that names a rule is thrown on every worker.
      if (failure.getCode() != ErrorCode.ABORTED || !failure.getMessage().contains("rule \"")) {
        throw failure;
      }
      return RULE_MESSAGE_SPLITTER.split(failure.getMessage());
    }
  }
}
