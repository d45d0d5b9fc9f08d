package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.formats.csv.CsvRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Changes a table's columns and settings. */
@Command(name = "alter", description = "Add columns to a table, or change or show its settings.")
final class AlterCommand extends TableCommand {
  @Option(
      names = "--near-duplicates",
      paramLabel = "allow|refuse",
      description =
          "Whether a load may insert rows that look like stored rows whose keys are written differently. A new table refuses them.")
  @Nullable Policy nearDuplicates;

  @Option(
      names = "--add-columns",
      paramLabel = "COLUMNS",
      description = "Append these columns, which are NULL in all rows.")
  @Nullable String addedColumns;

  enum Policy {
    ALLOW,
    REFUSE
  }

  record SettingsJson(String table, List<String> columns, String nearDuplicates) {}

  @Override
  int runCommand(FdRepairClient client) {
    AdminClient admin = client.getAdminClient();
    List<String> columns =
        (addedColumns == null
                ? admin.getTable(table)
                : admin.addColumns(table, CsvRecords.parseColumnNames(addedColumns)))
            .getSchema()
            .getColumnNamesList();
    if (nearDuplicates != null) {
      admin.setNearDuplicatesAllowed(table, nearDuplicates == Policy.ALLOW);
    }
    String policy =
        TerminalText.formatConstant(
            admin.getLoadHistory(table).getAllowsNearDuplicates() ? Policy.ALLOW : Policy.REFUSE);
    terminal.printResult(
        new SettingsJson(table, columns, policy),
        TerminalText.escapeControls(
            "%s has %s, and its loads %s near duplicates."
                .formatted(table, TerminalText.formatCount(columns.size(), "column"), policy)));
    return ExitCodes.SUCCESS;
  }
}
