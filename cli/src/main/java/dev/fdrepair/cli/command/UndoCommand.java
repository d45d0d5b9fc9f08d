package dev.fdrepair.cli.command;

import com.google.common.base.Strings;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reverts a pass or a load. */
@Command(
    name = "undo",
    description = {
      "Restore the values that a pass rewrote, or the rows and cells that a load changed.",
      "The undo is atomic and logged. Cells that have been written since stay."
    })
final class UndoCommand extends TableCommand {
  @Option(
      names = "--pass",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "The pass's number, as `passes` lists it.")
  @Nullable Integer passNumber;

  @Option(
      names = "--load",
      paramLabel = "N",
      description =
          "The load's number, as `loads` lists it. The rewrites that spread its values are undone too.")
  @Nullable Integer loadNumber;

  @Option(names = "--file", paramLabel = "NAME", description = "With --load, undo only this file.")
  @Nullable String file;

  @Option(
      names = "--dry-run",
      description = "With --load, count and log the changes, but do not make them.")
  boolean isDryRun;

  @Override
  int runCommand(FdRepairClient client) {
    Integer pass = passNumber;
    Integer load = loadNumber;
    if (load != null && pass == null && !Objects.equals(file, "")) {
      return runAndPrintPass(
          client, passes -> passes.startLoadUndo(table, load, Strings.nullToEmpty(file), isDryRun));
    }
    if (pass == null || load != null || file != null || isDryRun) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected either --pass N, or --load N [--file NAME] [--dry-run]");
    }
    return runAndPrintPass(client, passes -> passes.startUndo(table, pass));
  }
}
