package dev.fdrepair.cli.result;

import dev.fdrepair.client.admin.proto.GroupSample;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON form of the results of {@code verify} and {@code check}. */
public final class ViolationJson {
  private ViolationJson() {}

  public static Object toVerifyJson(ViolationReport report) {
    Map<String, Long> violationsByRule = new LinkedHashMap<>();
    Map<String, Long> approximateViolationsByRule = new LinkedHashMap<>();
    for (RuleViolations rule : report.getRulesList()) {
      (rule.getApproximate() ? approximateViolationsByRule : violationsByRule)
          .put(rule.getRule(), rule.getViolatingGroups());
    }
    return new VerifyJson(
        report.getViolations(),
        report.getRows(),
        report.getSeconds(),
        violationsByRule,
        report.getApproximateViolations(),
        approximateViolationsByRule,
        report.getExceptions(),
        report.getExemptCells(),
        report.getReferencesChanged());
  }

  public static Object toCheckJson(ViolationReport report) {
    return new CheckJson(
        report.getViolations(),
        report.getRows(),
        report.getSeconds(),
        report.getRulesList().stream()
            .map(rule -> toRuleJson(rule, report.getOmitsSamples()))
            .toList(),
        List.copyOf(report.getSuggestionsList()),
        report.getApproximateViolations(),
        report.getExceptions(),
        report.getOmitsForecast(),
        report.getOmitsSamples());
  }

  private static RuleJson toRuleJson(RuleViolations rule, boolean omitsSamples) {
    return new RuleJson(
        rule.getRule(),
        rule.getViolatingGroups(),
        omitsSamples ? null : rule.getApplicableRows(),
        rule.getRowsInViolatingGroups(),
        omitsSamples ? null : rule.getMinorityCells(),
        rule.getSuspectedFalse(),
        List.copyOf(rule.getAbortReasonsList()),
        rule.getApproximate(),
        rule.getReferenceMismatches(),
        omitsSamples ? null : rule.getWhereMatchesNoRow(),
        omitsSamples ? null : rule.getReferenceMatchesNoRow(),
        rule.getSamplesList().stream().map(ViolationJson::toGroupJson).toList());
  }

  private static GroupJson toGroupJson(GroupSample group) {
    return new GroupJson(
        List.copyOf(group.getKeyList()),
        group.getRowCount(),
        CountedValue.listValues(group),
        group.hasReferenceValue() ? group.getReferenceValue() : null);
  }

  record VerifyJson(
      long violations,
      long rows,
      double seconds,
      Map<String, Long> violationsByRule,
      long approximateViolations,
      Map<String, Long> approximateViolationsByRule,
      long exceptions,
      long exemptCells,
      boolean referencesChanged) {}

  record CheckJson(
      long violations,
      long rows,
      double seconds,
      List<RuleJson> rules,
      List<String> suggestions,
      long approximateViolations,
      long exceptions,
      boolean omitsForecast,
      boolean omitsSamples) {}

  record RuleJson(
      String rule,
      long violations,
      @Nullable Long applicableRows,
      long rowsInViolatingGroups,
      @Nullable Long minorityCells,
      boolean suspectedFalse,
      List<String> abortReasons,
      boolean approximate,
      long referenceMismatches,
      @Nullable Boolean whereMatchesNoRow,
      @Nullable Boolean referenceMatchesNoRow,
      List<GroupJson> samples) {}

  record GroupJson(
      List<String> key, long rows, List<CountedValue> values, @Nullable String referenceValue) {}
}
