package dev.fdrepair.core.table;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;

/**
 * The history of each cell of a row. Immutable.
 *
 * @param unchangedCell the history of every cell that {@code cellsByColumn} does not list
 * @param cellsByColumn the cells that have a change or an exception mark, in column order
 */
public record RowHistory(CellHistory unchangedCell, Map<Integer, CellHistory> cellsByColumn) {
  /** A row that was loaded at time 0, and that no pass has seen. */
  public static final RowHistory LOADED = ofInsert(CellOrigin.LOAD, 0);

  /** A property of few rows, which {@link RowBatch#findRowsWithHistory} finds cheaply. */
  public enum Feature {
    /** A cell has a change of any origin. */
    CHANGE,
    /** A cell has an edit or a spread edit, whether or not it still has that value. */
    EDIT,
    /** A pass or a load has replaced the value of a client's last edit of a cell. */
    OVERRULED_EDIT,
    /** A cell has an exception mark. */
    EXCEPTION;

    public boolean isPresentIn(CellHistory cell) {
      return switch (this) {
        case CHANGE -> !cell.changes().isEmpty();
        case EDIT -> cell.findLastEdit() != null;
        case OVERRULED_EDIT -> {
          CellChange edit = cell.findLastEdit();
          yield edit != null
              && edit.origin() == CellOrigin.EDIT
              && cell.getOrigin() != CellOrigin.EDIT;
        }
        case EXCEPTION -> cell.exception() != null;
      };
    }
  }

  public RowHistory {
    cellsByColumn = ImmutableSortedMap.copyOf(cellsByColumn);
  }

  /** Returns the history of a row that has just been inserted. */
  public static RowHistory ofInsert(CellOrigin origin, long time) {
    return new RowHistory(CellHistory.ofInsert(origin, time), Map.of());
  }

  public CellHistory getCell(int column) {
    return cellsByColumn.getOrDefault(column, unchangedCell);
  }

  public boolean hasFeature(Feature feature) {
    return cellsByColumn.values().stream().anyMatch(feature::isPresentIn);
  }

  /** Returns the history after a change of one cell, without the exception marks that lapse. */
  public RowHistory withChange(int column, CellChange change) {
    Map<Integer, CellHistory> cells = new TreeMap<>(cellsByColumn);
    CellHistory changed = getCell(column).withChange(change);
    cells.put(column, changed);
    if (!change.origin().isMadeByPass() && !changed.isRepeatedLoad()) {
      cells.replaceAll((_, cell) -> cell.withChangedDeterminant(column));
    }
    return new RowHistory(unchangedCell, cells);
  }

  public RowHistory withCell(int column, CellHistory cell) {
    Map<Integer, CellHistory> cells = new TreeMap<>(cellsByColumn);
    cells.put(column, cell);
    return new RowHistory(unchangedCell, cells);
  }

  /** Returns the history after a committed repair, in which no cell is new. */
  public RowHistory withCommittedRepair() {
    return new RowHistory(
        unchangedCell.withNew(false),
        Maps.transformValues(cellsByColumn, cell -> cell.withNew(false)));
  }
}
