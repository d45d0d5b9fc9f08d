package dev.fdrepair.sql.engine;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;

/**
 * The scalar function that calls one of a query's {@link TextFunctions}. Its arguments are that
 * function's name and arguments. If one is NULL, so is the result.
 */
final class CallFunction implements DuckDBScalarFunction {
  static final String NAME = "fdrepair_call";

  /** Returns its argument, whose whole length counts as growth. */
  static final String RESERVE_TEXT = "reserve_text";

  private static final int MAX_FREE_GROWTH = 64;

  /** The result, and the values that are typically computed from it. */
  private static final int COPIES_PER_RESULT = 2;

  static void register(Connection connection) throws SQLException {
    try (var builder = DuckDBFunctions.scalarFunction();
        var text = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR)) {
      builder
          .withName(NAME)
          .withVarArgs(text)
          .withReturnType(String.class)
          .withVectorizedFunction(new CallFunction())
          .register(connection);
    }
  }

  @Override
  public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
    Execution execution = Execution.CURRENT.get();
    List<DuckDBReadableVector> vectors =
        LongStream.range(0, input.columnCount()).mapToObj(input::vector).toList();
    long grownLength = 0;
    for (long row = 0; row < input.rowCount(); row++) {
      List<String> cells = new ArrayList<>(vectors.size());
      for (DuckDBReadableVector vector : vectors) {
        cells.add(vector.getString(row));
      }
      boolean isReservation = RESERVE_TEXT.equals(cells.getFirst());
      String result =
          isReservation
              ? cells.getLast()
              : cells.contains(null)
                  ? null
                  : execution.runCallback(() ->
                      execution
                          .getQuery()
                          .functions()
                          .callFunction(cells.getFirst(), cells.subList(1, cells.size())));
      if (result == null) {
        output.setNull(row);
      } else {
        if (cells.size() > 1
            && result.length()
                > MAX_FREE_GROWTH + (isReservation ? 0 : requireNonNull(cells.get(1)).length())) {
          grownLength += result.length();
          execution.reserveValueBytes(grownLength * execution.getCallCount() * COPIES_PER_RESULT);
        }
        output.setString(row, result);
      }
    }
  }
}
