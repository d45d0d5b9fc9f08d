package dev.fdrepair.cli;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Json;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.PrintWriter;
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
    printError(failure.getCode(), failure.getMessage());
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

  record ErrorJson(String error, String errorCode, boolean retryable) {}
}
