package dev.fdrepair.server.pass;

import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.proto.GroupSample;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.SampleValue;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.ReferenceMismatches;
import dev.fdrepair.repair.check.RuleChecker;
import dev.fdrepair.repair.check.RuleReport;
import dev.fdrepair.repair.review.ExceptionCounts;
import dev.fdrepair.repair.verify.Verifier;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.ArrayList;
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
          .getRulesBuilder(violations.ruleIndex())
          .setViolatingGroups(violations.groupCount())
          .setRowsInViolatingGroups(violations.rowCount());
    }
    completeReport(context, report);
    return report;
  }

  static ViolationReport.Builder checkTable(WorkerContext context, TableInput input) {
    ViolationReport.Builder report = createEmptyReport(context.rules());
    Set<String> suggestions = new LinkedHashSet<>();
    for (RuleReport ruleReport : RuleChecker.checkTable(context, input.getSeed())) {
      Rule rule = context.rules().rules().get(ruleReport.ruleIndex());
      report
          .getRulesBuilder(rule.index())
          .setViolatingGroups(ruleReport.violatingGroupCount())
          .setRowsInViolatingGroups(ruleReport.violatingRowCount())
          .setApplicableRows(ruleReport.applicableRowCount())
          .setMinorityCells(ruleReport.minorityRowCount())
          .setWhereMatchesNoRow(
              ruleReport.applicableRowCount() == 0
                  && RuleChecker.hasUnmatchedWhereClause(context, rule))
          .setReferenceMatchesNoRow(ReferenceMismatches.hasUnmatchedReference(context, rule))
          .addAllSamples(convertSamples(context.rules(), rule, ruleReport.samples()));
      suggestions.addAll(suggestIgnoreLines(context, ruleReport));
    }
    completeReport(context, report);
    AbortForecast.addAbortReasons(context, input, report);
    return report.addAllSuggestions(suggestions);
  }

  private static ViolationReport.Builder createEmptyReport(RuleSet rules) {
    ViolationReport.Builder report = ViolationReport.newBuilder();
    rules
        .rules()
        .forEach(rule ->
            report.addRulesBuilder().setRule(rule.text()).setApproximate(rule.isApproximate()));
    return report;
  }

  /** Adds the groups that contradict only a reference table, the totals and the exceptions. */
  private static void completeReport(WorkerContext context, ViolationReport.Builder report) {
    for (Rule rule : context.rules().rules()) {
      RuleViolations.Builder counts = report.getRulesBuilder(rule.index());
      if (context.rules().referenceValues().containsKey(rule.index())) {
        var groups = ReferenceMismatches.findUnanimousGroups(context, rule);
        counts
            .setReferenceMismatches(groups.groupCount())
            .setViolatingGroups(counts.getViolatingGroups() + groups.groupCount())
            .setRowsInViolatingGroups(counts.getRowsInViolatingGroups() + groups.rowCount())
            .addAllSamples(convertSamples(context.rules(), rule, groups.samples()));
      }
      if (rule.isApproximate()) {
        report.setApproximateViolations(
            report.getApproximateViolations() + counts.getViolatingGroups());
      } else {
        report.setViolations(report.getViolations() + counts.getViolatingGroups());
      }
    }
    ExceptionCounts exceptions = ExceptionCounts.countExceptions(context);
    report.setExceptions(exceptions.exceptionCount()).setExemptCells(exceptions.cellCount());
  }

  private static List<GroupSample> convertSamples(
      RuleSet rules, Rule rule, List<dev.fdrepair.repair.check.GroupSample> samples) {
    List<GroupSample> messages = new ArrayList<>();
    for (var sample : samples) {
      GroupSample.Builder message =
          GroupSample.newBuilder()
              .addAllKey(Lists.transform(sample.key(), Value::toString))
              .setRowCount(sample.rowCount())
              .addAllValues(Lists.transform(sample.topValues(), ViolationReports::convertValue));
      Value referenceValue = rules.findReferenceValue(rule, sample.key());
      if (referenceValue != null) {
        message.setReferenceValue(referenceValue.toString());
      }
      messages.add(message.build());
    }
    return messages;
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
