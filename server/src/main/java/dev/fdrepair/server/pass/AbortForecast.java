package dev.fdrepair.server.pass;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.FalseRuleGuard;
import dev.fdrepair.server.pass.proto.TableInput;

/**
 * Tells a check which rules would make a pass with default options abort. Both guards judge the
 * rewrites, so this computes them and discards them.
 */
final class AbortForecast {
  private static final Splitter RULE_MESSAGE_SPLITTER = Splitter.onPattern("; (?=rule \")");

  private AbortForecast() {}

  /** Every worker calls this with an equal {@code report}. */
  static void addAbortReasons(
      WorkerContext context, TableInput input, ViolationReport.Builder report) {
    if (input.getOmitsForecast()
        || report.getRulesList().stream()
            .allMatch(
                rule -> rule.getRowsInViolatingGroups() <= FalseRuleGuard.MAX_DOUBTFUL_CELLS)) {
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

  private static Iterable<String> findAbortReasons(WorkerContext context, TableInput input) {
    var options =
        PassOptions.newBuilder()
            .setMaxRewriteShare(RepairOptions.DEFAULT_MAX_REWRITE_SHARE)
            .build();
    try {
      RepairResult result =
          RepairPass.runFullPass(
              context,
              EngineOptions.createOptions(options, input.getSeed(), context.memoryBudgetBytes()));
      return Iterables.concat(
          FalseRuleGuard.findSuspectedRules(
              context, input.getGuardedRulesList(), result.rewritesByBatch()),
          result.limitBreaches());
    } catch (FdRepairException failure) {
      // An abort that names a rule is thrown on every worker.
      if (failure.getCode() != ErrorCode.ABORTED || !failure.getMessage().contains("rule \"")) {
        throw failure;
      }
      return RULE_MESSAGE_SPLITTER.split(failure.getMessage());
    }
  }
}
