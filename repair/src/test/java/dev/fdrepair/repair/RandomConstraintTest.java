package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * On random tables with cycles, protected columns, reference tables and exceptions, a pass finds a
 * repair exactly if one exists. The pass's own recheck tests that the result satisfies the rules.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomConstraintTest {
  private static final int COLUMN_COUNT = 5;
  private static final String NULL = "-";
  private static final String IGNORED = "TBD";
  private static final List<String> VALUES =
      List.of("ash", "birch", "cedar", "dogwood", IGNORED, NULL);
  private static final int REAL_VALUE_COUNT = 4;

  private record TestRule(int key, int dependent, Map<String, String> referenceValues) {}

  private final List<TestRule> rules = new ArrayList<>();
  private final List<List<String>> rows = new ArrayList<>();
  private final BitSet protectedColumns = new BitSet();
  private final BitSet exceptedCells = new BitSet();

  static IntStream listSeeds() {
    // In the added table, only every second step of the fallback reads the conflicting majority.
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("repair.seeds", 300)), IntStream.of(1249));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void passFindsARepairIfOneExists(int seed) {
    VersionedTable table = createTable(new SplittableRandom(seed));
    RepairOptions options =
        seed % 3 == 0
            ? VersionedTable.FALLBACK_ONLY
            : new RepairOptions(RepairPolicy.GUARDED, 1, 1);

    if (!hasRepair()) {
      assertThatThrownBy(() -> table.runPass(options))
          .hasMessageContainingAll("rule \"", "conflict");
      return;
    }
    table.runPass(options);

    for (int row = 0; row < rows.size(); row++) {
      for (int column = 0; column < COLUMN_COUNT; column++) {
        String cell = table.getCell(row, "c" + column);
        if (isFixed(row, column) || cell.equals(IGNORED)) {
          assertThat(cell).isEqualTo(rows.get(row).get(column));
        }
      }
    }
    assertThat(table.runPass()).isEmpty();
  }

  private VersionedTable createTable(SplittableRandom random) {
    List<String> lines = new ArrayList<>();
    for (int pair :
        random
            .ints(0, COLUMN_COUNT * (COLUMN_COUNT - 1))
            .distinct()
            .limit(random.nextInt(2, 7))
            .toArray()) {
      int key = pair % COLUMN_COUNT;
      var rule = new TestRule(key, (key + 1 + pair / COLUMN_COUNT) % COLUMN_COUNT, new HashMap<>());
      for (int count = random.nextInt(-2, 4); count > 0; count--) {
        rule.referenceValues.put(
            VALUES.get(random.nextInt(REAL_VALUE_COUNT)),
            VALUES.get(random.nextInt(REAL_VALUE_COUNT)));
      }
      rules.add(rule);
      lines.add(
          "c%d -> c%d%s"
              .formatted(
                  key, rule.dependent, rule.referenceValues.isEmpty() ? "" : " from master"));
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      lines.add("ignore c%d = '%s'".formatted(column, IGNORED));
      if (column == 0 || random.nextInt(6) == 0) {
        protectedColumns.set(column);
        lines.add("protect c" + column);
      }
    }
    var table = new VersionedTable("c0 c1 c2 c3 c4", lines.toArray(String[]::new));
    for (TestRule rule : rules) {
      rule.referenceValues.forEach(
          (key, value) -> table.setReferenceValue(rules.indexOf(rule), key, value));
    }
    for (int row = 0, rowCount = random.nextInt(2, 25); row < rowCount; row++) {
      rows.add(
          row > 0 && random.nextBoolean()
              ? rows.getLast()
              : random.ints(COLUMN_COUNT, 0, VALUES.size()).mapToObj(VALUES::get).toList());
      table.addRows(String.join(" ", rows.getLast()));
      int column = random.nextInt(5 * COLUMN_COUNT);
      if (column < COLUMN_COUNT && !protectedColumns.get(column)) {
        exceptedCells.set(row * COLUMN_COUNT + column);
        table.addException(row, "c" + column, rows.getLast().get(column));
      }
    }
    return table;
  }

  /** Clears all cells that a pass may rewrite, and fills those that the rules then force. */
  private boolean hasRepair() {
    String[][] cells = new String[rows.size()][COLUMN_COUNT];
    for (int row = 0; row < cells.length; row++) {
      for (int column = 0; column < COLUMN_COUNT; column++) {
        cells[row][column] = isFixed(row, column) ? rows.get(row).get(column) : NULL;
      }
    }
    return IntStream.rangeClosed(0, cells.length * COLUMN_COUNT)
        .allMatch(_ -> rules.stream().allMatch(rule -> tryFillCells(rule, cells)));
  }

  private boolean tryFillCells(TestRule rule, String[][] cells) {
    int[] members =
        IntStream.range(0, cells.length)
            .filter(row -> !isExcepted(row, rule.key) && !isExcepted(row, rule.dependent))
            .filter(row -> VALUES.indexOf(cells[row][rule.key]) < REAL_VALUE_COUNT)
            .toArray();
    Map<String, String> valuesByKey = new HashMap<>(rule.referenceValues);
    for (int row : members) {
      if (!cells[row][rule.dependent].equals(NULL)) {
        valuesByKey.putIfAbsent(cells[row][rule.key], cells[row][rule.dependent]);
      }
    }
    for (int row : members) {
      String expected = valuesByKey.getOrDefault(cells[row][rule.key], NULL);
      String actual = cells[row][rule.dependent];
      if (!actual.equals(expected) && (!actual.equals(NULL) || isFixed(row, rule.dependent))) {
        return false;
      }
      cells[row][rule.dependent] = expected;
    }
    return true;
  }

  private boolean isFixed(int row, int column) {
    return protectedColumns.get(column) || isExcepted(row, column);
  }

  private boolean isExcepted(int row, int column) {
    return exceptedCells.get(row * COLUMN_COUNT + column);
  }
}
