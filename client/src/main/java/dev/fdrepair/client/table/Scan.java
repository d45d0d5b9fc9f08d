package dev.fdrepair.client.table;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.List;

/**
 * What a scan returns. Start from {@link #ALL}.
 *
 * @param columns the columns of each row; empty selects all of them in schema order
 * @param limit the largest number of rows
 */
public record Scan(List<String> columns, Filter filter, long limit) {
  /** Every column of every row. */
  public static final Scan ALL = new Scan(List.of(), Filter.ALL, Long.MAX_VALUE);

  public Scan {
    columns = List.copyOf(columns);
    if (limit < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected a limit of at least 0, but got " + limit);
    }
  }

  public Scan withColumns(List<String> newColumns) {
    return new Scan(newColumns, filter, limit);
  }

  public Scan withFilter(Filter newFilter) {
    return new Scan(columns, newFilter, limit);
  }

  public Scan withLimit(long newLimit) {
    return new Scan(columns, filter, newLimit);
  }
}
