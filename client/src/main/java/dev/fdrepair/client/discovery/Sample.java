package dev.fdrepair.client.discovery;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some rows of a table, with a hash in place of each cell. Thread-safe. */
final class Sample {
  /** The hash of NULL and of the empty string, neither of which is evidence. */
  static final int MISSING = 0;

  /** A hot group gives no more pairs than this to {@link #findPairs}. */
  private static final int MAX_GROUP_PAIR_COUNT = 16;

  private final int[][] rows;
  private final int[][] columns;
  private final List<Supplier<List<int[][]>>> groupsByColumn;

  /** Shuffles {@code hashedRows}, so that neighbors are independent of the table's order. */
  Sample(List<int[]> hashedRows, int columnCount) {
    List<int[]> shuffled = new ArrayList<>(hashedRows);
    shuffled.sort(Arrays::compare);
    Collections.shuffle(shuffled, new SplittableRandom(0));
    rows = shuffled.toArray(int[][]::new);
    columns = new int[columnCount][rows.length];
    for (int index = 0; index < rows.length; index++) {
      for (int column = 0; column < columnCount; column++) {
        columns[column][index] = rows[index][column];
      }
    }
    groupsByColumn =
        IntStream.range(0, columnCount)
            .<Supplier<List<int[][]>>>mapToObj(
                column -> Suppliers.memoize(() -> findGroups(column, column)))
            .toList();
  }

  static int[] hashRow(List<@Nullable Value> cells) {
    int[] hashes = new int[cells.size()];
    for (int column = 0; column < hashes.length; column++) {
      Value cell = cells.get(column);
      hashes[column] =
          cell == null || cell.getLength() == 0 ? MISSING : ColumnIndex.hashValue(cell) | 1;
    }
    return hashes;
  }

  /** Counts the rows that are not the first of their group. */
  static int countRepeats(List<int[][]> groups) {
    return groups.stream().mapToInt(group -> group.length - 1).sum();
  }

  int[][] getRows() {
    return rows;
  }

  List<int[][]> getGroups(int column) {
    return groupsByColumn.get(column).get();
  }

  /**
   * Returns the groups of several rows that have the same cells in both columns. Both they and
   * their rows are in a pseudorandom order.
   */
  List<int[][]> findGroups(int first, int second) {
    var links = new RowLinks(first, second);
    for (int index = 0; index < rows.length; index++) {
      links.addRow(index);
    }
    List<int[][]> groups = new ArrayList<>();
    for (int entry : links.lastRows) {
      int index = entry - 1;
      if (index >= 0 && links.ranks[index] > 0) {
        int[][] group = new int[links.ranks[index] + 1][];
        for (int member = 0; member < group.length; member++) {
          group[member] = rows[index];
          index = links.previousRows[index];
        }
        groups.add(group);
      }
    }
    return groups;
  }

  /** Returns at most {@code limit} pairs of rows of such groups, often without reading all rows. */
  List<int[][]> findPairs(int first, int second, int limit) {
    var links = new RowLinks(first, second);
    List<int[][]> pairs = new ArrayList<>();
    for (int index = 0; index < rows.length && pairs.size() < limit; index++) {
      links.addRow(index);
      if (links.ranks[index] > 0 && links.ranks[index] <= MAX_GROUP_PAIR_COUNT) {
        pairs.add(new int[][] {rows[index], rows[links.previousRows[index]]});
      }
    }
    return pairs;
  }

  /** Links each row to the previous one with the same two cells. */
  private final class RowLinks {
    private final int[] firstCells;
    private final int[] secondCells;

    /** A hash table with one more than the index of each group's last row. */
    private final int[] lastRows = new int[4 * Integer.highestOneBit(rows.length + 1)];

    private final int[] previousRows = new int[rows.length];

    /** By row, the number of earlier rows in its group. */
    private final int[] ranks = new int[rows.length];

    RowLinks(int first, int second) {
      firstCells = columns[first];
      secondCells = columns[second];
    }

    void addRow(int index) {
      int first = firstCells[index];
      int second = secondCells[index];
      if (first == MISSING || second == MISSING) {
        return;
      }
      int mask = lastRows.length - 1;
      int slot = (int) Hashes.mixBits(((long) first << Integer.SIZE) + second) & mask;
      for (; lastRows[slot] != 0; slot = (slot + 1) & mask) {
        int previous = lastRows[slot] - 1;
        if (firstCells[previous] == first && secondCells[previous] == second) {
          previousRows[index] = previous;
          ranks[index] = ranks[previous] + 1;
          break;
        }
      }
      lastRows[slot] = index + 1;
    }
  }
}
