package dev.fdrepair.cli.command;

import com.google.common.collect.ImmutableMap;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Deletes one row. */
@Command(name = "delete", description = "Delete one row.")
final class DeleteCommand extends RowCommand {
  @Option(
      names = "--purge",
      description =
          "Also remove the row's values from histories, snapshots, logs and files, for good. Needs the admin role.")
  boolean purges;

  @Override
  int runCommand(FdRepairClient client, Table rows, Key key) {
    boolean isDeleted = purges ? purgeRow(client, rows, key) : rows.delete(key);
    terminal.printResult(
        purges
            ? ImmutableMap.of("deleted", isDeleted, "purged", true)
            : Map.of("deleted", isDeleted),
        (isDeleted ? "Deleted the row with the key " : "No row has the key ")
            + TerminalText.quoteCell(keyText)
            + (purges
                ? ". Its values are purged, and leave the nodes' files within 5 minutes. Earlier backups and exports keep them."
                : "."));
    return ExitCodes.SUCCESS;
  }

  /** Returns whether the row existed directly before. */
  private boolean purgeRow(FdRepairClient client, Table rows, Key key) {
    boolean exists = rows.get(key).isPresent();
    boolean isPurged =
        client
            .getAdminClient()
            .withExpectedTable(ExpectedTable.of(rows.getDescriptor()))
            .purgeRow(table, key.values());
    if (!isPurged) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND,
          "nothing was purged, because no row, snapshot or log of the table has the key "
              + TerminalText.quoteCell(keyText));
    }
    return exists;
  }
}
