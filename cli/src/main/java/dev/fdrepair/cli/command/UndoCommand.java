package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Restores the cells that a pass rewrote. */
@Command(
    name = "undo",
    description = {
      "Restore the values that a pass rewrote.",
      "The undo is atomic and logged. Cells that have changed since the pass stay."
    })
final class UndoCommand extends TableCommand {
  @Option(
      names = "--pass",
      paramLabel = "N",
      required = true,
      converter = PassNumberConverter.class,
      description = "The pass to undo.")
  int passNumber;

  @Override
  int runCommand(FdRepairClient client) {
    PassClient passes = client.getPassClient();
    return awaitAndPrintPass(passes, passes.startUndo(table, passNumber));
  }
}
