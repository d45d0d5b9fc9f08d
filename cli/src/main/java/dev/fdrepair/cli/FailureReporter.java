package dev.fdrepair.cli;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Json;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.load.BadRowsException;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Prints a command's failure on stderr, and with {@code --json} also as an object on stdout. */
record FailureReporter(PrintWriter stdout, PrintWriter stderr, boolean isJson) {
  int reportUsageError(ParameterException failure) {
    printError(
        ErrorCode.INVALID_INPUT, String.valueOf(failure.getMessage()).replaceFirst("^Error: ", ""));
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, stderr);
    stderr.println(
        "Run `"
            + failure.getCommandLine().getCommandSpec().qualifiedName()
            + " --help` for usage.");
    return ExitCodes.BAD_INPUT;
  }

  int reportFailure(Exception cause) {
    FdRepairException failure = FdRepairException.from(cause);
    if (failure instanceof BadRowsException badRows) {
      printBadRows(badRows);
    } else {
      printError(failure.getCode(), failure.getMessage());
    }
    if (failure.getCode() == ErrorCode.INTERNAL) {
      cause.printStackTrace(stderr);
    }
    return ExitCodes.getExitCode(failure.getCode());
  }

  /** A command that has already failed keeps its {@code exitCode}. */
  int reportOutputError(int exitCode) {
    if (exitCode >= ExitCodes.BAD_INPUT) {
      return exitCode;
    }
    stderr.println(
        "fdrepair: the command has completed, but its standard output could not be written");
    return ExitCodes.getExitCode(ErrorCode.IO_ERROR);
  }

  private void printError(ErrorCode code, String message) {
    stderr.println("fdrepair: " + TerminalText.escapeControls(message));
    if (isJson) {
      stdout.println(Json.formatObject(new ErrorJson(message, code.name(), code.isRetryable())));
    }
  }

  private void printBadRows(BadRowsException failure) {
    failure
        .getMessage()
        .lines()
        .forEach(line -> stderr.println("fdrepair: " + TerminalText.escapeControls(line)));
    if (isJson) {
      List<BadRowJson> rows =
          failure.getFirstRows().stream()
              .map(row -> new BadRowJson(row.file(), row.line(), row.cause()))
              .toList();
      stdout.println(
          Json.formatObject(
              new BadRowsJson(failure.getMessage(), failure.getCode().name(), false, rows)));
    }
  }

  record BadRowJson(String file, long line, String cause) {}

  record BadRowsJson(String error, String errorCode, boolean retryable, List<BadRowJson> badRows) {}

  record ErrorJson(String error, String errorCode, boolean retryable) {}
}
