package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.server.controller.PassHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After each random step, the dry runs of all plans must produce the same table. */
class IncrementalBaselineTest {
  private static final List<String> COLUMNS = List.of("id", "a", "b", "c", "d");
  private static final List<String> RULE_SETS =
      List.of("a -> b\nb -> c", "a -> b\nb -> a\nc -> d", "a -> d\nb, c -> d");
  private static final int ROW_COUNT = 60;
  private static final int GROUP_COUNT = 12;
  private static final int STEP_COUNT = 20;
  private static final PassOptions OPTIONS = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  /** A pass logs an error, and repeats its work without the index, if that fails the recheck. */
  private final List<String> loggedErrors = new ArrayList<>();

  private final ErrorLogCollector errorCollector = new ErrorLogCollector(loggedErrors);
  private ClusterFixture fixture;
  private SplittableRandom random;
  private Table table;
  private int lastRepair;
  private int commitsSinceRepair;
  private boolean hasBaseline;

  @AfterEach
  void stopCluster() {
    fixture.close();
    errorCollector.close();
    assertThat(loggedErrors).isEmpty();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("fdrepair.baseline.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void incrementalPassEqualsFullPass(long seed) {
    loadRepairedTable(seed);
    List<Runnable> steps = new ArrayList<>(listSteps());
    steps.add(this::restartNode);
    List<String> plans = new ArrayList<>();

    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(3) == 0) {
        fixture.awaitRetainedIndex();
      }
      steps.get(random.nextInt(steps.size())).run();
      Pass incremental = runDryRun(OPTIONS.toBuilder());
      Pass indexed = runDryRun(OPTIONS.toBuilder().putTuning("broadcast", "false"));
      Pass full = runDryRun(OPTIONS.toBuilder().setFull(true));

      plans.add(indexed.getStatistics().getPlan());
      assertThat(incremental.getStatistics().getPlan())
          .as("step %d", step)
          .isIn(hasBaseline ? List.of("broadcast", "indexed") : List.of("full", "indexed"));
      assertThat(full.getStatistics().getIncremental()).isFalse();
      for (Pass pass : List.of(incremental, indexed)) {
        assertThat(scanResult(pass))
            .as("step %d", step)
            .containsExactlyInAnyOrderElementsOf(scanResult(full));
      }
    }
    assertThat(plans).contains("indexed").doesNotContain("broadcast");
  }

  /** The steps leave no pause for an index build, so only the baseline determines the plan. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void passIsIncrementalExactlyIfItHasABaseline(long seed) {
    loadRepairedTable(seed);
    List<Runnable> steps = listSteps();

    for (int step = 0; step < STEP_COUNT; step++) {
      steps.get(random.nextInt(steps.size())).run();
      Pass incremental = runDryRun(OPTIONS.toBuilder());
      Pass full = runDryRun(OPTIONS.toBuilder().setFull(true));

      assertThat(incremental.getStatistics().getPlan())
          .as("step %d", step)
          .isEqualTo(hasBaseline ? "broadcast" : "full");
      assertThat(scanResult(incremental))
          .as("step %d", step)
          .containsExactlyInAnyOrderElementsOf(scanResult(full));
    }
  }

  @Test
  void passUsesTheIndexDirectlyAfterARestart() {
    fixture = new ClusterFixture(1, 4);
    random = new SplittableRandom(1);
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.awaitRetainedIndex();
    assertThat(runDryRun(OPTIONS.toBuilder()).getStatistics().getPlan()).isEqualTo("indexed");

    restartNode();
    Pass pass = fixture.passes.repairTable(TABLE, OPTIONS);
    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void indexIsRebuiltForNewRulesButNotForAnUnchangedTable() {
    fixture = new ClusterFixture(1, 3);
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.awaitRetainedIndex();
    fixture.admin.setRules(TABLE, "zip -> city\ncity -> zip");

    assertThat(runDryRun(OPTIONS.toBuilder()).getStatistics().getPlan()).isEqualTo("full");
    fixture.awaitRetainedIndex();
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isEqualTo(2);
    assertThat(runDryRun(OPTIONS.toBuilder()).getStatistics().getPlan()).isEqualTo("indexed");
    fixture.awaitRetainedIndex();
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isEqualTo(2);
  }

  @Test
  void failedBuildsDoNotLengthenThePauseThatALaterOneNeeds() {
    int nodeCount = 4;
    int workerOnlyNode = 3; // The restart of a controller member would reset the retry delay.
    fixture = new ClusterFixture(1, nodeCount);
    fixture.loadDirtyTable(GROUP_COUNT);
    for (int failureCount = 0; failureCount < 2; failureCount++) {
      var startCount = new AtomicInteger();
      fixture
          .simulation
          .getNetwork()
          .setRequestListener(method -> {
            // The first job checks the index, and the second builds it.
            if (method.equals("job.start") && startCount.incrementAndGet() == 2 * nodeCount) {
              fixture.simulation.schedule(
                  Duration.ZERO, fixture.cluster.getProcess(workerOnlyNode)::kill);
            }
          });
      while (startCount.get() < 2 * nodeCount) {
        fixture.simulation.runFor(Duration.ofMillis(100));
      }
      fixture.cluster.startNode(workerOnlyNode);
      fixture.cluster.awaitReady();
    }
    for (int second = 0; second < 90; second++) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isZero();

    fixture.simulation.runFor(LoadMethods.COMPACTION_TIMEOUT.plusSeconds(5));

    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isOne();
  }

  private void loadRepairedTable(long seed) {
    random = new SplittableRandom(seed);
    fixture = new ClusterFixture(seed, random.nextInt(1, 4));
    fixture.loadRows(COLUMNS, IntStream.range(0, ROW_COUNT).mapToObj(this::generateRow).toList());
    table = fixture.client.openTable(TABLE);
    changeRules();
    commitRepair();
  }

  private List<Runnable> listSteps() {
    return List.of(
        this::writeRows,
        this::loadRows,
        this::commitRepair,
        this::abortRepair,
        this::applyDryRun,
        this::undoRepair,
        this::changeRules);
  }

  private void restartNode() {
    int nodeId = random.nextInt(fixture.cluster.getNodeCount());
    fixture.cluster.getProcess(nodeId).kill();
    fixture.cluster.startNode(nodeId);
    fixture.cluster.awaitReady();
  }

  private void writeRows() {
    for (int count = 0; count < 4; count++) {
      Key key = Key.of(Integer.toString(random.nextInt(ROW_COUNT + 10)));
      if (random.nextInt(5) == 0) {
        var _ = table.delete(key);
      } else {
        table.put(
            key,
            Map.of(
                COLUMNS.get(random.nextInt(1, COLUMNS.size())), "v" + random.nextInt(GROUP_COUNT)));
      }
    }
  }

  private void loadRows() {
    int firstRow = random.nextInt(ROW_COUNT);
    fixture.loadRows(
        COLUMNS, IntStream.range(firstRow, firstRow + 8).mapToObj(this::generateRow).toList());
  }

  /** The writes race with the pass, so some follow its marker and precede its commit. */
  private void commitRepair() {
    int number = fixture.passes.startRepair(TABLE, OPTIONS);
    writeRows();
    recordRepair(fixture.awaitPass(number));
  }

  private void abortRepair() {
    writeRows();
    int number = fixture.passes.startRepair(TABLE, OPTIONS);
    var _ = fixture.passes.abortPass(TABLE);
    recordRepair(fixture.awaitPass(number));
  }

  private void applyDryRun() {
    int number = runDryRun(OPTIONS.toBuilder()).getNumber();
    writeRows();
    recordRepair(fixture.awaitPass(fixture.passes.startApply(TABLE, number)));
  }

  private void undoRepair() {
    if (commitsSinceRepair < PassHistory.RETAINED_COMMITTED_PASSES) {
      Pass undo = fixture.awaitPass(fixture.passes.startUndo(TABLE, lastRepair));
      assertThat(undo.getState()).isEqualTo(Pass.State.COMMITTED);
      commitsSinceRepair++;
      hasBaseline &= commitsSinceRepair < PassHistory.RETAINED_COMMITTED_PASSES;
    }
  }

  private void changeRules() {
    String text = RULE_SETS.get(random.nextInt(RULE_SETS.size()));
    hasBaseline &= text.equals(fixture.admin.getRules(TABLE).getText());
    fixture.admin.setRules(TABLE, text);
  }

  private void recordRepair(Pass pass) {
    if (pass.getState() == Pass.State.COMMITTED) {
      lastRepair = pass.getNumber();
      commitsSinceRepair = 0;
      hasBaseline = true;
    }
  }

  private Pass runDryRun(PassOptions.Builder options) {
    Pass pass = fixture.passes.repairTable(TABLE, options.setDryRun(true).build());
    assertThat(pass.getAbortReason()).isEmpty();
    return pass;
  }

  private List<Row> scanResult(Pass pass) {
    try (TableView view = table.openAfterPass(pass.getNumber())) {
      return view.scan(Scan.ALL).toList();
    }
  }

  /** Returns a row that satisfies every rule set, apart from one random cell in ten. */
  private List<String> generateRow(int id) {
    List<String> row = new ArrayList<>(List.of(Integer.toString(id)));
    while (row.size() < COLUMNS.size()) {
      row.add("v" + (random.nextInt(10) == 0 ? random.nextInt(GROUP_COUNT) : id % GROUP_COUNT));
    }
    return row;
  }
}
