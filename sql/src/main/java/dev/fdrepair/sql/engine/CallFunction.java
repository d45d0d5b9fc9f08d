package dev.fdrepair.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.jspecify.annotations.Nullable;

/**
 * The scalar function that calls one of {@link PureFunctions} or of a query's {@link
 * TextFunctions}. Its arguments are that function's name and arguments. If one is NULL, so is the
 * result.
 */
final class CallFunction implements DuckDBScalarFunction {
  static final String NAME = "fdrepair_call";

  /** Returns its argument, whose whole length counts as growth. */
  static final String RESERVE_TEXT = "reserve_text";

  private static final int MAX_FREE_GROWTH = 64;

  /** The result, and the values that are typically computed from it. */
  private static final int COPIES_PER_RESULT = 2;

  /** The calls of a session's function go to the node in groups of about this size. */
  private static final int MAX_PENDING_BYTES = 8 << 10;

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
    var _ = execution.runCallback(() -> new VectorCall(execution, output).computeRows(input));
  }

  /** The calls for one vector of rows, which all name the same function. */
  private static final class VectorCall {
    private final Execution execution;
    private final DuckDBWritableVector output;
    private final List<Integer> pendingRows = new ArrayList<>();
    private final List<List<String>> pendingArguments = new ArrayList<>();
    private long pendingBytes;
    private long grownLength;

    VectorCall(Execution execution, DuckDBWritableVector output) {
      this.execution = execution;
      this.output = output;
    }

    long computeRows(DuckDBDataChunkReader input) {
      if (input.rowCount() == 0) {
        return 0;
      }
      String name = input.vector(0).getString(0);
      boolean isPure = PureFunctions.isPure(name);
      List<DuckDBReadableVector> vectors =
          LongStream.range(1, input.columnCount()).mapToObj(input::vector).toList();
      for (int row = 0; row < input.rowCount(); row++) {
        List<String> arguments = new ArrayList<>(vectors.size());
        for (DuckDBReadableVector vector : vectors) {
          arguments.add(vector.getString(row));
        }
        if (arguments.contains(null)) {
          output.setNull(row);
        } else if (name.equals(RESERVE_TEXT)) {
          writeResult(row, arguments.getFirst(), List.of(""));
        } else if (isPure) {
          writeResult(row, PureFunctions.callFunction(name, arguments), arguments);
        } else {
          addSessionCall(name, row, arguments);
        }
      }
      sendSessionCalls(name);
      return input.rowCount();
    }

    private void addSessionCall(String name, int row, List<String> arguments) {
      pendingRows.add(row);
      pendingArguments.add(arguments);
      pendingBytes += arguments.stream().mapToLong(text -> Integer.BYTES + text.length()).sum();
      if (pendingBytes > MAX_PENDING_BYTES) {
        sendSessionCalls(name);
      }
    }

    private void sendSessionCalls(String name) {
      if (pendingRows.isEmpty()) {
        return;
      }
      List<@Nullable String> results = execution.getNode().callFunction(name, pendingArguments);
      for (int index = 0; index < results.size(); index++) {
        writeResult(pendingRows.get(index), results.get(index), pendingArguments.get(index));
      }
      pendingRows.clear();
      pendingArguments.clear();
      pendingBytes = 0;
    }

    private void writeResult(int row, @Nullable String result, List<String> arguments) {
      if (result == null) {
        output.setNull(row);
        return;
      }
      if (!arguments.isEmpty()
          && result.length() > MAX_FREE_GROWTH + arguments.getFirst().length()) {
        grownLength += result.length();
        execution.reserveValueBytes(grownLength * execution.getCallCount() * COPIES_PER_RESULT);
      }
      TextVectors.writeCell(result.getBytes(UTF_8), row, output);
    }
  }
}
