package dev.fdrepair.core.table;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * A user's statement that passes must leave a cell's value. It lapses when a client or a load
 * changes the cell, or the cell of one of {@code determinantColumns} in the same row.
 *
 * @param changedColumns the other columns that a client or a load has changed since the statement.
 *     It is not in force under rules that make one of them a determinant of the cell.
 */
public record ExemptionMark(
    long id, List<Integer> determinantColumns, List<Integer> changedColumns) {
  public ExemptionMark {
    determinantColumns = List.copyOf(determinantColumns);
    changedColumns = ImmutableList.sortedCopyOf(changedColumns);
  }

  public ExemptionMark(long id, List<Integer> determinantColumns) {
    this(id, determinantColumns, List.of());
  }

  ExemptionMark withChangedColumn(int column) {
    return changedColumns.contains(column)
        ? this
        : new ExemptionMark(
            id,
            determinantColumns,
            ImmutableList.<Integer>builder().addAll(changedColumns).add(column).build());
  }
}
