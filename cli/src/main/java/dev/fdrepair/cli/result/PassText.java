package dev.fdrepair.cli.result;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;
import static dev.fdrepair.cli.terminal.TerminalText.formatSeconds;

import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.admin.CommitCounts;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.OperationKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Describes passes in a terminal. */
public final class PassText {
  public static final String SCHEDULE_DISABLED =
      "The schedule is now off; `schedule --every` turns it on again.";

  public static final String UNKNOWN_COUNT = "not yet known";

  private static final int MAX_LISTED_RULES = 10;

  private PassText() {}

  public static String formatProgress(Pass pass) {
    return "pass %d: %s (%s)"
        .formatted(pass.getNumber(), pass.getPhase(), formatSeconds(pass.getSeconds()));
  }

  /** Describes a pass that has ended. */
  public static String formatPass(Pass pass) {
    List<String> lines = new ArrayList<>();
    if (pass.getState() == Pass.State.ABORTED) {
      lines.add(
          "Pass %d aborted and changed nothing: %s"
              .formatted(pass.getNumber(), pass.getAbortReason()));
    } else if (pass.getKind() == OperationKind.UNDO) {
      lines.add(describeUndo(pass));
    } else {
      lines.addAll(describeRepair(pass));
    }
    if (pass.getScheduleDisabled()) {
      lines.add(SCHEDULE_DISABLED);
    }
    return TerminalText.joinLines(lines);
  }

  /** Returns the commands that review and commit a dry run, and nothing for any other pass. */
  public static String formatNextSteps(String table, Pass pass) {
    if (pass.getState() != Pass.State.DRY_RUN) {
      return "";
    }
    List<String> lines =
        new ArrayList<>(
            List.of(
                "",
                "Review: fdrepair report %s --pass %d --output report.html"
                    .formatted(table, pass.getNumber())));
    if (pass.getStatistics().getLimitViolationsCount() == 0) {
      lines.add("Commit: fdrepair repair %s --apply %d".formatted(table, pass.getNumber()));
    }
    return TerminalText.joinLines(lines);
  }

  public static String formatHistory(PassList list) {
    var table =
        new TextTable("PASS", "STATE", "KIND", "STARTED", "TIME", "ROWS", "REWRITES", "DETAIL");
    for (Pass pass : list.getPassesList()) {
      table.addRow(
          (long) pass.getNumber(),
          TerminalText.formatConstant(pass.getState()),
          describeKind(pass),
          TerminalText.formatTime(pass.getStartTimeMillis()),
          formatSeconds(pass.getSeconds()),
          pass.getStatistics().getRows(),
          Objects.requireNonNullElse(CommitCounts.of(pass).rewrites(), UNKNOWN_COUNT),
          pass.getState() == Pass.State.RUNNING ? pass.getPhase() : pass.getAbortReason());
    }
    return (list.getPassesCount() == 0 ? "No passes." : table.toString())
        + "\n"
        + formatSchedule(list.getScheduleIntervalMillis());
  }

  /** Describes a schedule, which is off if {@code intervalMillis} is 0. */
  public static String formatSchedule(long intervalMillis) {
    return intervalMillis == 0
        ? "The schedule is off."
        : "A pass starts every "
            + Quantities.formatDuration(Duration.ofMillis(intervalMillis))
            + ".";
  }

  public static String describeKind(Pass pass) {
    if (pass.getKind() == OperationKind.UNDO) {
      return "undo of pass " + pass.getUndonePass();
    }
    return pass.getStatistics().getIncremental() ? "incremental repair" : "repair";
  }

  static List<String> formatSuggestions(List<String> suggestions) {
    if (suggestions.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(
                "", "These values look like placeholders. If they are, add to the rules file:"),
            suggestions.stream().map(line -> "  " + line))
        .toList();
  }

  private static String describeUndo(Pass pass) {
    String counts =
        pass.getCountsPending()
            ? "the number of restored cells is " + UNKNOWN_COUNT
            : "%s restored, %s skipped because of later changes"
                .formatted(
                    formatCount(pass.getStatistics().getRewrites(), "cell"),
                    formatCount(pass.getStatistics().getCellsSkipped()));
    return "Pass %d undid pass %d in %s: %s."
        .formatted(
            pass.getNumber(), pass.getUndonePass(), formatSeconds(pass.getSeconds()), counts);
  }

  private static List<String> describeRepair(Pass pass) {
    PassStatistics statistics = pass.getStatistics();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Pass %d %s in %s: %s in %s, %s set to NULL."
            .formatted(
                pass.getNumber(),
                pass.getState() == Pass.State.DRY_RUN ? "finished as a dry run" : "committed",
                formatSeconds(pass.getSeconds()),
                formatCount(statistics.getRewrites(), "rewrite"),
                formatCount(statistics.getRows(), "row"),
                formatCount(statistics.getCellsNulled(), "cell")));
    if (statistics.getClientEditsRewritten() > 0) {
      lines.add(
          "It rewrites "
              + formatCount(statistics.getClientEditsRewritten(), "client edit")
              + "; a `prefer edits` rule would keep them.");
    }
    lines.addAll(formatTopRules(statistics.getRewritesByRuleList()));
    statistics
        .getLimitViolationsList()
        .forEach(
            violation -> Collections.addAll(lines, "", "Over the rewrite limit: " + violation));
    lines.addAll(formatSuggestions(statistics.getSuggestionsList()));
    return lines;
  }

  private static List<String> formatTopRules(List<NamedCount> rules) {
    if (rules.isEmpty()) {
      return List.of();
    }
    var table = new TextTable("REWRITES", "RULE");
    rules.stream()
        .limit(MAX_LISTED_RULES)
        .forEach(rule -> table.addRow(rule.getCount(), rule.getName()));
    if (rules.size() > MAX_LISTED_RULES) {
      table.addRow(
          rules.stream().skip(MAX_LISTED_RULES).mapToLong(NamedCount::getCount).sum(),
          formatCount(rules.size() - MAX_LISTED_RULES, "other rule"));
    }
    return ("\n" + table).lines().toList();
  }
}
