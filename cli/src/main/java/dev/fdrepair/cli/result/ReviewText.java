package dev.fdrepair.cli.result;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.DecisionLine;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Describes decisions and exceptions in a terminal. */
public final class ReviewText {
  private ReviewText() {}

  /** Lists the first {@code limit} of {@code decisions}, and says so if there are more. */
  public static String formatDecisions(Iterator<DecisionLine> decisions, int limit) {
    if (!decisions.hasNext()) {
      return "No decisions.";
    }
    var table =
        new TextTable("ID", "CONFIDENCE", "CELLS", "RULE", "KEY", "CHOSEN", "SECOND BEST", "NOTES");
    Iterators.limit(decisions, limit)
        .forEachRemaining(decision ->
            table.addRow(
                decision.id(),
                TerminalText.formatConfidence(decision.confidence()),
                decision.rewrites(),
                decision.rule(),
                TerminalText.escapeInvisible(decision.formatKey()),
                TerminalText.escapeInvisible(DecisionLine.formatValues(decision.chosen())),
                TerminalText.escapeInvisible(DecisionLine.formatValues(decision.secondBest())),
                String.join(", ", listNotes(decision))));
    return table
        + (decisions.hasNext()
            ? "\nThese are the %s with the greatest expected damage. Pass --limit or --output for more."
                .formatted(formatCount(limit, "decision"))
            : "");
  }

  /** Returns what makes {@code decision} worth a person's attention, apart from its confidence. */
  public static List<String> listNotes(DecisionLine decision) {
    List<String> notes = new ArrayList<>();
    if (decision.rewrites() == 0) {
      notes.add("withheld");
    }
    if (decision.tie()) {
      notes.add("tie");
    }
    if (decision.editsOverruled() > 0) {
      notes.add("overrules " + formatCount(decision.editsOverruled(), "edit"));
    }
    if (decision.editsSpread() > 0) {
      notes.add("spreads an edit to " + formatCount(decision.editsSpread(), "cell"));
    }
    if (decision.cellsNulled() > 0) {
      notes.add("sets " + formatCount(decision.cellsNulled(), "cell") + " to NULL");
    }
    return notes;
  }

  public static String formatExceptions(List<ExceptionView> exceptions) {
    var table = new TextTable("ID", "KEY", "COLUMN", "VALUE");
    for (ExceptionView exception : exceptions) {
      exception
          .cells()
          .forEach(cell ->
              table.addRow(
                  exception.id(),
                  String.join(",", cell.key()),
                  cell.column(),
                  TerminalText.quoteCell(cell.value())));
      if (exception.cellCount() > exception.cells().size()) {
        table.addRow(
            exception.id(),
            "",
            "",
            "and " + formatCount(exception.cellCount() - exception.cells().size(), "more cell"));
      }
    }
    return exceptions.isEmpty() ? "No exceptions." : table.toString();
  }

  public static String formatResolutions(List<ResolutionView> resolutions) {
    var table = new TextTable("PASS", "TIME", "RULE", "KEY", "VALUE", "INACTIVE BECAUSE");
    for (ResolutionView resolution : resolutions) {
      table.addRow(
          (long) resolution.pass(),
          resolution.time(),
          resolution.rule(),
          quoteKey(resolution.key()),
          TerminalText.quoteCell(resolution.value()),
          Strings.nullToEmpty(resolution.inactiveReason()));
    }
    return resolutions.isEmpty() ? "No resolutions." : table.toString();
  }

  static String quoteKey(List<String> key) {
    return String.join(", ", Lists.transform(key, TerminalText::quoteCell));
  }
}
