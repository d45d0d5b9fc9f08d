package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which rows of a group the current call returns. */
record RowSelector(BitSet columns, RowSelection selection) {
  static RowSelector selectAllRows() {
    return new RowSelector(new BitSet(), RowSelection.ALL);
  }

  boolean isSelected(GroupSummary summary, List<Integer> valueColumns, Tuple values) {
    if (selection == RowSelection.ALL) {
      return true;
    }
    @Nullable Value[] cells = values.decodeCells(valueColumns.size());
    for (int position = 0; position < cells.length; position++) {
      int column = valueColumns.get(position);
      if (columns.get(column) && summary.isDissenting(column, cells[position])) {
        return true;
      }
    }
    return false;
  }
}
