package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.CellBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row at the start of its examination.
 *
 * @param groups the violating groups for which it was selected
 * @param cells by column; null stands for NULL or for a cell that has not been read
 */
record SelectedRow(int row, List<Group> groups, @Nullable Value[] cells) {
  /** Returns the row with its groups' key cells, to which {@code batch} adds the violated cells. */
  static SelectedRow prefetchRow(int row, List<Group> groups, RuleIndex rules, CellBatch batch) {
    @Nullable Value[] cells = new Value[rules.getColumnCount()];
    for (Group group : groups) {
      List<Integer> keyColumns = group.getKeyColumns();
      for (int position = 0; position < keyColumns.size(); position++) {
        cells[keyColumns.get(position)] = group.getKey().values().get(position);
      }
      for (int column : rules.getDependents(group.getDeterminant().index())) {
        if (group.getSummary().isViolated(column)) {
          batch.addCell(row, column, value -> cells[column] = value);
        }
      }
    }
    return new SelectedRow(row, groups, cells);
  }
}
