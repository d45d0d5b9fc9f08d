package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pass erases no key of a row that satisfies every rule with the values of its majorities. */
class DetachInvariantTest {
  private static final int ROW_COUNT = 6000;
  private static final int END_VALUE_COUNT = 5;

  /** The ends of the chains {@code a} and {@code b} have one domain, and determine {@code rate}. */
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 2", "6, 3", "8, 4"})
  void swappedEndsOfTwoChainsAreRestored(int chainLength, long seed) {
    var random = new SplittableRandom(seed);
    List<String> columns = new ArrayList<>();
    List<String> rules = new ArrayList<>();
    for (String chain : List.of("a", "b")) {
      for (int level = 0; level < chainLength; level++) {
        columns.add(chain + level);
        if (level > 0) {
          rules.add("%s%d -> %s%d".formatted(chain, level - 1, chain, level));
        }
      }
    }
    rules.add("a%d, b%d -> rate".formatted(chainLength - 1, chainLength - 1));
    var table =
        new VersionedTable(String.join(" ", columns) + " rate", rules.toArray(String[]::new));
    List<String> expectedRows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      List<String> cells = createChain(random.nextInt(ROW_COUNT / 20), chainLength, 100);
      cells.addAll(createChain(random.nextInt(ROW_COUNT / 20), chainLength, 200));
      cells.add(createValue((cells.get(chainLength - 1) + cells.getLast()).hashCode()));
      expectedRows.add(String.join(" ", cells));
      if (row % 500 == 0) {
        Collections.swap(cells, chainLength - 1, 2 * chainLength - 1);
      } else if (row % 100 == 0) {
        cells.set(chainLength - 1, createValue(random.nextInt(END_VALUE_COUNT)));
        cells.set(2 * chainLength - 1, createValue(random.nextInt(END_VALUE_COUNT)));
      }
      table.addRows(String.join(" ", cells));
    }

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expectedRows);
  }

  private static List<String> createChain(int entity, int length, int salt) {
    List<String> cells = new ArrayList<>();
    for (int level = 0; level < length - 1; level++) {
      cells.add(createValue(((long) (salt + level) << 32) + (entity >> (level / 2))));
    }
    cells.add(createValue((entity >> (length / 2)) % END_VALUE_COUNT));
    return cells;
  }

  private static String createValue(long seed) {
    return Long.toString(new SplittableRandom(seed).nextLong(1L << 37, 1L << 39));
  }
}
