package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Writes, loads, passes and undos whose every response and rewrite log must equal a model, for
 * tests that damage files meanwhile. Every pass must commit.
 */
final class CorruptionWorkload {
  /** Each step adds at least three overlays, and 16 make a compaction due. */
  static final int STEPS_PER_COMPACTION = 6;

  private static final int GROUP_COUNT = 300;
  private static final int GROUP_SIZE = 8;
  private static final int ROW_COUNT = GROUP_COUNT * GROUP_SIZE;
  private static final List<String> COLUMNS = List.of("id", "zip", "city", "state", "note");
  private static final int CITY = 2;
  private static final int NOTE = 4;

  private final FdRepairClient client;
  private final PassClient passes;
  private final SplittableRandom random;
  private final Map<String, List<String>> expectedRows = new TreeMap<>();
  private final Set<String> plans = new TreeSet<>();
  private Table table;
  private int lastWrittenGroup;

  CorruptionWorkload(FdRepairClient client, SplittableRandom random) {
    this.client = client;
    this.passes = client.getPassClient();
    this.random = random;
  }

  void createTables() {
    var _ =
        client
            .getLoader()
            .loadRows(
                LoadRequest.of("states", List.of("zip"), List.of()),
                new ListRowSource(
                    List.of("zip", "state"),
                    IntStream.range(0, GROUP_COUNT)
                        .mapToObj(group -> List.of("zip" + group, "state" + group % 7))
                        .toList()),
                _ -> {});
    loadRows(IntStream.range(0, ROW_COUNT));
    client
        .getAdminClient()
        .setRules(
            TABLE, "zip -> city\nzip -> state from states\nprotect zip\nprefer majority for city");
    table = client.openTable(TABLE);
  }

  /** Returns the plans of the passes so far. */
  Set<String> getPlans() {
    return Set.copyOf(plans);
  }

  /** Each step writes, loads, repairs and scans, and some undo their pass. */
  void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      runStep();
    }
  }

  private void runStep() {
    List<String> expectedRewrites = IntStream.range(0, 4).mapToObj(_ -> writeTypo()).toList();
    writeConditionally();
    loadRows(random.ints(60, 0, ROW_COUNT).distinct().filter(row -> row % GROUP_SIZE > 1));
    Pass pass = runPass(random.nextInt(3) == 0, expectedRewrites);
    if (random.nextInt(4) == 0) {
      Pass undo = passes.awaitPass(TABLE, passes.startUndo(TABLE, pass.getNumber()), _ -> {});
      assertThat(undo.getStatistics().getRewrites()).isEqualTo(expectedRewrites.size());
      var _ = runPass(true, expectedRewrites);
    }
    String zip = "zip" + random.nextInt(GROUP_COUNT);
    assertThat(scanRows(Scan.ALL.withFilter(Filter.equalTo("zip", zip))))
        .containsExactlyElementsOf(
            expectedRows.values().stream().filter(row -> row.contains(zip)).toList());
  }

  /** Returns the rewrite that the next pass must make. No group gets two typos in one step. */
  private String writeTypo() {
    lastWrittenGroup = (lastWrittenGroup + 7) % GROUP_COUNT;
    String id = Integer.toString(lastWrittenGroup * GROUP_SIZE);
    String city = expectedRows.get(id).get(CITY);
    String typo = city + (char) random.nextInt('a', 'z' + 1);
    table.put(Key.of(id), Map.of("city", typo));
    return describeRewrite(Key.of(id), CITY, typo, city);
  }

  /** Every replica evaluates the conditions on its own files. */
  private void writeConditionally() {
    for (int write = 0; write < 10; write++) {
      String id = Integer.toString(random.nextInt(GROUP_COUNT) * GROUP_SIZE + 1);
      List<String> row = expectedRows.get(id);
      if (row == null) {
        row = createRow(Integer.parseInt(id));
        Mutation insert = Mutation.insert(Key.of(id));
        for (int column = 1; column < COLUMNS.size(); column++) {
          insert.set(COLUMNS.get(column), row.get(column));
        }
        assertThat(table.write(insert)).isTrue();
        expectedRows.put(id, row);
      } else {
        assertThat(table.get(Key.of(id)).map(CorruptionWorkload::listCells)).contains(row);
        assertThat(
                table.write(
                    Mutation.delete(Key.of(id)).onlyIf(Filter.equalTo("note", row.get(NOTE)))))
            .isTrue();
        expectedRows.remove(id);
      }
    }
  }

  private Pass runPass(boolean isFull, List<String> expectedRewrites) {
    PassOptions.Builder options = PassOptions.newBuilder().setFull(isFull);
    if (random.nextBoolean()) {
      options.putTuning("broadcast", "false");
    }
    Pass pass = passes.repairTable(TABLE, options.build());
    plans.add(pass.getStatistics().getPlan());
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    assertThat(table.getRewriteLog().readPass(pass.getNumber()))
        .map(entry ->
            describeRewrite(entry.key(), entry.column(), entry.oldValue(), entry.newValue()))
        .containsExactlyInAnyOrderElementsOf(expectedRewrites);
    return pass;
  }

  private static String describeRewrite(Key key, int column, Object oldValue, Object newValue) {
    return "%s, column %d: %s to %s".formatted(key, column, oldValue, newValue);
  }

  private void loadRows(IntStream ids) {
    List<List<String>> rows = ids.mapToObj(this::createRow).toList();
    var _ =
        client
            .getLoader()
            .loadRows(
                LoadRequest.of(TABLE, List.of("id"), List.of()),
                new ListRowSource(COLUMNS, rows),
                _ -> {});
    rows.forEach(row -> expectedRows.put(row.getFirst(), row));
  }

  private List<String> createRow(int id) {
    int group = id / GROUP_SIZE;
    return List.of(
        Integer.toString(id),
        "zip" + group,
        "Springfield " + group,
        "state" + group % 7,
        "n" + random.nextInt(1_000));
  }

  /** Compares all rows with the model. */
  void checkRows() {
    assertThat(scanRows(Scan.ALL)).isEqualTo(List.copyOf(expectedRows.values()));
  }

  private List<List<String>> scanRows(Scan scan) {
    return table.scan(scan).toList().stream()
        .map(CorruptionWorkload::listCells)
        .sorted(Comparator.comparing(List::getFirst))
        .toList();
  }

  private static List<String> listCells(Row row) {
    return COLUMNS.stream().map(row::getText).toList();
  }
}
