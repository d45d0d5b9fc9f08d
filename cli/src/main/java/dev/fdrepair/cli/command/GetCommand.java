package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Table;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Prints one row. */
@Command(
    name = "get",
    description = {"Print one row.", "Exits with 2 if it does not exist."})
final class GetCommand extends RowCommand {
  @Override
  int runCommand(FdRepairClient client, Table rows, Key key) {
    Optional<Row> row = rows.get(key);
    if (row.isEmpty()) {
      terminal.printResult(
          new RowJson(false, null), "No row has the key " + TerminalText.quoteCell(keyText) + ".");
      return ExitCodes.BAD_INPUT;
    }
    Map<String, @Nullable String> cells = row.get().toMap();
    var text = new TextTable("COLUMN", "VALUE");
    cells.forEach((column, value) -> text.addRow(column, TerminalText.quoteCell(value)));
    terminal.printResult(new RowJson(true, cells), text.toString());
    return ExitCodes.SUCCESS;
  }

  record RowJson(boolean found, @Nullable Map<String, @Nullable String> row) {}
}
