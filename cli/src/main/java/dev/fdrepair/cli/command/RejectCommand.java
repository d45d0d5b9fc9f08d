package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reverts single decisions of a pass, and keeps later passes from repeating them. */
@Command(
    name = "reject",
    description = {
      "Revert decisions of a pass, or remove them from a dry run.",
      "Passes then leave each value until its cell or its determinant changes; see `exceptions`."
    },
    customSynopsis = "fdrepair reject TABLE --pass N --decision ID... [OPTIONS]")
final class RejectCommand extends PassCommand {
  @Option(
      names = "--decision",
      paramLabel = "ID",
      required = true,
      arity = "1..*",
      split = ",",
      converter = DecisionIdConverter.class,
      description = "The ids, as `decisions`, `log` and `explain` show them.")
  List<Long> decisionIds = new ArrayList<>();

  @Override
  int runCommand(FdRepairClient client) {
    return runAndPrintPass(client, passes -> passes.startReject(table, passNumber, decisionIds));
  }
}
