package dev.fdrepair.cli.command;

import dev.fdrepair.cli.export.proto.RowSelection;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the rows that have changed since a cursor. */
@Command(
    name = "changes",
    description = {
      "Write each row that has changed since a cursor, as an upsert or a delete.",
      "The result has the next cursor. `export --json` has the first."
    })
final class ChangesCommand extends TableCommand {
  @Option(
      names = "--since",
      paramLabel = "CURSOR",
      required = true,
      description = "The cursor of an earlier `export` or `changes`.")
  String since;

  @Mixin OutputOptions output;

  record ChangesJson(String output, long rows, String cursor, double seconds) {}

  @Override
  int runCommand(FdRepairClient client) {
    long startNanos = System.nanoTime();
    var selection =
        RowSelection.newBuilder().setChangesSince(ChangeCursor.parseText(since).positions());
    ChangeCursor next = client.openTable(table).fetchCursor();
    // This handle has every column that was written before the cursor.
    Table rows = client.openTable(table);
    try (TableView view = rows.pinVersion()) {
      long rowCount = output.writeRows(client, rows, view, selection.build(), List.of(), terminal);
      var json =
          new ChangesJson(
              output.describePath(),
              rowCount,
              next.toString(),
              (System.nanoTime() - startNanos) / 1e9);
      terminal.printResult(
          json,
          "Wrote %s to %s in %s.\nNext cursor: %s"
              .formatted(
                  TerminalText.formatCount(rowCount, "changed row"),
                  json.output(),
                  TerminalText.formatSeconds(json.seconds()),
                  next));
    }
    return ExitCodes.SUCCESS;
  }
}
