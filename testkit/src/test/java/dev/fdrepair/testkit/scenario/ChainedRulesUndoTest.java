package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the undo of random loads that change the same groups of two chained rules. The model is a
 * stack of table states: a repaired table has no conflict, so the loads since then have caused
 * every later rewrite, and undoing them must restore that state exactly.
 */
class ChainedRulesUndoTest {
  private static final int GROUP_COUNT = 150;
  private static final String UNCHANGED = "?";
  private static final List<String> COLUMNS = List.of("id", "phone", "zip", "city");

  /** Each letter is a load, a repair, or the undo of the latest load. */
  private static final List<String> PLANS =
      List.of("LRULRLRUU", "LLRUULRLLRUUU", "LRLRLRUULRUU", "LRLLRUULRLRUUU");

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private final List<List<List<String>>> groups = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private final PassOptions.Builder options = PassOptions.newBuilder().setMaxRewriteShare(1);
  private SplittableRandom random;

  /** {@code rowsBefore} is the result of undoing the load if the table was repaired then. */
  private record AppliedLoad(int number, Map<String, String> rowsBefore, boolean wasRepaired) {}

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("feed.seeds", PLANS.size()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void undoRestoresTheLastRepairedTable(long seed) {
    random = new SplittableRandom(seed);
    createTable();
    Deque<AppliedLoad> loads = new ArrayDeque<>();
    boolean isRepaired = true;
    Map<String, String> rows = readRows();
    rows.forEach((id, cells) -> history.add(id + " has " + cells));
    for (char step : PLANS.get((int) (seed % PLANS.size())).toCharArray()) {
      AppliedLoad undoneLoad = step == 'U' ? loads.pop() : null;
      if (undoneLoad != null) {
        checkCommitted(fixture.passes.startLoadUndo(TABLE, undoneLoad.number, "", false));
        isRepaired = undoneLoad.wasRepaired;
      } else if (step == 'L') {
        loads.push(new AppliedLoad(loadFeed(), rows, isRepaired));
        isRepaired = false;
      } else {
        repairTable();
        isRepaired = true;
      }
      Map<String, String> newRows = readRows();
      listDifferentIds(rows, newRows)
          .forEach(id -> history.add(id + " " + step + " " + newRows.get(id)));
      rows = newRows;
      if (undoneLoad != null && isRepaired) {
        List<String> ids = listDifferentIds(undoneLoad.rowsBefore, rows);
        assertThat(ids).as(() -> describeGroup(ids.getFirst())).isEmpty();
      }
    }
  }

  /** Under this policy, a row's value wins ties in the group to which the pass moves it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 7})
  void undoRestoresTheLastMergedTable(long seed) {
    options.setPolicy(PassOptions.Policy.MERGE);
    undoRestoresTheLastRepairedTable(seed);
  }

  private void createTable() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      List<List<String>> rows = new ArrayList<>();
      String zip = drawDigits(5);
      String city = drawWord();
      for (int household = random.nextInt(2); household >= 0; household--) {
        String phone = drawDigits(9);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          rows.add(List.of(group + "-" + rows.size(), phone, zip, city));
        }
      }
      groups.add(rows);
    }
    fixture.loadRows(COLUMNS, groups.stream().flatMap(List::stream).toList());
    fixture.admin.setRules(TABLE, "phone -> zip\nzip -> city");
  }

  /** In a third of the groups, it changes, moves, adds and deletes rows, with one of two cities. */
  private int loadFeed() {
    List<List<String>> events = new ArrayList<>();
    for (List<List<String>> rows : groups.subList(0, GROUP_COUNT / 3)) {
      String zip = drawDigits(5);
      List<String> cities = List.of(drawWord(), drawWord());
      for (List<String> row : rows) {
        String id = row.getFirst();
        String city = cities.get(random.nextInt(3) / 2);
        switch (random.nextInt(10)) {
          case 0 -> events.add(List.of(id, UNCHANGED, UNCHANGED, city, "u"));
          case 1, 2 -> events.add(List.of(id, UNCHANGED, zip, city, "u"));
          case 3 ->
              events.add(List.of(id + "-" + history.size(), row.get(1), row.get(2), city, "u"));
          case 4 -> events.add(List.of(id, "", "", "", "d"));
          default -> {}
        }
      }
    }
    LoadRequest request =
        LoadRequest.of(TABLE, List.of(), List.of())
            .withDeleteCondition("op", "d")
            .withUnchangedValue(UNCHANGED)
            .withNearDuplicatesAllowed();
    var source = new ListRowSource(List.of("id", "phone", "zip", "city", "op"), events);
    return fixture.client.getLoader().loadRows(request, source, _ -> {}).number();
  }

  private void repairTable() {
    int pass = fixture.passes.startRepair(TABLE, options.build());
    checkCommitted(pass);
    for (RewriteEntry entry :
        ImmutableList.copyOf(fixture.client.openTable(TABLE).getRewriteLog().readPass(pass))) {
      history.add(
          "%s %s %s by %s"
              .formatted(
                  entry.key().values().getFirst(),
                  entry.reason(),
                  COLUMNS.get(entry.column()),
                  entry.explanation().topValues()));
    }
  }

  private String drawDigits(int count) {
    return Long.toString(random.nextLong(1_000_000_000, 10_000_000_000L)).substring(0, count + 1);
  }

  private String drawWord() {
    var word = new StringBuilder();
    random.ints(8, 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }

  private void checkCommitted(int passNumber) {
    Pass pass = fixture.awaitPass(passNumber);
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
  }

  private Map<String, String> readRows() {
    Map<String, String> rows = new TreeMap<>();
    fixture
        .client
        .openTable(TABLE)
        .scan(Scan.ALL)
        .toList()
        .forEach(
            row -> rows.put(row.getText("id"), row.values().subList(1, COLUMNS.size()).toString()));
    return rows;
  }

  private static List<String> listDifferentIds(
      Map<String, String> first, Map<String, String> second) {
    MapDifference<String, String> difference = Maps.difference(first, second);
    return Stream.of(
            difference.entriesOnlyOnLeft(),
            difference.entriesOnlyOnRight(),
            difference.entriesDiffering())
        .flatMap(entries -> entries.keySet().stream())
        .sorted()
        .toList();
  }

  private String describeGroup(String id) {
    String prefix = id.substring(0, id.indexOf('-') + 1);
    return String.join("\n", history.stream().filter(line -> line.startsWith(prefix)).toList());
  }
}
