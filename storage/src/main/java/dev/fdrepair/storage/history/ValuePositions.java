package dev.fdrepair.storage.history;

import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.storage.proto.StoredCellHistory;
import java.util.ArrayList;
import java.util.List;

/**
 * The log positions at which a cell had its current value. Immutable. See the fields of {@link
 * StoredCellHistory}.
 */
record ValuePositions(long position, List<Long> replacedPositions, List<Long> undoneBounds) {
  /** Beyond this count the two oldest ranges are joined, so that their gap counts as a change. */
  private static final int MAX_UNDONE_RANGE_COUNT = 4;

  static ValuePositions ofWrite(long position) {
    return new ValuePositions(position, List.of(), List.of());
  }

  static ValuePositions decodePositions(StoredCellHistory stored, long changePosition) {
    return new ValuePositions(
        stored.hasValuePosition() ? stored.getValuePosition() : changePosition,
        stored.getReplacedValuePositionsList(),
        stored.getUndoneBoundsList());
  }

  /** Whether {@link #encodePositions} would set no field. */
  boolean isImpliedBy(long changePosition) {
    return position == changePosition && replacedPositions.isEmpty() && undoneBounds.isEmpty();
  }

  void encodePositions(StoredCellHistory.Builder cell, long changePosition) {
    if (position != changePosition) {
      cell.setValuePosition(position);
    }
    replacedPositions.forEach(cell::addReplacedValuePositions);
    undoneBounds.forEach(cell::addUndoneBounds);
  }

  boolean isChangedAfter(long markerPosition) {
    for (int index = 0; index < undoneBounds.size(); index += 2) {
      if (undoneBounds.get(index) < markerPosition
          && markerPosition < undoneBounds.get(index + 1)) {
        return true;
      }
    }
    return position > markerPosition;
  }

  /** Like {@link #ofWrite}, but keeps what {@link #withoutEdit} needs. */
  ValuePositions withEditOfRewrite(long editPosition, long changePosition) {
    List<Long> replaced = listReplacedPositions(changePosition);
    replaced.add(position);
    return new ValuePositions(editPosition, replaced, undoneBounds);
  }

  /**
   * Reverts {@link #withEditOfRewrite}. Positions that were not kept become {@code maxPosition}.
   */
  ValuePositions withoutEdit(long maxPosition) {
    int count = replacedPositions.size();
    return count < 2
        ? new ValuePositions(maxPosition, List.of(maxPosition), List.of())
        : new ValuePositions(
            replacedPositions.getLast(), replacedPositions.subList(0, count - 1), undoneBounds);
  }

  /**
   * Returns the positions after a pass's change, whose value counts from {@code newPosition}.
   *
   * @param followsRewrite whether the replaced value is also that of a pass
   */
  ValuePositions withRewrite(long newPosition, boolean followsRewrite, long changePosition) {
    if (!followsRewrite) {
      return new ValuePositions(
          newPosition, position == changePosition ? List.of() : List.of(position), undoneBounds);
    }
    List<Long> replaced = listReplacedPositions(changePosition);
    replaced.add(position);
    if (replaced.size() > CellHistory.RETAINED_CHANGE_COUNT + 1) {
      replaced.remove(1);
    }
    return new ValuePositions(newPosition, replaced, undoneBounds);
  }

  /**
   * Returns the positions after an undo that removed {@code removedCount} changes from the history.
   * A value whose position is not retained counts from the undone change.
   *
   * @param restoresRewrite whether the restored value is that of an earlier pass
   */
  ValuePositions withUndo(
      long undoPosition, int removedCount, boolean restoresRewrite, long changePosition) {
    List<Long> stack = listReplacedPositions(changePosition);
    stack.add(position);
    int index = restoresRewrite ? stack.size() - 1 - removedCount : 0;
    boolean isRetained = removedCount > 0 && (index > 0 || !restoresRewrite);
    if (!isRetained) {
      return new ValuePositions(
          position, List.of(stack.getFirst()), addUndoneRange(position, undoPosition));
    }
    long restoredPosition = stack.get(index);
    long undonePosition = stack.get(index + 1);
    return new ValuePositions(
        restoredPosition,
        stack.subList(0, index),
        undonePosition > restoredPosition
            ? addUndoneRange(undonePosition, undoPosition)
            : undoneBounds);
  }

  private List<Long> listReplacedPositions(long changePosition) {
    return new ArrayList<>(
        replacedPositions.isEmpty() ? List.of(changePosition) : replacedPositions);
  }

  /** Returns the bounds with a further range, which ends after all others. */
  private List<Long> addUndoneRange(long start, long end) {
    List<Long> bounds = new ArrayList<>(undoneBounds);
    bounds.removeIf(bound -> bound >= start);
    if (bounds.size() % 2 == 0) {
      bounds.add(start);
    }
    bounds.add(end);
    if (bounds.size() > 2 * MAX_UNDONE_RANGE_COUNT) {
      bounds.subList(1, 3).clear();
    }
    return bounds;
  }
}
