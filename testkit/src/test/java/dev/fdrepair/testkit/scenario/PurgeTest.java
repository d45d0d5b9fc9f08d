package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code delete --purge}. Every value that only the purged row has contains "secret". */
class PurgeTest {
  private static final Duration STATED_TIME = Duration.ofMinutes(5);
  private static final Pattern SECRET = Pattern.compile("secret");
  private static final Key KEY = Key.of("0");
  private static final List<String> COLUMNS = List.of("id", "zip", "city", "name", "phone");
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  @Test
  void noFileHasTheRowsUniqueValuesAfterTheStatedTime() {
    try (var fixture = new ClusterFixture(1, 3, 20_000, /* recentPassCount= */ 2)) {
      createHistory(fixture, 60_000);
      Set<String> files = findFiles(fixture, SECRET);
      assertThat(files.stream().map(Files::getFileExtension))
          .contains(
              "segment",
              "delta",
              "patch",
              "archive",
              "changes",
              "memtable",
              "activelog",
              "sealedlog");
      assertThat(files)
          .anyMatch(file -> file.contains("/controller/") && file.endsWith(".archive"))
          .anyMatch(file -> file.contains("/retained-index/"));
      assertThat(
              files.stream().map(file -> file.replaceAll(".*/(shard-\\d+)/.*|.*", "$1")).distinct())
          .as("votes and decisions on other shards")
          .hasSizeGreaterThan(2);

      fixture.admin.purgeRow(TABLE, KEY.values());
      fixture.simulation.runFor(STATED_TIME);

      assertThat(findFiles(fixture, SECRET)).isEmpty();
      assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getState())
          .isEqualTo(RetainedIndexStatus.State.CURRENT);
    }
  }

  @Test
  void rowThatWasDeletedEarlierLeavesNoTombstoneValue() {
    try (var fixture = new ClusterFixture(2, 3)) {
      createHistory(fixture, 200);
      Table table = fixture.client.openTable(TABLE);
      var pattern = Pattern.compile("secret|1957-03-04");
      table.put(KEY, Map.of("phone", "1957-03-04"));
      table.delete(KEY);
      compactTable(fixture);
      assertThat(findFiles(fixture, pattern)).anyMatch(file -> file.endsWith(".tombstones"));

      fixture.admin.purgeRow(TABLE, KEY.values());

      awaitRemoval(fixture, pattern);
    }
  }

  @Test
  void logsKeepTheirLinesAndNoUndoRestoresAValue() {
    try (var fixture = new ClusterFixture(3, 3)) {
      createHistory(fixture, 200);
      Table table = fixture.client.openTable(TABLE);
      List<RewriteEntry> ownLines = table.getRewriteLog().findRewrites(KEY);
      List<String> otherLines = listOtherLines(fixture);
      Map<String, Row> otherRows = readRows(table);
      otherRows.remove("0");
      ChangeCursor cursor = table.fetchCursor();

      fixture.admin.purgeRow(TABLE, KEY.values());

      assertThat(readRows(table)).isEqualTo(otherRows);
      assertThat(listOtherLines(fixture)).isEqualTo(otherLines).isNotEmpty();
      assertThat(table.getRewriteLog().findRewrites(KEY))
          .hasSameSizeAs(ownLines)
          .isNotEmpty()
          .allMatch(line -> String.valueOf(line.oldValue()).equals("[purged old value]"))
          .allMatch(line -> String.valueOf(line.newValue()).equals("[purged new value]"))
          .allMatch(line -> line.decisionId() == 0 && line.explanation().topValues().isEmpty());
      try (TableView view = table.pinVersion()) {
        assertThat(ImmutableList.copyOf(view.scanChanges(cursor)))
            .extracting(change -> change.getOperation() + " " + change.row().getText("id"))
            .containsExactly("delete 0");
      }
      assertThat(fixture.passes.getReviewState(TABLE, 0).getResolutionsList())
          .extracting(Resolution::getValue)
          .containsExactly("Salem");
      // The decision that the row was part of keeps the values that other rows have.
      assertThat(
              table
                  .getReviewReader()
                  .findDecisions(
                      fixture.passes.getPass(TABLE, 1), Set.of(ownLines.getFirst().decisionId())))
          .singleElement()
          .asString()
          .contains("zip0", "city0", "[purged]")
          .doesNotContain("secret");

      assertCommitted(fixture.awaitPass(fixture.passes.startUndo(TABLE, 1)));
      assertThat(table.get(KEY)).isEmpty();
      assertThat(table.get(Key.of("11")).orElseThrow().getText("city")).isEqualTo("typo");
      assertCommitted(fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, 2, "", false)));
      assertThat(table.get(KEY)).isEmpty();
      table.put(KEY, Map.of("zip", "other", "city", "[purged new value]"));
      assertCommitted(fixture.awaitPass(fixture.passes.startUndo(TABLE, ownLines.get(1).pass())));
      assertThat(table.get(KEY).orElseThrow().getText("city")).isEqualTo("[purged new value]");
      assertCommitted(fixture.passes.repairTable(TABLE, REPAIR));
      assertThat(fixture.countViolations()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, shard.split", "3, shard.receiveSplit", "4, shard.appendCommand"})
  void purgeSurvivesAPowerLossAndLosesNoOtherWrite(int seed, String faultMethod) {
    try (var fixture = new ClusterFixture(seed, 3)) {
      createHistory(fixture, 200);
      SimulatedProcess process = fixture.cluster.startClientProcess();
      Table writer =
          fixture.cluster.connectClient(process).openTable(fixture.admin.getTable(TABLE));
      var isPurged = new AtomicBoolean();
      CompletableFuture<Integer> writeCount =
          process
              .getScheduler()
              .startTask(
                  "writer",
                  () -> {
                    int count = 0;
                    for (; !isPurged.get(); count++) {
                      writer.put(Key.of("new" + count), Map.of("name", "new"));
                    }
                    return count;
                  });
      int victim = (fixture.cluster.getStatus().getControllerLeader() + seed % 2) % 3;
      fixture.runOnNextRequest(faultMethod, () -> fixture.cluster.getProcess(victim).losePower());

      fixture.admin.purgeRow(TABLE, KEY.values());
      isPurged.set(true);
      int expectedCount = fixture.client.getEnvironment().scheduler().await(writeCount);
      fixture.cluster.startNode(victim);

      Table table = fixture.client.openTable(TABLE);
      assertThat(table.get(KEY)).isEmpty();
      assertThat(table.count(Filter.equalTo("name", "new"))).isEqualTo(expectedCount).isPositive();
      awaitRemoval(fixture, SECRET);
    }
  }

  @Test
  void followerWithAFullDiskLosesTheValuesToo() {
    try (var fixture = new ClusterFixture(5, 3)) {
      fixture.loadDirtyTable(10);
      Table table = fixture.client.openTable(TABLE);
      table.put(KEY, Map.of("city", "secret"));
      SimulatedDisk disk = fixture.cluster.getDisk(2);
      disk.setCapacityBytes(disk.getUsedBytes() + (50 << 20));
      fixture.simulation.runFor(Duration.ofSeconds(10));

      fixture.admin.purgeRow(TABLE, KEY.values());

      awaitRemoval(fixture, SECRET);
      disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      fixture.cluster.awaitReady();
    }
  }

  @Test
  void keyOfAnotherLengthIsRefused() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(1);

      assertThatThrownBy(() -> fixture.admin.purgeRow(TABLE, Key.of("0", "0").values()))
          .hasMessageContaining("expected a key of 1 cells, but got 2");
    }
  }

  /** Gives row 0 loaded, edited and rewritten values, an exception and a resolution. */
  private static void createHistory(ClusterFixture fixture, int rowCount) {
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, rowCount)
            .mapToObj(row ->
                List.of(
                    Integer.toString(row),
                    "zip" + row / 10,
                    row == 0 ? "secret city" : row == 1 || row == 11 ? "typo" : "city" + row / 10,
                    row == 0 ? "secret name" : "name of row " + row,
                    row == 0 ? "secret phone" : "phone of row " + row))
            .toList());
    fixture.admin.setRules(TABLE, "zip -> city\nphone -> name\nprotect zip");
    Table table = fixture.client.openTable(TABLE);
    assertCommitted(fixture.passes.repairTable(TABLE, REPAIR));
    assertCommitted(
        fixture.awaitPass(
            fixture.passes.startResolve(
                TABLE, "phone -> name", List.of("secret phone"), "secret resolution")));
    assertCommitted(
        fixture.awaitPass(
            fixture.passes.startResolve(TABLE, "zip -> city", List.of("zip5"), "Salem")));
    for (int pass = 0; pass < 7; pass++) {
      fixture.loadRows(
          List.of("id", "city"),
          IntStream.range(0, 4)
              .mapToObj(row -> List.of("" + row, row == 0 ? "secret feed" : "city0"))
              .toList());
      table.put(Key.of("20"), Map.of("zip", "zip0", "city", "moved" + pass));
      assertCommitted(fixture.passes.repairTable(TABLE, REPAIR));
    }
    for (int index = 0; index < 6; index++) {
      assertCommitted(
          fixture.awaitPass(
              fixture.passes.startResolve(TABLE, "zip -> city", List.of("zip5"), "Salem")));
    }
    RewriteEntry last = table.getRewriteLog().findRewrites(KEY).getLast();
    assertCommitted(
        fixture.awaitPass(
            fixture.passes.startReject(TABLE, last.pass(), List.of(last.decisionId()))));
    table.put(KEY, Map.of("name", "secret edit"));
    compactTable(fixture);
    table.put(KEY, Map.of("name", "secret memtable"));
    assertCommitted(fixture.passes.repairTable(TABLE, REPAIR));
    fixture.awaitRetainedIndex();
    fixture.simulation.runFor(Duration.ofSeconds(35));
    table.put(KEY, Map.of("name", "secret log entry"));
  }

  /** The layers of these loads exceed the number at which a compaction starts. */
  private static void compactTable(ClusterFixture fixture) {
    for (int load = 0; load < 17; load++) {
      String name = "name of load " + load;
      fixture.loadRows(
          List.of("id", "name"),
          IntStream.range(100, 140).mapToObj(row -> List.of("" + row, name)).toList());
    }
    fixture.simulation.runFor(Duration.ofSeconds(10));
  }

  /** Redacts the votes for the values that the row has had, and no other row still has. */
  private static List<String> listOtherLines(ClusterFixture fixture) {
    Table table = fixture.client.openTable(TABLE);
    return Streams.stream(fixture.passes.readAllPasses(TABLE))
        .flatMap(pass -> Streams.stream(table.getRewriteLog().readPass(pass.getNumber())))
        .filter(line -> !line.key().equals(KEY))
        .map(line ->
            line.toString().replaceAll("value=(secret [a-z]+|moved[0-5])", "value=[purged]"))
        .toList();
  }

  private static Map<String, Row> readRows(Table table) {
    return new TreeMap<>(Maps.uniqueIndex(table.scan(Scan.ALL).toList(), row -> row.getText("id")));
  }

  private static void awaitRemoval(ClusterFixture fixture, Pattern pattern) {
    for (Duration time = Duration.ZERO;
        time.compareTo(STATED_TIME) < 0;
        time = time.plusSeconds(30)) {
      fixture.simulation.runFor(Duration.ofSeconds(30));
      if (findFiles(fixture, pattern).isEmpty()) {
        return;
      }
    }
    assertThat(findFiles(fixture, pattern)).isEmpty();
  }

  private static Set<String> findFiles(ClusterFixture fixture, Pattern pattern) {
    return StoredContent.findFiles(fixture, fixture.client.openTable(TABLE).getSchema(), pattern);
  }

  private static void assertCommitted(Pass pass) {
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
  }
}
