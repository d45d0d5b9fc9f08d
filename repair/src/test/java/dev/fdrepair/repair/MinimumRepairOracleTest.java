package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Compares the engine with an exhaustive search that shares no code with it. The values carry no
 * evidence, so the cheapest repair is the one with the fewest rewrites.
 */
class MinimumRepairOracleTest {
  private static final int ROW_COUNT = 24;
  private static final int SEED_COUNT = 60;

  /** A row's value in each column is its index divided by this. */
  private static final int[] GROUP_SIZES = {4, 4, 8, 12};

  private static final int[][] RULES = {{0, 1}, {1, 0}, {1, 2}, {0, 3}};

  @Test
  void passFindsEveryUniqueMinimumRepair() {
    int comparedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      int[][] cells = generateCells(new SplittableRandom(seed));
      Set<List<String>> repairs = new HashSet<>();
      for (int rewriteCount = 0; repairs.isEmpty(); rewriteCount++) {
        enumerateRepairs(cells, 0, rewriteCount, repairs);
      }
      if (repairs.size() == 1) {
        var table =
            new VersionedTable(
                "c0 c1 c2 c3",
                Arrays.stream(RULES)
                    .map(rule -> "c" + rule[0] + " -> c" + rule[1])
                    .toArray(String[]::new));
        table.addRows(formatRows(cells).toArray(String[]::new)).runPass();
        assertThat(repairs).as("seed %d", seed).containsExactly(table.getRows());
        comparedCount++;
      }
    }
    assertThat(comparedCount).isGreaterThan(SEED_COUNT / 2);
  }

  private static int[][] generateCells(SplittableRandom random) {
    int[][] cells = new int[ROW_COUNT][];
    Arrays.setAll(cells, row -> Arrays.stream(GROUP_SIZES).map(size -> row / size).toArray());
    for (int error = 0; error < 2; error++) {
      int column = random.nextInt(GROUP_SIZES.length);
      cells[random.nextInt(ROW_COUNT)][column] = random.nextInt(ROW_COUNT / GROUP_SIZES[column]);
    }
    return cells;
  }

  private static void enumerateRepairs(
      int[][] cells, int firstCell, int rewriteCount, Set<List<String>> repairs) {
    if (rewriteCount == 0) {
      if (satisfiesRules(cells)) {
        repairs.add(formatRows(cells));
      }
      return;
    }
    for (int cell = firstCell; cell < ROW_COUNT * GROUP_SIZES.length; cell++) {
      int[] row = cells[cell / GROUP_SIZES.length];
      int column = cell % GROUP_SIZES.length;
      int original = row[column];
      for (int value = 0; value < ROW_COUNT / GROUP_SIZES[column]; value++) {
        row[column] = value;
        enumerateRepairs(cells, cell + 1, rewriteCount - 1, repairs);
      }
      row[column] = original;
    }
  }

  private static boolean satisfiesRules(int[][] cells) {
    for (int[] rule : RULES) {
      for (int[] left : cells) {
        for (int[] right : cells) {
          if (left[rule[0]] == right[rule[0]] && left[rule[1]] != right[rule[1]]) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static List<String> formatRows(int[][] cells) {
    return Arrays.stream(cells).map(row -> Ints.join(" ", row)).toList();
  }
}
