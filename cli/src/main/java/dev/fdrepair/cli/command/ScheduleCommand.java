package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.PassJson;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Turns a table's schedule on or off. */
@Command(
    name = "schedule",
    description = {"Run passes continuously.", "`rules set` and `undo` turn the schedule off."})
final class ScheduleCommand extends TableCommand {
  @Option(
      names = "--every",
      paramLabel = "D",
      description = "The time between the starts of two passes, such as 30s or 1h.")
  Duration interval = Duration.ZERO;

  @Option(names = "--off", description = "Turn the schedule off.")
  boolean isOff;

  @Override
  int runCommand(FdRepairClient client) {
    if (isOff != interval.isZero()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "pass either --every D or --off");
    }
    client.getPassClient().setSchedule(table, interval);
    terminal.printResult(
        PassJson.toScheduleJson(interval.toMillis()), PassText.formatSchedule(interval.toMillis()));
    return ExitCodes.SUCCESS;
  }
}
