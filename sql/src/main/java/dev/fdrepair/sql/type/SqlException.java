package dev.fdrepair.sql.type;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.channels.ClosedByInterruptException;
import org.jspecify.annotations.Nullable;

/** An error for the SQL client. Its message can contain cell values, so it is never logged. */
public class SqlException extends RuntimeException {
  private final SqlState state;

  @FormatMethod
  public SqlException(SqlState state, String format, @Nullable Object... arguments) {
    super(format.formatted(arguments));
    this.state = state;
  }

  /** Gives any failure a SQLSTATE. An interrupt is the result of a cancel request. */
  public static SqlException from(Throwable failure) {
    if (failure instanceof SqlException sqlFailure) {
      return sqlFailure;
    }
    FdRepairException cause = FdRepairException.from(failure);
    if (cause.getCause() instanceof InterruptedException
        || cause.getCause() instanceof ClosedByInterruptException) {
      return ofCancellation();
    }
    return new SqlException(SqlState.fromErrorCode(cause.getCode()), "%s", cause.getMessage());
  }

  /** Returns the error of a transaction that has used {@code table} before it was dropped. */
  public static SqlException ofReplacedTable(String table) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the table \"%s\" was dropped or replaced; nothing was written",
        table);
  }

  /** Replaces TABLE_NOT_FOUND with {@link #ofReplacedTable}, and returns any other failure. */
  public static RuntimeException translateMissingTable(RuntimeException failure, String table) {
    return failure instanceof FdRepairException cause
            && cause.getCode() == ErrorCode.TABLE_NOT_FOUND
        ? ofReplacedTable(table)
        : failure;
  }

  public static SqlException ofDivisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static SqlException ofCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  public static SqlException ofUnsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "%s is not supported", feature);
  }

  public static SqlException ofUnsupported(String feature, String advice) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "%s is not supported; %s", feature, advice);
  }

  public SqlState getState() {
    return state;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
