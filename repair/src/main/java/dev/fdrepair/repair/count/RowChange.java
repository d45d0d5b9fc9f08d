package dev.fdrepair.repair.count;

import dev.fdrepair.repair.table.CellChange;
import dev.fdrepair.repair.table.RowCells;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** The changes to one row since the previous call of the counter, oldest first. */
record RowChange(int row, BitSet columns, List<CellChange> cells) {
  static List<RowChange> groupByRow(List<CellChange> cellChanges) {
    List<CellChange> sorted = new ArrayList<>(cellChanges);
    sorted.sort(Comparator.comparingInt(CellChange::row));
    List<RowChange> rowChanges = new ArrayList<>();
    for (CellChange cell : sorted) {
      if (rowChanges.isEmpty() || rowChanges.getLast().row != cell.row()) {
        rowChanges.add(new RowChange(cell.row(), new BitSet(), new ArrayList<>(1)));
      }
      rowChanges.getLast().columns.set(cell.column());
      rowChanges.getLast().cells.add(cell);
    }
    return rowChanges;
  }

  /** Returns the row as the counter last saw it. */
  RowCells getPreviousRow(RowCells currentRow) {
    return column -> {
      for (CellChange cell : cells) {
        if (cell.column() == column) {
          return cell.previousValue();
        }
      }
      return currentRow.getValue(column);
    };
  }
}
