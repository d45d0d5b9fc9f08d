package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.BackupView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates tables from a backup. */
@Command(
    name = "restore",
    description = {
      "Restore tables from a backup into a running cluster that lacks them.",
      "The cluster must have the backup's shard count."
    },
    footer = BackupLocations.FOOTER)
final class RestoreCommand extends ClientCommand {
  @Option(
      names = "--input",
      paramLabel = "URI",
      required = true,
      description = BackupLocations.DESCRIPTION)
  String uri;

  @Option(names = "--backup", paramLabel = "ID", description = "Default: the latest.")
  String backupId = "";

  @Option(
      names = "--table",
      paramLabel = "T",
      description = "Restore only this table. Can be repeated.")
  List<String> tables = new ArrayList<>();

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Give the only table this name, and no schedule.")
  String newName = "";

  @Override
  int runCommand(FdRepairClient client) {
    BackupJobStatus status =
        client
            .getBackupClient()
            .restoreBackup(
                BackupLocations.parseLocation(uri),
                RestoreOptions.newBuilder()
                    .setBackupId(backupId)
                    .addAllTables(tables)
                    .setNewName(newName)
                    .build(),
                progress -> terminal.printProgress(BackupView.formatProgress(progress)));
    terminal.printResult(BackupView.toJobJson(status), BackupView.formatRestore(status));
    return ExitCodes.SUCCESS;
  }
}
