package dev.fdrepair.repair.screen;

import dev.fdrepair.core.rules.ColumnPredicate;
import java.util.BitSet;
import java.util.List;

/**
 * The columns that one screen compares.
 *
 * @param findsDuplicates if true, every row takes part and the whole tuple acts as the key. If
 *     false, a row is excluded if it has NULL or an ignored value in a key column or fails a
 *     condition.
 */
public record Projection(
    List<Integer> keyColumns,
    List<ColumnPredicate> conditions,
    List<Integer> valueColumns,
    boolean findsDuplicates) {
  /** Returns every column that this projection reads. */
  public BitSet getColumns() {
    var columns = new BitSet();
    keyColumns.forEach(columns::set);
    conditions.forEach(condition -> columns.set(condition.column()));
    valueColumns.forEach(columns::set);
    return columns;
  }

  /** Whether {@code columns} contains every column that this projection reads. */
  boolean isWithin(BitSet columns) {
    BitSet missingColumns = getColumns();
    missingColumns.andNot(columns);
    return missingColumns.isEmpty();
  }
}
