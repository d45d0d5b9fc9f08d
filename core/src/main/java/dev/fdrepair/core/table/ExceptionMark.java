package dev.fdrepair.core.table;

import java.util.List;

/**
 * A user's statement that passes must leave a cell's value. It lapses when a client writes, or a
 * load changes, the cell or the cell of one of {@code determinantColumns} in the same row.
 */
public record ExceptionMark(long id, List<Integer> determinantColumns) {
  public ExceptionMark {
    determinantColumns = List.copyOf(determinantColumns);
  }
}
