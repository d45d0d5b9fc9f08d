package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Decision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass lists each conflict that it leaves under an approximate rule. */
class WithheldConflictTest {
  private static final int COLUMN_COUNT = 5;
  private static final String IGNORED = "TBD";
  private static final List<String> VALUES =
      List.of("ash", "birch", "brich", "cedar", "dogwood", "elm", "N/A", IGNORED, "-");

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40})
  void conflictOfProtectedValuesIsListed(int majorityRowCount) {
    var table =
        new VersionedTable("phone name", "phone ~> name", "protect name")
            .addRows(400, row -> "P%d Name%1$d".formatted(row / 4))
            .addRows(majorityRowCount, _ -> "555-0100 Ann")
            .addRows("555-0100 Robert");

    List<Decision> decisions = table.runPass();

    assertThat(listKeys(decisions)).containsExactly("555-0100");
    assertThat(decisions.getFirst().confidence())
        .isEqualTo(majorityRowCount / (majorityRowCount + 1f));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictThatADetachCreatesIsListed(boolean isFallback) {
    var table =
        new VersionedTable("customer zip city", "customer ~> zip", "zip -> city", "protect city")
            .addRows(3, _ -> "C1 01970 Salem")
            .addRows("C1 01970 Denver");

    List<Decision> decisions =
        isFallback ? table.runPass(VersionedTable.FALLBACK_ONLY) : table.runPass();

    assertThat(table.getRow(3)).isEqualTo("C1 - Denver");
    assertThat(listKeys(decisions)).containsExactlyInAnyOrder("C1", "01970");
  }

  /** Covers cycles, chains, directives, edits, reloaded cells and the fallback. */
  @Test
  void everyRemainingConflictOfARandomTableIsListed() {
    for (int seed = 0; seed < Integer.getInteger("repair.seeds", 400); seed++) {
      var random = new SplittableRandom(seed);
      List<int[]> approximateRules = new ArrayList<>();
      VersionedTable table = createRandomTable(random, approximateRules);
      for (int pass = 0; pass < 2; pass++) {
        List<Decision> decisions =
            table.listWithheldDecisions(
                seed % 5 == 0
                    ? VersionedTable.FALLBACK_ONLY
                    : new RepairOptions(RepairPolicy.GUARDED, 1, 1));

        assertThat(decisions.stream().map(it -> it.ruleIndex() + ":" + it.key().getFirst()))
            .as("seed %d, pass %d", seed, pass)
            .hasSameElementsAs(listConflicts(table, approximateRules));
        assertThat(decisions).allMatch(decision -> decision.confidence() >= 0);
        table.writeCells(
            random.nextBoolean() ? CellOrigin.LOAD : CellOrigin.EDIT,
            random.nextInt(table.getRowCount()),
            "c%d=%s".formatted(random.nextInt(COLUMN_COUNT), drawValue(random)));
      }
    }
  }

  /** Adds the index, the key column and the dependent of each to {@code approximateRules}. */
  private static VersionedTable createRandomTable(
      SplittableRandom random, List<int[]> approximateRules) {
    List<String> lines = new ArrayList<>();
    for (int pair :
        random
            .ints(0, COLUMN_COUNT * (COLUMN_COUNT - 1))
            .distinct()
            .limit(random.nextInt(1, 7))
            .toArray()) {
      int key = pair % COLUMN_COUNT;
      int dependent = (key + 1 + pair / COLUMN_COUNT) % COLUMN_COUNT;
      boolean isApproximate = lines.isEmpty() || random.nextBoolean();
      if (isApproximate) {
        approximateRules.add(new int[] {lines.size(), key, dependent});
      }
      lines.add("c%d %s c%d".formatted(key, isApproximate ? "~>" : "->", dependent));
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      lines.add("ignore c%d = '%s'".formatted(column, IGNORED));
    }
    lines.add(List.of("", "protect c0", "prefer edits for c1").get(random.nextInt(3)));
    var table = new VersionedTable("c0 c1 c2 c3 c4", lines.toArray(String[]::new));
    for (int count = random.nextInt(2, 12); count > 0; count--) {
      String[] cells = new String[COLUMN_COUNT];
      Arrays.setAll(cells, _ -> drawValue(random));
      for (int copy = random.nextInt(4) == 0 ? 12 : random.nextInt(1, 4); copy > 0; copy--) {
        String[] row = cells.clone();
        if (random.nextInt(4) == 0) {
          row[random.nextInt(COLUMN_COUNT)] = drawValue(random);
        }
        table.addRows(String.join(" ", row));
      }
    }
    return table;
  }

  private static String drawValue(SplittableRandom random) {
    return VALUES.get(random.nextInt(VALUES.size()));
  }

  private static List<String> listConflicts(VersionedTable table, List<int[]> approximateRules) {
    SetMultimap<String, String> valuesByGroup = HashMultimap.create();
    for (int[] rule : approximateRules) {
      for (int row = 0; row < table.getRowCount(); row++) {
        String key = table.getCell(row, "c" + rule[1]);
        if (!key.equals("-") && !key.equals(IGNORED)) {
          valuesByGroup.put(rule[0] + ":" + key, table.getCell(row, "c" + rule[2]));
        }
      }
    }
    return valuesByGroup.keySet().stream()
        .filter(group -> valuesByGroup.get(group).size() > 1)
        .toList();
  }

  private static List<String> listKeys(List<Decision> decisions) {
    return decisions.stream().map(decision -> decision.key().getFirst().toString()).toList();
  }
}
