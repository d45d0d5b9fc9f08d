package dev.fdrepair.cli.result;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;
import static java.util.stream.Collectors.joining;

import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.admin.proto.GroupSample;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import java.util.ArrayList;
import java.util.List;

/** Describes the results of {@code verify} and {@code check} in a terminal. */
public final class ViolationText {
  private static final int MAX_SAMPLES_PER_RULE = 2;

  private ViolationText() {}

  public static String formatVerify(ViolationReport report) {
    var table = new TextTable("GROUPS", "RULE");
    listViolatedRules(report)
        .forEach(rule -> table.addRow(rule.getViolatingGroups(), rule.getRule()));
    return (report.getViolations() == 0 ? "" : table + "\n") + summarizeReport(report);
  }

  public static String formatCheck(ViolationReport report) {
    List<RuleViolations> rules = listViolatedRules(report);
    List<String> lines = new ArrayList<>();
    rules.forEach(rule -> lines.addAll(describeRule(rule)));
    lines.add(summarizeReport(report));
    for (RuleViolations rule : rules) {
      if (rule.getSuspectedFalse()) {
        lines.add(
            "The rule `%s` looks false: %s of its rows differ from their group's most frequent value."
                .formatted(
                    rule.getRule(),
                    TerminalText.formatShare(
                        (double) rule.getMinorityCells() / rule.getApplicableRows())));
      }
    }
    lines.addAll(PassText.formatSuggestions(report.getSuggestionsList()));
    return TerminalText.joinLines(lines);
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
    return "  " + key + " -> " + CountedValue.formatValues(CountedValue.listValues(group));
  }

  private static List<RuleViolations> listViolatedRules(ViolationReport report) {
    return report.getRulesList().stream().filter(rule -> rule.getViolatingGroups() > 0).toList();
  }

  private static String summarizeReport(ViolationReport report) {
    String scope =
        "%s (%s, %s)."
            .formatted(
                formatCount(report.getRulesCount(), "rule"),
                formatCount(report.getRows(), "row"),
                TerminalText.formatSeconds(report.getSeconds()));
    return report.getViolations() == 0
        ? "No violations of " + scope
        : "%s under %d of %s"
            .formatted(
                formatCount(report.getViolations(), "violating group"),
                listViolatedRules(report).size(),
                scope);
  }
}
