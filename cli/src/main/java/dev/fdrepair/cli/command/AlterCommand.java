package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Changes a table's settings. */
@Command(
    name = "alter",
    description = "Change a table's settings, or without an option, show them.")
final class AlterCommand extends TableCommand {
  @Option(
      names = "--near-duplicates",
      paramLabel = "allow|refuse",
      description =
          "Whether a load may insert rows that look like stored rows whose keys are written differently. A new table refuses them.")
  @Nullable Policy nearDuplicates;

  enum Policy {
    ALLOW,
    REFUSE
  }

  record SettingsJson(String table, String nearDuplicates) {}

  @Override
  int runCommand(FdRepairClient client) {
    AdminClient admin = client.getAdminClient();
    if (nearDuplicates != null) {
      admin.setNearDuplicatesAllowed(table, nearDuplicates == Policy.ALLOW);
    }
    String policy =
        TerminalText.formatConstant(
            admin.getLoadHistory(table).getAllowsNearDuplicates() ? Policy.ALLOW : Policy.REFUSE);
    terminal.printResult(
        new SettingsJson(table, policy),
        "Loads into %s %s near duplicates.".formatted(TerminalText.escapeControls(table), policy));
    return ExitCodes.SUCCESS;
  }
}
