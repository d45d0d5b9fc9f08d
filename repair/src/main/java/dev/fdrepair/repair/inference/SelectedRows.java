package dev.fdrepair.repair.inference;

import dev.fdrepair.repair.count.GroupRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The rows that a sweep examines, ascending, each with the violating groups for which it was
 * selected. A row has no object of its own. Immutable.
 */
final class SelectedRows {
  private final List<GroupRows> groups;

  /** Ascending pairs of a row, in the high half, and an index into {@link #groups}. */
  private final long[] pairs;

  /** The index of each row's first pair, and then the number of pairs. */
  private final IntArrayList firstPairs = new IntArrayList();

  /** Takes {@code groups} in the order of their determinants. */
  SelectedRows(List<GroupRows> groups, RuleIndex rules, BitSet excludedRows) {
    this.groups = groups;
    pairs = listPairs(groups, rules, excludedRows);
    Arrays.sort(pairs);
    for (int index = 0; index < pairs.length; index++) {
      if (index == 0 || unpackRow(pairs[index]) != unpackRow(pairs[index - 1])) {
        firstPairs.add(index);
      }
    }
    firstPairs.add(pairs.length);
  }

  int getRowCount() {
    return firstPairs.size() - 1;
  }

  int getRow(int index) {
    return unpackRow(pairs[firstPairs.getInt(index)]);
  }

  /** Returns the groups of the row at {@code index}, in the order of their determinants. */
  List<Group> listGroups(int index) {
    int firstPair = firstPairs.getInt(index);
    var rowGroups = new Group[firstPairs.getInt(index + 1) - firstPair];
    for (int offset = 0; offset < rowGroups.length; offset++) {
      rowGroups[offset] = new Group(groups.get((int) pairs[firstPair + offset]));
    }
    return Arrays.asList(rowGroups);
  }

  private static long[] listPairs(List<GroupRows> groups, RuleIndex rules, BitSet excludedRows) {
    var pairs = new LongArrayList(groups.size());
    for (int index = 0; index < groups.size(); index++) {
      GroupRows group = groups.get(index);
      if (rules.getDependents(group.determinant().index()).length == 0) {
        continue;
      }
      for (int row : group.rows()) {
        if (!excludedRows.get(row)) {
          pairs.add(((long) row << Integer.SIZE) | index);
        }
      }
    }
    return pairs.toLongArray();
  }

  private static int unpackRow(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }
}
