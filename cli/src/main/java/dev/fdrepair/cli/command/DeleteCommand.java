package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import java.util.Map;
import picocli.CommandLine.Command;

/** Deletes one row. */
@Command(name = "delete", description = "Delete one row.")
final class DeleteCommand extends RowCommand {
  @Override
  int runCommand(FdRepairClient client, Table rows, Key key) {
    boolean isDeleted = rows.delete(key);
    terminal.printResult(
        Map.of("deleted", isDeleted),
        (isDeleted ? "Deleted the row with the key " : "No row has the key ")
            + TerminalText.quoteCell(keyText)
            + ".");
    return ExitCodes.SUCCESS;
  }
}
