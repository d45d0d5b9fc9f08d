package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.GroupSample;
import dev.fdrepair.client.admin.proto.SampleValue;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.RuleChecker;
import dev.fdrepair.repair.check.RuleReport;
import dev.fdrepair.repair.verify.Verifier;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Converts the results of verify and check to their message. */
final class ViolationReports {
  private ViolationReports() {}

  static ViolationReport.Builder verifyTable(WorkerContext context) {
    ViolationReport.Builder report = createEmptyReport(context.rules());
    for (var violations : Verifier.verifyTable(context)) {
      report
          .setViolations(report.getViolations() + violations.groupCount())
          .getRulesBuilder(violations.ruleIndex())
          .setViolatingGroups(violations.groupCount())
          .setRowsInViolatingGroups(violations.rowCount());
    }
    return report;
  }

  static ViolationReport.Builder checkTable(WorkerContext context, long seed) {
    ViolationReport.Builder report = createEmptyReport(context.rules());
    Set<String> suggestions = new LinkedHashSet<>();
    for (RuleReport ruleReport : RuleChecker.checkTable(context, seed)) {
      report
          .setViolations(report.getViolations() + ruleReport.violatingGroupCount())
          .getRulesBuilder(ruleReport.ruleIndex())
          .setViolatingGroups(ruleReport.violatingGroupCount())
          .setRowsInViolatingGroups(ruleReport.violatingRowCount())
          .setApplicableRows(ruleReport.applicableRowCount())
          .setMinorityCells(ruleReport.minorityRowCount())
          .setSuspectedFalse(ruleReport.likelyFalse())
          .addAllSamples(convertSamples(ruleReport));
      suggestions.addAll(suggestIgnoreLines(context, ruleReport));
    }
    return report.addAllSuggestions(suggestions);
  }

  private static ViolationReport.Builder createEmptyReport(RuleSet rules) {
    ViolationReport.Builder report = ViolationReport.newBuilder();
    rules.rules().forEach(rule -> report.addRulesBuilder().setRule(rule.text()));
    return report;
  }

  private static List<GroupSample> convertSamples(RuleReport ruleReport) {
    return ruleReport.samples().stream()
        .map(sample ->
            GroupSample.newBuilder()
                .addAllKey(sample.key().stream().map(Value::toString).toList())
                .setRowCount(sample.rowCount())
                .addAllValues(
                    sample.topValues().stream().map(ViolationReports::convertValue).toList())
                .build())
        .toList();
  }

  private static SampleValue convertValue(ValueCount valueCount) {
    SampleValue.Builder sample = SampleValue.newBuilder().setCount(valueCount.count());
    if (valueCount.value() != null) {
      sample.setValue(valueCount.value().toString());
    }
    return sample.build();
  }

  /** An ignore line names one value, so a composite determinant yields none. */
  private static List<String> suggestIgnoreLines(WorkerContext context, RuleReport ruleReport) {
    List<Integer> determinant = context.rules().rules().get(ruleReport.ruleIndex()).determinant();
    if (determinant.size() > 1) {
      return List.of();
    }
    return ruleReport.placeholders().stream()
        .map(group -> new Condition(determinant.getFirst(), group.key().getFirst()))
        .map(placeholder -> RulesFormatter.formatIgnore(context.schema(), placeholder))
        .toList();
  }
}
