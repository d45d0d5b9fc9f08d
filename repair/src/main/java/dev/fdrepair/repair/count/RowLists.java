package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.table.ChangeLog;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Gives addresses to the local rows that the screen's index does not reach under one determinant:
 * the rows of split groups, and the rows that a rewrite has <em>moved</em> to another variant.
 *
 * <p>Addresses are never withdrawn. Instead, a row counts only for the addresses that were created
 * in the version of the table in which it last moved.
 */
final class RowLists {
  private final int workerIndex;
  private final IntArrayList rows = new IntArrayList();

  /** List i is the range {@code [listBounds[i], listBounds[i + 1])} of {@code rows}. */
  private final IntArrayList listBounds = IntArrayList.of(0);

  private final IntArrayList versionsByList = new IntArrayList();
  private final Int2IntOpenHashMap versionsByMovedRow = new Int2IntOpenHashMap();

  RowLists(int workerIndex) {
    this.workerIndex = workerIndex;
    versionsByMovedRow.defaultReturnValue(ChangeLog.SNAPSHOT_VERSION);
  }

  void appendRow(int row) {
    rows.add(row);
  }

  /**
   * Returns the address of the rows appended since the last call, as they are in {@code version}.
   */
  RowAddress finishList(int version) {
    listBounds.add(rows.size());
    versionsByList.add(version);
    return new RowAddress(RowAddress.Kind.ROW_LIST, workerIndex, 0, versionsByList.size() - 1);
  }

  /** Takes {@code movedRows} out of all addresses that are older than {@code version}. */
  void markMoved(int[] movedRows, int version) {
    versionsByMovedRow.ensureCapacity(versionsByMovedRow.size() + movedRows.length);
    for (int row : movedRows) {
      versionsByMovedRow.put(row, version);
    }
  }

  boolean isMoved(int row) {
    return versionsByMovedRow.containsKey(row);
  }

  /** Appends the rows of {@code list} that have not moved elsewhere to {@code result}. */
  void collectRows(RowAddress list, IntArrayList result) {
    int version = versionsByList.getInt(list.index());
    for (int i = listBounds.getInt(list.index()); i < listBounds.getInt(list.index() + 1); i++) {
      if (versionsByMovedRow.get(rows.getInt(i)) == version) {
        result.add(rows.getInt(i));
      }
    }
  }
}
