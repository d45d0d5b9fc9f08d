package dev.fdrepair.cli.process;

import ch.qos.logback.classic.pattern.ThrowableHandlingConverter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import com.google.common.base.Throwables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;

/**
 * Formats the stack traces in a log without the messages that could quote a cell, because a purge
 * cannot remove a value from there. The caller of a failed request still gets the message.
 */
final class StackTraceConverter extends ThrowableHandlingConverter {
  /** These report bad input by its value, or wrap an arbitrary exception's message. */
  private static final Set<ErrorCode> CODES_WITH_CELLS =
      EnumSet.of(
          ErrorCode.INVALID_INPUT,
          ErrorCode.INVALID_RULES,
          ErrorCode.DUPLICATE_KEY,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.FAILED_PRECONDITION,
          ErrorCode.ABORTED,
          ErrorCode.INTERNAL);

  @Override
  public String convert(ILoggingEvent event) {
    if (!(event.getThrowableProxy() instanceof ThrowableProxy proxy)) {
      return "";
    }
    var text = new StringBuilder();
    for (Throwable cause : Throwables.getCausalChain(proxy.getThrowable())) {
      text.append(text.isEmpty() ? "" : "Caused by: ").append(describeFailure(cause)).append('\n');
      for (StackTraceElement frame : cause.getStackTrace()) {
        text.append("\tat ").append(frame).append('\n');
      }
    }
    return text.toString();
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case FdRepairException error when CODES_WITH_CELLS.contains(error.getCode()) ->
          error.getClass().getName() + ": " + error.getCode();
      case FdRepairException _, IOException _, VirtualMachineError _, LinkageError _ ->
          failure.toString();
      default -> failure.getClass().getName();
    };
  }
}
