package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A table with random changes, whose passes are compared with full ones. */
abstract class IndexedTableFixture {
  static final List<String> COLUMNS = List.of("id", "a", "b", "c", "d");
  static final String RULES =
      "a -> b\nb -> c where d != 'v1'\nc ~> d\nignore a = 'v2'\ntrust d = 'v3' weight 3";
  static final int ROW_COUNT = 90;
  static final int GROUP_COUNT = 15;

  /** So many overlays make a compaction due. */
  private static final int COMPACTED_LOAD_COUNT = 17;

  static final PassOptions OPTIONS = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  /** A pass logs an error, and repeats its work without the index, if that fails the recheck. */
  final List<String> loggedErrors = new ArrayList<>();

  private final ErrorLogCollector errorCollector = new ErrorLogCollector(loggedErrors);
  ClusterFixture fixture;
  SplittableRandom random;
  Table table;

  @AfterEach
  void stopCluster() {
    fixture.close();
    errorCollector.close();
    assertThat(loggedErrors).isEmpty();
  }

  /** The indexed rows include inserts, changes and deletions that no compaction has written. */
  void startIndexedTable(ClusterFixture newFixture) {
    random = new SplittableRandom(1);
    fixture = newFixture;
    loadRows(0, ROW_COUNT);
    table = fixture.client.openTable(TABLE);
    compactTable();
    editRows();
    deleteAndInsertRows();
    fixture.admin.setRules(TABLE, RULES);
    fixture.awaitRetainedIndex();
  }

  List<Path> listIndexFiles(int node, String suffix) {
    return fixture.cluster.getDisk(node).listFiles().stream()
        .filter(file -> file.toString().contains("retained-index"))
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  int getBuildCount() {
    return fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount();
  }

  void editRows() {
    for (int count = 0; count < 8; count++) {
      table.put(drawKey(), Map.of(COLUMNS.get(random.nextInt(1, COLUMNS.size())), drawValue()));
    }
  }

  /** One deleted row comes back with other cells. */
  void deleteAndInsertRows() {
    List<Key> keys = List.of(drawKey(), drawKey(), drawKey());
    for (Key key : keys) {
      var _ = table.delete(key);
    }
    for (Key key : List.of(keys.getFirst(), Key.of("new" + random.nextInt()))) {
      table.put(key, Map.of("a", drawValue(), "b", drawValue(), "d", drawValue()));
    }
  }

  void compactTable() {
    for (int count = 0; count < COMPACTED_LOAD_COUNT; count++) {
      loadRows(random.nextInt(ROW_COUNT), 6);
    }
  }

  void repairAndUndo() {
    int number = commitRepair();
    assertPassEqualsFullPass("indexed");
    awaitCommit(fixture.passes.startUndo(TABLE, number));
  }

  /** A rejection restores cells and marks them as excepted. */
  void repairAndReject() {
    int number = commitRepair();
    List<Long> decisionIds =
        readLog(number).stream().map(RewriteEntry::decisionId).distinct().limit(3).toList();
    awaitCommit(fixture.passes.startReject(TABLE, number, decisionIds));
    assertThat(table.getReviewReader().listExceptions()).isNotEmpty();
  }

  int commitRepair() {
    int number = fixture.passes.startRepair(TABLE, OPTIONS);
    awaitCommit(number);
    editRows();
    return number;
  }

  void awaitCommit(int number) {
    assertThat(fixture.awaitPass(number).getState()).isEqualTo(Pass.State.COMMITTED);
  }

  void assertPassEqualsFullPass(String... expectedPlans) {
    Pass pass = runDryRun(OPTIONS.toBuilder().putTuning("broadcast", "false"));
    List<List<Object>> rewrites = describeRewrites(pass);
    assertThat(pass.getStatistics().getPlan()).isIn((Object[]) expectedPlans);
    assertThat(rewrites)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            describeRewrites(runDryRun(OPTIONS.toBuilder().setFull(true))));
  }

  Pass runDryRun(PassOptions.Builder options) {
    Pass pass = fixture.passes.repairTable(TABLE, options.setDryRun(true).build());
    assertThat(pass.getAbortReason()).isEmpty();
    return pass;
  }

  List<List<Object>> describeRewrites(Pass pass) {
    return readLog(pass.getNumber()).stream()
        .map(entry ->
            Arrays.<Object>asList(
                entry.key(),
                entry.column(),
                entry.newValue(),
                entry.reason(),
                entry.explanation(),
                entry.confidence()))
        .toList();
  }

  private List<RewriteEntry> readLog(int number) {
    return Streams.stream(table.getRewriteLog().readPass(number)).toList();
  }

  void loadRows(int firstId, int rowCount) {
    fixture.loadRows(
        COLUMNS, IntStream.range(firstId, firstId + rowCount).mapToObj(this::generateRow).toList());
  }

  /** Returns a row that satisfies the rules, apart from one random cell in ten. */
  private List<String> generateRow(int id) {
    List<String> row = new ArrayList<>(List.of(Integer.toString(id)));
    while (row.size() < COLUMNS.size()) {
      row.add(random.nextInt(10) == 0 ? drawValue() : "v" + id % GROUP_COUNT);
    }
    return row;
  }

  private Key drawKey() {
    return Key.of(Integer.toString(random.nextInt(ROW_COUNT)));
  }

  private String drawValue() {
    return "v" + random.nextInt(GROUP_COUNT);
  }
}
