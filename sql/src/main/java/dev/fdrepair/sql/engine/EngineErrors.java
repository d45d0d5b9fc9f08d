package dev.fdrepair.sql.engine;

import com.google.common.collect.ImmutableMap;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.Map;

/** Gives DuckDB's errors, which have only a message, PostgreSQL's codes. */
final class EngineErrors {
  /** The first part that a message contains decides. */
  private static final ImmutableMap<String, SqlState> STATES_BY_MESSAGE_PART =
      ImmutableMap.<String, SqlState>builder()
          .put("Invalid Input Error: Division by zero", SqlState.DIVISION_BY_ZERO)
          .put("Invalid Input Error: More than one row", SqlState.CARDINALITY_VIOLATION)
          .put("Max expression depth limit", SqlState.PROGRAM_LIMIT_EXCEEDED)
          .put("Invalid Input Error", SqlState.INVALID_PARAMETER_VALUE)
          .put("date field", SqlState.INVALID_DATETIME_FORMAT)
          .put("timestamp field", SqlState.INVALID_DATETIME_FORMAT)
          .put("out of range", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
          .put("Out of Range Error", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
          // Java has checked the syntax of every number that the engine converts.
          .put(" to DECIMAL(", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
          .put("Conversion Error", SqlState.INVALID_TEXT_REPRESENTATION)
          .put("GROUP BY clause", SqlState.GROUPING_ERROR)
          .put("IO Error", SqlState.IO_ERROR)
          .buildOrThrow();

  private EngineErrors() {}

  static SqlException createMemoryError(EngineLimits limits) {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "the queries on a node need more than its SQL engine's %d MiB of memory, or half of its free disk space; narrow the query, repeat it later, or start the nodes with a larger --memory",
        limits.getOperatorBytes() >> 20);
  }

  static RuntimeException translateError(Throwable failure, EngineLimits limits) {
    // Further lines quote the generated SQL.
    String message = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    if (message.startsWith("Out of Memory Error")) {
      return createMemoryError(limits);
    }
    if (message.startsWith("FATAL Error")) {
      // Only this kind invalidates the instance. The node starts another process.
      EngineMain.haltProcess();
    }
    if (message.startsWith("INTERNAL Error")) {
      return new SqlException(SqlState.INTERNAL_ERROR, "%s", message);
    }
    SqlState state =
        STATES_BY_MESSAGE_PART.entrySet().stream()
            .filter(entry -> message.contains(entry.getKey()))
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(SqlState.FEATURE_NOT_SUPPORTED);
    return state == SqlState.DIVISION_BY_ZERO
        ? SqlException.ofDivisionByZero()
        : new SqlException(state, "%s", message.substring(message.indexOf(": ") + 1).strip());
  }
}
