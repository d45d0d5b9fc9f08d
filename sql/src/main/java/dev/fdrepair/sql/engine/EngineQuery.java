package dev.fdrepair.sql.engine;

import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A query in DuckDB's dialect, whose result columns are all VARCHAR.
 *
 * @param inputs what {@link EngineSql#formatScan} reads, by index
 * @param functions computes the functions that are not {@link PureFunctions}
 */
public record EngineQuery(
    String sql, Map<Integer, Input> inputs, ZoneId timeZone, TextFunctions functions) {
  /**
   * Rows of text, which the query may read any number of times.
   *
   * @param opener receives the ascending indexes of the required columns, possibly none
   */
  public record Input(int columnCount, Function<List<Integer>, BatchReader> opener) {}
}
