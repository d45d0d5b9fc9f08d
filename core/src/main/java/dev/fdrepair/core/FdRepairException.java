package dev.fdrepair.core;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with an {@link ErrorCode}. Its code and message cross the network unchanged. */
public class FdRepairException extends RuntimeException {
  private final ErrorCode code;

  public FdRepairException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public FdRepairException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Removes the wrappers that futures add, and gives any other failure an error code. */
  public static FdRepairException from(Throwable failure) {
    Throwable cause = failure.getCause();
    return switch (failure) {
      case FdRepairException exception -> exception;
      case CompletionException _, ExecutionException _, UncheckedIOException _ when cause != null ->
          from(cause);
      case IOException _ -> new FdRepairException(ErrorCode.IO_ERROR, failure.toString(), failure);
      case InternalError error when UnreadablePageException.isFailedRead(error) ->
          new UnreadablePageException(error);
      case CancellationException _, InterruptedException _ ->
          new FdRepairException(ErrorCode.ABORTED, "the operation was cancelled", failure);
      default -> new FdRepairException(ErrorCode.INTERNAL, failure.toString(), failure);
    };
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
