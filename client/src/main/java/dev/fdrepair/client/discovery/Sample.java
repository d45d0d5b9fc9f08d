package dev.fdrepair.client.discovery;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Some rows of a table, with a hash in place of each cell. Immutable. */
record Sample(int[][] rows) {
  /** The hash of NULL and of the empty string, neither of which is evidence. */
  static final int MISSING = 0;

  static int[] hashRow(List<@Nullable Value> cells) {
    int[] hashes = new int[cells.size()];
    for (int column = 0; column < hashes.length; column++) {
      Value cell = cells.get(column);
      hashes[column] =
          cell == null || cell.getLength() == 0 ? MISSING : ColumnIndex.hashValue(cell) | 1;
    }
    return hashes;
  }

  /**
   * Returns the groups of several rows that have the same cells in {@code columns}. Both they and
   * their rows are in a pseudorandom order.
   */
  List<int[][]> findGroups(List<Integer> columns) {
    // The low bits have the row's index, and the others the hash of its key.
    long indexMask = Integer.highestOneBit(Math.max(1, rows.length)) * 2L - 1;
    long[] entries = new long[rows.length];
    int count = 0;
    for (int index = 0; index < rows.length; index++) {
      long hash = 0;
      boolean hasKey = true;
      for (int column : columns) {
        hasKey &= rows[index][column] != MISSING;
        hash = Hashes.mixBits(hash + rows[index][column]);
      }
      if (hasKey) {
        entries[count++] = (hash & ~indexMask) | index;
      }
    }
    Arrays.sort(entries, 0, count);
    List<int[][]> groups = new ArrayList<>();
    for (int start = 0, end = 1; start < count; start = end++) {
      while (end < count && ((entries[end] ^ entries[start]) & ~indexMask) == 0) {
        end++;
      }
      if (end - start > 1) {
        int[][] group = new int[end - start][];
        for (int index = start; index < end; index++) {
          group[index - start] = rows[(int) (entries[index] & indexMask)];
        }
        groups.add(group);
      }
    }
    return groups;
  }

  /**
   * Returns the rows in an order that does not depend on the table's, so that neighbors are
   * independent.
   */
  static Sample shuffleRows(List<int[]> rows) {
    List<int[]> shuffled = new ArrayList<>(rows);
    shuffled.sort(Arrays::compare);
    Collections.shuffle(shuffled, new SplittableRandom(0));
    return new Sample(shuffled.toArray(int[][]::new));
  }
}
