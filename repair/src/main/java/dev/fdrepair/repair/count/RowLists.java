package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.RowAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives addresses to the local rows that the screen's index does not reach under one determinant:
 * the rows of split groups, and the rows that a rewrite has <em>moved</em> to another variant.
 *
 * <p>Addresses are never withdrawn. Instead, a moved row counts only for its latest address.
 */
final class RowLists {
  private static final int NO_LIST = -1;

  private final int workerIndex;
  private final List<IntList> lists = new ArrayList<>();
  private final Int2IntOpenHashMap listsByMovedRow = new Int2IntOpenHashMap();

  RowLists(int workerIndex) {
    this.workerIndex = workerIndex;
  }

  /** Returns the address of {@code rows}, to which the caller may still append. */
  RowAddress addList(IntList rows) {
    lists.add(rows);
    return new RowAddress(RowAddress.Kind.ROW_LIST, workerIndex, 0, lists.size() - 1);
  }

  /** Records that {@code row} is now in {@code list}, or in no group if that is null. */
  void moveRow(int row, @Nullable RowAddress list) {
    listsByMovedRow.put(row, list == null ? NO_LIST : list.index());
  }

  boolean isMoved(int row) {
    return listsByMovedRow.containsKey(row);
  }

  /** Visits the rows of {@code list} that have not moved elsewhere. */
  void visitRows(RowAddress list, IntConsumer visitor) {
    int listIndex = list.index();
    lists
        .get(listIndex)
        .forEach((int row) -> {
          if (listsByMovedRow.getOrDefault(row, listIndex) == listIndex) {
            visitor.accept(row);
          }
        });
  }
}
