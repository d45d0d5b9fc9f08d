package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import picocli.CommandLine.Command;

/** Restores the cells that a pass rewrote. */
@Command(
    name = "undo",
    description = {
      "Restore the values that a pass rewrote.",
      "The undo is atomic and logged. Cells that have changed since the pass stay."
    })
final class UndoCommand extends PassCommand {

  @Override
  int runCommand(FdRepairClient client) {
    return runAndPrintPass(client, passes -> passes.startUndo(table, passNumber));
  }
}
