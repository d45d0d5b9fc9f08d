package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one pass, or commits a dry run. */
@Command(
    name = "repair",
    description = {
      "Run one repair pass.",
      "The pass continues if this command exits; `abort` cancels it."
    })
final class RepairCommand extends TableCommand {
  @Mixin RepairOptions options;

  @Option(
      names = "--apply",
      paramLabel = "N",
      order = 30,
      converter = PassNumberConverter.class,
      description =
          "Commit exactly what dry run N showed. Refused if the rules have changed, or a load or pass has changed the table.")
  @Nullable Integer dryRunNumber;

  @Override
  int runCommand(FdRepairClient client) {
    PassOptions passOptions = options.toPassOptions();
    if (dryRunNumber == null) {
      return runAndPrintPass(client, passes -> passes.startRepair(table, passOptions));
    }
    if (!passOptions.equals(PassOptions.getDefaultInstance())) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--apply takes no pass options; pass them with --dry-run");
    }
    int appliedPass = dryRunNumber;
    return runAndPrintPass(client, passes -> passes.startApply(table, appliedPass));
  }
}
