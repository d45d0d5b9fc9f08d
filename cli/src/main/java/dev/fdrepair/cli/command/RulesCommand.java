package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.HelpOption;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.rules.RulesParser;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stores and shows a table's rules. */
@Command(
    name = "rules",
    description = "Set, show or suggest a table's rules.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {RulesSetCommand.class, RulesShowCommand.class, RulesSuggestCommand.class})
final class RulesCommand {
  @Mixin HelpOption help;

  /** Returns the statements of {@code rules} in canonical form. */
  static List<String> listStatements(RulesVersion rules, Schema schema) {
    return RulesFormatter.formatStatements(
        RulesParser.parseRules("rules version " + rules.getVersion(), rules.getText(), schema),
        schema);
  }
}
