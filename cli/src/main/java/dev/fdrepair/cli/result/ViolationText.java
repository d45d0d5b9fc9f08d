package dev.fdrepair.cli.result;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;
import static java.util.stream.Collectors.joining;

import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.admin.proto.GroupSample;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Describes the results of {@code verify} and {@code check} in a terminal. */
public final class ViolationText {
  private static final int MAX_SAMPLES_PER_RULE = 2;

  private ViolationText() {}

  public static String formatVerify(ViolationReport report) {
    var table = new TextTable("GROUPS", "RULE");
    listViolatedRules(report)
        .forEach(rule -> table.addRow(rule.getViolatingGroups(), rule.getRule()));
    return (listViolatedRules(report).isEmpty() ? "" : table + "\n")
        + TerminalText.joinLines(summarizeReport(report));
  }

  public static String formatCheck(ViolationReport report) {
    if (report.getOmitsSamples()) {
      return formatVerify(report)
          + "\nSamples and false-rule warnings are omitted: they exceed the nodes' memory budget.\n";
    }
    List<RuleViolations> rules = listViolatedRules(report);
    List<String> lines = new ArrayList<>();
    rules.forEach(rule -> lines.addAll(describeRule(rule)));
    lines.addAll(summarizeReport(report));
    for (RuleViolations rule : report.getRulesList()) {
      if (rule.getSuspectedFalse()) {
        Collections.addAll(
            lines, "", "The rule `%s` looks false. A pass would abort:".formatted(rule.getRule()));
        rule.getAbortReasonsList().forEach(reason -> lines.add("  " + reason));
      }
      if (rule.getReferenceMatchesNoRow()) {
        lines.add("");
        lines.addAll(describeUnmatchedReference(rule));
      }
      if (rule.getWhereMatchesNoRow()) {
        Collections.addAll(
            lines,
            "",
            "The `where` of rule `%s` matches no row. Values are compared as exact text."
                .formatted(rule.getRule()));
      }
    }
    if (report.getOmitsForecast()) {
      Collections.addAll(
          lines, "", "A pass would abort: these violations exceed the nodes' memory budget.");
    }
    lines.addAll(PassText.formatSuggestions(report.getSuggestionsList()));
    return TerminalText.joinLines(lines);
  }

  public static List<String> describeUnmatchedReference(RuleViolations rule) {
    return List.of(
        "The reference table of rule `%s` matches no row.".formatted(rule.getRule()),
        "Keys are compared as exact text, and `where` also filters the reference table.");
  }

  private static List<String> describeRule(RuleViolations rule) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: %s with %s, %s"
            .formatted(
                rule.getRule(),
                formatCount(rule.getViolatingGroups(), "group"),
                formatCount(rule.getRowsInViolatingGroups(), "row"),
                formatCount(rule.getMinorityCells(), "minority cell")));
    rule.getSamplesList().stream()
        .limit(MAX_SAMPLES_PER_RULE)
        .map(ViolationText::describeGroup)
        .forEach(lines::add);
    lines.add("");
    return lines;
  }

  private static String describeGroup(GroupSample group) {
    String key = group.getKeyList().stream().map(TerminalText::quoteCell).collect(joining(", "));
    String reference =
        group.hasReferenceValue()
            ? "; the reference has " + TerminalText.quoteCell(group.getReferenceValue())
            : "";
    return "  "
        + key
        + " -> "
        + CountedValue.formatValues(CountedValue.listValues(group))
        + reference;
  }

  private static List<RuleViolations> listViolatedRules(ViolationReport report) {
    return report.getRulesList().stream().filter(rule -> rule.getViolatingGroups() > 0).toList();
  }

  private static List<String> summarizeReport(ViolationReport report) {
    String scope =
        "%s (%s, %s)."
            .formatted(
                formatCount(report.getRulesCount(), "rule"),
                formatCount(report.getRows(), "row"),
                TerminalText.formatSeconds(report.getSeconds()));
    long violatedRuleCount =
        listViolatedRules(report).stream().filter(rule -> !rule.getApproximate()).count();
    List<String> lines = new ArrayList<>();
    lines.add(
        report.getViolations() == 0
            ? "No violations of " + scope
            : "%s under %d of %s"
                .formatted(
                    formatCount(report.getViolations(), "violating group"),
                    violatedRuleCount,
                    scope));
    if (report.getApproximateViolations() > 0) {
      lines.add(
          "Not counted: %s under approximate rules."
              .formatted(formatCount(report.getApproximateViolations(), "violating group")));
    }
    if (report.getExceptions() > 0) {
      lines.add(
          "Not counted: %s under %s."
              .formatted(
                  formatCount(report.getExemptCells(), "cell"),
                  formatCount(report.getExceptions(), "exception")));
    }
    if (report.getReferencesChanged()) {
      lines.add(
          "The reference tables have changed since the pass, so the rows were not compared with them.");
    }
    return lines;
  }
}
