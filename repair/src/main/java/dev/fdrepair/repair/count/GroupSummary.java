package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The exact counts of one group over all workers. An absent group has a row count of 0.
 *
 * <p>This is an immutable value. Most columns of a violating group are uniform, and a pass holds
 * very many summaries, so a uniform column is stored as just its value.
 */
public final class GroupSummary {
  private final long rowCount;
  private final long weight;
  private final List<Integer> valueColumns;

  /** For each value column, its summary, or null if it is uniform. */
  private final @Nullable ColumnSummary[] mixedColumns;

  private final @Nullable Value[] uniformValues;

  /** Takes one summary for each of the grouping's value columns, in that order. */
  public GroupSummary(long rowCount, long weight, List<ColumnSummary> columns) {
    this(
        rowCount,
        weight,
        columns.stream().map(ColumnSummary::column).toList(),
        columns.toArray(ColumnSummary[]::new),
        new Value[0]);
  }

  GroupSummary(
      long rowCount,
      long weight,
      List<Integer> valueColumns,
      @Nullable ColumnSummary[] mixedColumns,
      @Nullable Value[] uniformValues) {
    this.rowCount = rowCount;
    this.weight = weight;
    this.valueColumns = valueColumns;
    this.mixedColumns = mixedColumns;
    this.uniformValues = uniformValues;
  }

  public long rowCount() {
    return rowCount;
  }

  /** Returns the sum of the rows' trust weights. */
  public long weight() {
    return weight;
  }

  /** Returns one summary for each of the grouping's value columns, in that order. */
  public List<ColumnSummary> columns() {
    return valueColumns.stream().map(this::getColumn).toList();
  }

  /** Returns the summary of the value column with schema index {@code column}. */
  public ColumnSummary getColumn(int column) {
    int position = findPosition(column);
    ColumnSummary mixed = mixedColumns[position];
    return mixed == null
        ? ColumnSummary.ofUniform(column, uniformValues[position], rowCount, weight)
        : mixed;
  }

  /** Whether the cells of {@code column} are not all identical. */
  public boolean isViolated(int column) {
    ColumnSummary mixed = mixedColumns[findPosition(column)];
    return mixed != null && mixed.isViolated();
  }

  /** Whether {@code column} is violated and {@code value} is not its undisputed value. */
  public boolean isDissenting(int column, @Nullable Value value) {
    return isViolated(column) && !getColumn(column).isUndisputed(value, weight);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupSummary summary
        && rowCount == summary.rowCount
        && weight == summary.weight
        && columns().equals(summary.columns());
  }

  @Override
  public int hashCode() {
    return Objects.hash(rowCount, weight, columns());
  }

  @Override
  public String toString() {
    return "GroupSummary[rowCount=" + rowCount + ", weight=" + weight + ", " + columns() + "]";
  }

  private int findPosition(int column) {
    for (int position = 0; position < mixedColumns.length; position++) {
      if (valueColumns.get(position) == column) {
        return position;
      }
    }
    throw new IllegalArgumentException("column " + column + " is not a value column of this group");
  }
}
