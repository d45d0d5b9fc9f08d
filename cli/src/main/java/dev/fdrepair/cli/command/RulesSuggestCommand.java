package dev.fdrepair.cli.command;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;

import com.google.common.base.Strings;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.discovery.RuleSuggester;
import dev.fdrepair.client.discovery.RuleSuggester.Suggestion;
import java.util.List;
import picocli.CommandLine.Command;

/** Prints a rules file that the table's rows support. */
@Command(
    name = "suggest",
    description = {
      "Print a rules file of the dependencies that the rows support.",
      "Changes nothing. Try it with `check --rules` and `repair --dry-run --rules`."
    })
final class RulesSuggestCommand extends TableCommand {
  private static final int COMMENT_COLUMN = 44;

  @Override
  int runCommand(FdRepairClient client) {
    List<Suggestion> suggestions =
        new RuleSuggester(client, table)
            .suggestRules(phase -> terminal.printProgress("suggest: " + phase));
    var text =
        new StringBuilder(
            suggestions.isEmpty()
                ? "# The rows support no rule.\n"
                : "# A dependency can hold by chance. Delete those that must not decide a repair.\n");
    for (Suggestion suggestion : suggestions) {
      text.append(
              Strings.padEnd(
                  (suggestion.hasManyExceptions() ? "# " : "") + suggestion.rule(),
                  COMMENT_COLUMN,
                  ' '))
          .append(
              " # %s of %s differ from their group, in %s\n"
                  .formatted(
                      formatCount(suggestion.minorityRows()),
                      formatCount(suggestion.rows(), "row"),
                      formatCount(suggestion.violatingGroups(), "group")));
    }
    terminal.printDocument(new SuggestionsJson(text.toString(), suggestions), text.toString());
    return ExitCodes.SUCCESS;
  }

  record SuggestionsJson(String text, List<Suggestion> rules) {}
}
