package dev.fdrepair.cli.terminal;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.core.ErrorCode;

/** The process exit codes of all commands. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int VIOLATIONS_FOUND = 1;
  public static final int BAD_INPUT = 2;
  public static final int ABORTED_OR_UNAVAILABLE = 3;

  private ExitCodes() {}

  public static int getExitCode(Pass pass) {
    return pass.getState() == Pass.State.ABORTED ? ABORTED_OR_UNAVAILABLE : SUCCESS;
  }

  public static int getExitCode(ViolationReport report) {
    return report.getViolations() > 0 ? VIOLATIONS_FOUND : SUCCESS;
  }

  public static int getExitCode(ErrorCode code) {
    return switch (code) {
      case INVALID_INPUT,
          INVALID_RULES,
          UNKNOWN_COLUMN,
          DUPLICATE_KEY,
          TABLE_NOT_FOUND,
          TABLE_EXISTS,
          NOT_FOUND,
          LIMIT_EXCEEDED,
          UNSUPPORTED,
          FAILED_PRECONDITION,
          VERSION_EXPIRED,
          UNAUTHENTICATED,
          PERMISSION_DENIED ->
          BAD_INPUT;
      case ABORTED,
          FENCED,
          SHARD_SPLIT,
          TABLE_LOCKED,
          NOT_LEADER,
          OVERLOADED,
          UNAVAILABLE,
          CONNECTION_LOST,
          TIMEOUT,
          OUTCOME_UNKNOWN,
          CORRUPT_DATA,
          IO_ERROR,
          INTERNAL ->
          ABORTED_OR_UNAVAILABLE;
    };
  }
}
