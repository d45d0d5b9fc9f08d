package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.core.rules.RulesParser;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a table's rules. */
@Command(name = "show", description = "Print a table's rules.")
final class RulesShowCommand extends TableCommand {
  @Option(
      names = "--pass",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "Print the rules that pass N used.")
  int passNumber;

  @Override
  int runCommand(FdRepairClient client) {
    RulesVersion rules = client.getAdminClient().getRules(table, passNumber);
    String text = rules.getVersion() == 0 ? "# The table has no rules." : rules.getText();
    // A backup must stay within the limit of `rules set`.
    if (!text.endsWith("\n") && text.length() < RulesParser.MAX_TEXT_LENGTH) {
      text += "\n";
    }
    terminal.printDocument(
        new RulesJson(
            rules.getVersion(),
            RulesCommand.listStatements(rules, fetchSchema(client)),
            rules.getText()),
        text);
    return ExitCodes.SUCCESS;
  }

  record RulesJson(int version, List<String> rules, String text) {}
}
