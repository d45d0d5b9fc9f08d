package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import picocli.CommandLine.Option;

/** A command whose arguments are a table and one of its passes. */
abstract class PassCommand extends TableCommand {
  @Option(
      names = "--pass",
      paramLabel = "N",
      required = true,
      converter = PassNumberConverter.class,
      description = "The pass's number, as `passes` lists it.")
  int passNumber;

  PassLog openLog(FdRepairClient client) {
    return PassLog.openLog(client, client.openTable(table), passNumber);
  }
}
