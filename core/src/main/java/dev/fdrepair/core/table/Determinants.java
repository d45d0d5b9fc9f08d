package dev.fdrepair.core.table;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** For each dependent column, the determinant columns of its rules. */
public record Determinants(Map<Integer, List<Integer>> columnsByDependent) {
  public static final Determinants NONE = new Determinants(Map.of());

  public List<Integer> getColumns(int dependent) {
    return columnsByDependent.getOrDefault(dependent, List.of());
  }

  /** Returns {@code history} without the marks of the cells whose determinant has changed. */
  public RowHistory removeEndedExceptions(RowHistory history) {
    return new RowHistory(
        history.unchangedCell(),
        Maps.transformEntries(
            history.cellsByColumn(),
            (column, cell) -> {
              ExemptionMark mark = cell.exception();
              return mark == null || Collections.disjoint(mark.changedColumns(), getColumns(column))
                  ? cell
                  : cell.withException(null);
            }));
  }
}
