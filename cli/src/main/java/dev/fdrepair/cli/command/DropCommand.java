package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Deletes a table. */
@Command(name = "drop", description = "Delete a table with its rules and rewrite logs.")
final class DropCommand extends TableCommand {
  @Option(names = "--yes", description = "Confirm the deletion, which cannot be undone.")
  boolean isConfirmed;

  @Override
  int runCommand(FdRepairClient client) {
    if (!isConfirmed) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "a drop cannot be undone; pass --yes to confirm it");
    }
    client.getAdminClient().dropTable(table);
    terminal.printResult(
        Map.of("dropped", table), "Dropped " + TerminalText.escapeControls(table) + ".");
    return ExitCodes.SUCCESS;
  }
}
