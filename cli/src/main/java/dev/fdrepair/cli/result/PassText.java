package dev.fdrepair.cli.result;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;
import static dev.fdrepair.cli.terminal.TerminalText.formatSeconds;

import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.admin.CommitCounts;
import dev.fdrepair.client.admin.Loads;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.load.proto.LoadUndoCounts;
import dev.fdrepair.core.rules.Rule;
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
    } else {
      lines.addAll(
          switch (PassKind.of(pass)) {
            case REPAIR -> describeRepair(pass);
            case UNDO -> List.of(describeRestoration(pass, "undid"));
            case UNDO_LOAD -> List.of(describeLoadUndo(pass));
            case RESOLVE -> describeResolve(pass);
            case DELETE_RESOLUTION ->
                List.of(
                    "Pass %d deleted the resolution of pass %d. Repairs now decide its group like any other."
                        .formatted(pass.getNumber(), pass.getDeletedResolution()));
            case REJECT ->
                List.of(
                    describeRestoration(pass, "rejected " + describeRejected(pass) + " of"),
                    describeExceptions(pass));
            case DELETE_EXCEPTIONS ->
                List.of(
                    "Pass %d deleted %s. The next repair decides these cells again."
                        .formatted(
                            pass.getNumber(),
                            formatCount(pass.getReviewedDecisionIdsCount(), "exception")));
          });
    }
    if (pass.getScheduleDisabled()) {
      lines.add(SCHEDULE_DISABLED);
    }
    return TerminalText.joinLines(lines);
  }

  private static String describeRejected(Pass reject) {
    return reject.hasRejectedMaxConfidence()
        ? "the decisions up to confidence " + reject.getRejectedMaxConfidence()
        : formatCount(reject.getReviewedDecisionIdsCount(), "decision");
  }

  private static List<String> describeResolve(Pass pass) {
    Resolution resolution = pass.getResolution();
    return List.of(
        "Pass %d resolved %s for %s as %s: %s."
            .formatted(
                pass.getNumber(),
                resolution.getRule(),
                ReviewText.quoteKey(resolution.getKeyList()),
                TerminalText.quoteCell(resolution.getValue()),
                pass.getCountsPending()
                    ? "the number of rewrites is " + UNKNOWN_COUNT
                    : formatCount(pass.getStatistics().getRewrites(), "rewrite")),
        "Every repair now gives the group this value; see `resolutions`.");
  }

  private static String describeExceptions(Pass reject) {
    long skippedCount = reject.getStatistics().getCellsSkipped();
    if (skippedCount == 0
        && reject.getStatistics().getRewritesSuperseded() == 0
        && !reject.getCountsPending()) {
      return "Passes now leave each of these values until its cell or its determinant changes.";
    }
    return ("No exception was recorded for %s: a write or a later pass has changed the row."
            + " `exceptions` lists the values that passes now leave.")
        .formatted(
            skippedCount == 0
                ? "any skipped or superseded cell"
                : formatCount(skippedCount, "skipped cell"));
  }

  /** Returns the commands that review a pass that needs it, and that commit a dry run. */
  public static String formatNextSteps(String table, Pass pass) {
    boolean isDryRun = pass.getState() == Pass.State.DRY_RUN;
    boolean needsReview =
        pass.getState() == Pass.State.COMMITTED && !describeRisks(pass.getStatistics()).isEmpty();
    if (pass.hasLoadUndo() || (!isDryRun && !needsReview)) {
      return "";
    }
    List<String> lines =
        new ArrayList<>(
            List.of(
                "",
                "Review: fdrepair report %s --pass %d --output report.html"
                    .formatted(table, pass.getNumber()),
                "        fdrepair decisions %s --pass %d".formatted(table, pass.getNumber())));
    if (pass.getOptions().hasTrialRules()) {
      lines.add(
          "The table's rules are unchanged. To commit, set these with `rules set`, and repair again.");
    } else if (isDryRun && pass.getStatistics().getLimitViolationsCount() == 0) {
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
    return switch (PassKind.of(pass)) {
      case REPAIR ->
          pass.getOptions().hasTrialRules()
              ? "trial of rules"
              : pass.getStatistics().getIncremental() ? "incremental repair" : "repair";
      case UNDO -> "undo of pass " + pass.getUndonePass();
      case UNDO_LOAD -> "undo of " + describeUndoneLoad(pass);
      case REJECT -> "reject from pass " + pass.getUndonePass();
      case DELETE_EXCEPTIONS -> "deletion of exceptions";
      case RESOLVE -> "resolve";
      case DELETE_RESOLUTION -> "deletion of resolution " + pass.getDeletedResolution();
    };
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

  private static String describeUndoneLoad(Pass pass) {
    return Loads.describeLoad(pass.getLoadUndo().getLoad(), pass.getLoadUndo().getFile());
  }

  private static String describeLoadUndo(Pass pass) {
    LoadUndoCounts rows = pass.getStatistics().getLoadUndo();
    String counts =
        pass.getCountsPending()
            ? "the counts are " + UNKNOWN_COUNT
            : "%s restored, of which passes had rewritten %s; %s deleted and %s restored; %s and %s skipped because of later writes"
                .formatted(
                    formatCount(pass.getStatistics().getRewrites(), "cell"),
                    formatCount(rows.getRevertedRewrites()),
                    formatCount(rows.getDeletedRows(), "row"),
                    formatCount(rows.getRestoredRows()),
                    formatCount(pass.getStatistics().getCellsSkipped(), "cell"),
                    formatCount(rows.getSkippedRows(), "row"));
    return "Pass %d %s %s in %s: %s."
        .formatted(
            pass.getNumber(),
            pass.getState() == Pass.State.DRY_RUN
                ? "changed nothing as a dry run. It would undo"
                : "undid",
            describeUndoneLoad(pass),
            formatSeconds(pass.getSeconds()),
            counts);
  }

  private static String describeRestoration(Pass pass, String action) {
    boolean hasCounts =
        pass.getCountsPending()
            || pass.getStatistics().getRewrites() + pass.getStatistics().getCellsSkipped() > 0;
    if (!hasCounts && PassKind.of(pass) == PassKind.REJECT) {
      return "Pass %d %s pass %d; the cells keep their old values."
          .formatted(pass.getNumber(), action, pass.getUndonePass());
    }
    String counts =
        pass.getCountsPending()
            ? "the number of restored cells is " + UNKNOWN_COUNT
            : "%s restored, %s skipped because of later changes"
                .formatted(
                    formatCount(pass.getStatistics().getRewrites(), "cell"),
                    formatCount(pass.getStatistics().getCellsSkipped()));
    return "Pass %d %s pass %d in %s: %s."
        .formatted(
            pass.getNumber(),
            action,
            pass.getUndonePass(),
            formatSeconds(pass.getSeconds()),
            counts);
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
    lines.addAll(describeRisks(statistics));
    lines.addAll(formatTopRules(statistics.getRewritesByRuleList()));
    statistics
        .getLimitViolationsList()
        .forEach(
            violation -> Collections.addAll(lines, "", "Over the rewrite limit: " + violation));
    statistics
        .getSuspectedFalseRulesList()
        .forEach(message -> Collections.addAll(lines, "", "Warning: " + message));
    lines.addAll(formatSuggestions(statistics.getSuggestionsList()));
    return lines;
  }

  /** Returns a line for each kind of decision that a person should look at. */
  private static List<String> describeRisks(PassStatistics statistics) {
    List<String> lines = new ArrayList<>();
    if (statistics.getUncertainDecisions() > 0) {
      lines.add(
          "Confidence is below %s for %s of %s."
              .formatted(
                  Rule.MIN_APPROXIMATE_CONFIDENCE,
                  formatCount(statistics.getUncertainDecisions()),
                  formatCount(statistics.getDecisions(), "decision")));
    }
    if (statistics.getTies() > 0) {
      lines.add(
          "It breaks %s, where another repair is just as probable."
              .formatted(formatCount(statistics.getTies(), "tie")));
    }
    if (statistics.getClientEditsRewritten() > 0) {
      lines.add(
          "It overrules " + formatCount(statistics.getClientEditsRewritten(), "client edit") + ".");
    }
    if (statistics.getEditsSpread() > 0) {
      lines.add(
          "It spreads client edits to " + formatCount(statistics.getEditsSpread(), "cell") + ".");
    }
    if (statistics.getWithheldDecisions() > 0) {
      lines.add(
          "It leaves %s under approximate rules for review."
              .formatted(formatCount(statistics.getWithheldDecisions(), "conflict")));
    }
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
