package dev.fdrepair.sql.engine;

import com.google.common.collect.Iterators;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;

/**
 * The table function that reads an input. Its columns are {@code c0, c1, ...}, after an empty one,
 * which DuckDB selects if it only counts rows.
 */
final class ScanFunction implements DuckDBTableFunction<Integer, ScanFunction.OpenScan, Object> {
  static final String NAME = "fdrepair_scan";

  /** {@code columns} has the input's column for each output vector, or -1 for the empty one. */
  record OpenScan(
      List<Integer> columns, List<Integer> readColumns, Iterator<BatchReader.Batch> batches) {}

  static void register(Connection connection) throws SQLException {
    try (var builder = DuckDBFunctions.tableFunction()) {
      builder
          .withName(NAME)
          .withParameter(int.class)
          .withProjectionPushdown()
          .withFunction(new ScanFunction())
          .register(connection);
    }
  }

  @Override
  public Integer bind(DuckDBTableFunctionBindInfo info) {
    int index = info.getParameter(0).getInt();
    info.addResultColumn("empty", boolean.class);
    int columnCount = Execution.CURRENT.get().getColumnCount(index);
    for (int column = 0; column < columnCount; column++) {
      info.addResultColumn("c" + column, String.class);
    }
    return index;
  }

  @Override
  public OpenScan init(DuckDBTableFunctionInitInfo info) {
    int index = info.<Integer>getBindData();
    List<Integer> columns =
        LongStream.range(0, info.getColumnCount())
            .mapToObj(output -> (int) info.getColumnIndex(output) - 1)
            .toList();
    List<Integer> readColumns =
        columns.stream().filter(column -> column >= 0).distinct().sorted().toList();
    return new OpenScan(
        columns, readColumns, Execution.CURRENT.get().getNode().readInput(index, readColumns));
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
    OpenScan scan = info.getInitData();
    return Execution.CURRENT.get().runCallback(() -> writeBatch(scan, output));
  }

  private static int writeBatch(OpenScan scan, DuckDBDataChunkWriter output) {
    BatchReader.Batch batch = Iterators.getNext(scan.batches(), null);
    if (batch == null) {
      return 0;
    }
    for (int index = 0; index < scan.columns().size(); index++) {
      int readIndex = Collections.binarySearch(scan.readColumns(), scan.columns().get(index));
      if (readIndex >= 0) {
        TextVectors.writeCells(
            batch.columns().get(readIndex), batch.rowCount(), output.vector(index));
      }
    }
    return batch.rowCount();
  }
}
