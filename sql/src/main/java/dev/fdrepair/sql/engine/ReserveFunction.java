package dev.fdrepair.sql.engine;

import java.sql.Connection;
import java.sql.SQLException;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;

/**
 * The scalar function that reserves memory for the values that are computed from a vector of rows.
 */
final class ReserveFunction implements DuckDBScalarFunction {
  static final String NAME = "fdrepair_reserve";

  static void register(Connection connection) throws SQLException {
    try (var builder = DuckDBFunctions.scalarFunction()) {
      builder
          .withName(NAME)
          .withParameter(Long.class)
          .withReturnType(Boolean.class)
          .withVectorizedFunction(new ReserveFunction())
          .register(connection);
    }
  }

  @Override
  public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
    DuckDBReadableVector byteCounts = input.vector(0);
    long byteCount = 0;
    for (long row = 0; row < input.rowCount(); row++) {
      byteCount += byteCounts.getLong(row);
      output.setBoolean(row, true);
    }
    Execution.CURRENT.get().reserveValueBytes(byteCount);
  }
}
