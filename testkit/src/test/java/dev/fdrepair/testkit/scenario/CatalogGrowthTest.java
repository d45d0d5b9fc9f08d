package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The controller's checkpoint stays small, and what has left it stays readable. */
class CatalogGrowthTest {
  private static final int NODE_COUNT = 3;
  private static final int RECENT_PASS_COUNT = 60;
  private static final PassOptions UNGUARDED =
      PassOptions.newBuilder().setMaxRewriteShare(1).build();

  @AutoClose
  private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT, 20, RECENT_PASS_COUNT);

  private final PassClient passes = fixture.passes;

  @Test
  void replacedRulesLeaveTheCatalogAndStayUsable() {
    // The guard would suspect both rules on these rows, had no repair committed under one.
    List<List<String>> rows =
        IntStream.range(0, 3_000)
            .mapToObj(row ->
                List.of(
                    "" + row, "zip" + row / 5, "" + Hashes.mixBits(row), "" + Hashes.mixBits(-row)))
            .toList();
    List<String> columns = List.of("id", "zip", "city", "note");
    fixture.loadRows(columns, rows.subList(0, 1));
    fixture.admin.setRules(TABLE, "zip -> city");
    String firstText = fixture.admin.getRules(TABLE).getText();
    assertThat(passes.repairTable(TABLE, UNGUARDED).getState()).isEqualTo(Pass.State.COMMITTED);
    List<String> texts =
        IntStream.range(0, 40)
            .mapToObj(index -> "city -> zip\n# " + index + "x".repeat(200_000))
            .toList();

    texts.forEach(text -> fixture.admin.setRules(TABLE, text));
    fixture.simulation.runFor(Duration.ofSeconds(10));
    SetRulesResponse response = fixture.admin.setRules(TABLE, "zip -> city\nzip -> note");
    fixture.loadRows(columns, rows);
    rebuildAllNodes();

    assertThat(measureLargestLog()).isLessThan(1 << 20);
    assertThat(response.getPrevious().getText()).isEqualTo(texts.getLast());
    assertThat(response.getCurrent().getVersion()).isEqualTo(texts.size() + 2);
    assertThat(fixture.admin.getRules(TABLE, 1).getText()).isEqualTo(firstText);
    for (int index = 0; index < texts.size(); index++) {
      assertThat(fixture.admin.getRulesVersion(TABLE, index + 2).getText())
          .isEqualTo(texts.get(index));
    }
    assertThat(passes.verifyTable(TABLE, 1, _ -> {}).getRules(0).getRule())
        .isEqualTo("zip -> city");
    assertThat(
            passes
                .repairTable(TABLE, PassOptions.newBuilder().setDryRun(true).build())
                .getStatistics()
                .getSuspectedFalseRulesList())
        .singleElement()
        .asString()
        .contains("zip -> note");
  }

  @Test
  void largeAbortedPassesLeaveTheCatalogAndExpireAtTheUsualAge() {
    String column = "c".repeat(15_000);
    fixture.loadRows(
        List.of("id", "zip", column),
        IntStream.range(0, 1_200)
            .mapToObj(row ->
                List.of("" + row, "zip" + row / 4, row % 4 == 0 ? "wrong" + row : "city" + row / 4))
            .toList());
    fixture.admin.setRules(TABLE, "zip -> " + column);
    String abortReason =
        passes.repairTable(TABLE, PassOptions.getDefaultInstance()).getAbortReason();
    assertThat(abortReason.length()).isGreaterThan(15_000);

    passes.setSchedule(TABLE, Duration.ofSeconds(1));
    fixture.simulation.runFor(Duration.ofSeconds(RECENT_PASS_COUNT + 20));
    passes.setSchedule(TABLE, Duration.ZERO);
    rebuildAllNodes();

    assertThat(measureLargestLog()).isLessThan(1_500_000);
    List<Pass> recentPasses = passes.listPasses(TABLE).getPassesList();
    int lastNumber = recentPasses.getLast().getNumber();
    assertThat(recentPasses)
        .extracting(Pass::getNumber)
        .isSorted()
        .doesNotHaveDuplicates()
        .doesNotContain(1, 2)
        .containsAll(
            IntStream.rangeClosed(lastNumber - RECENT_PASS_COUNT + 1, lastNumber).boxed().toList());
    assertThat(recentPasses).allMatch(pass -> pass.getAbortReason().equals(abortReason));
    assertThat(passes.listPasses(TABLE, 2).getPassesList()).isEqualTo(recentPasses);
    assertThat(passes.readAllPasses(TABLE)).hasSize(recentPasses.size() + 1);
    passes.deletePassesBefore(TABLE, lastNumber);
    assertThat(passes.readAllPasses(TABLE)).hasSize(1);
  }

  @Test
  void passCommitsUnderRulesWhoseTextsExceedARaftCommand() {
    List<String> dependents = IntStream.range(0, 50).mapToObj(index -> "d" + index).toList();
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 500; row++) {
      rows.add(new ArrayList<>(List.of("" + row, "zip" + row / 10)));
      for (int index = 0; index < dependents.size(); index++) {
        rows.getLast().add(row == 10 * index ? "wrong" : "value " + row / 10);
      }
    }
    fixture.loadRows(Stream.concat(Stream.of("id", "zip"), dependents.stream()).toList(), rows);
    fixture.admin.setRules(
        TABLE,
        "zip -> " + String.join(", ", dependents) + " where id != '" + "x".repeat(100_000) + "'");

    Pass pass = passes.repairTable(TABLE, UNGUARDED);

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getStatistics().getRewritesByRuleList()).hasSameSizeAs(dependents);
  }

  @Test
  void passesThatCannotBeArchivedBlockNoRepair() {
    var simulation = new Simulation(2);
    simulation.setHeapBytes(128 << 20);
    List<String> dependents =
        IntStream.range(0, 20).mapToObj(index -> "d".repeat(10_000) + index).toList();
    List<String> columns = Stream.concat(Stream.of("id", "zip"), dependents.stream()).toList();
    List<List<String>> rows =
        IntStream.range(0, 10)
            .mapToObj(row ->
                Stream.concat(
                        Stream.of("" + row, "zip"),
                        IntStream.range(0, 20)
                            .mapToObj(index -> index % 10 == row ? "wrong" : "value"))
                    .toList())
            .toList();
    try (var small = new ClusterFixture(simulation, 1, 200, RECENT_PASS_COUNT)) {
      for (int index = 0; index < 24; index++) {
        String table = "t" + index / 3;
        if (index % 3 == 0) {
          var _ =
              small
                  .client
                  .getLoader()
                  .loadRows(
                      LoadRequest.of(table, List.of("id"), List.of()),
                      new ListRowSource(columns, rows),
                      _ -> {});
          small.admin.setRules(table, "protect zip\nzip -> " + String.join(", ", dependents));
        }

        Pass pass = small.passes.repairTable(table, UNGUARDED.toBuilder().setDryRun(true).build());

        assertThat(pass.getStatistics().getRewrites()).isEqualTo(dependents.size());
        assertThat(pass.getSerializedSize()).isLessThan(index < 20 ? 1 << 20 : 1 << 15);
      }
    }
  }

  private void rebuildAllNodes() {
    fixture.simulation.runFor(Duration.ofSeconds(70));
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      fixture.cluster.getProcess(nodeId).kill();
      fixture.cluster.replaceDisk(nodeId, fixture.simulation.createDisk());
      fixture.cluster.startNode(nodeId);
      fixture.cluster.awaitReady();
    }
  }

  /** A log file begins with its group's checkpoint. */
  private long measureLargestLog() {
    SimulatedDisk disk = fixture.cluster.getDisk(0);
    return disk.listFiles().stream()
        .filter(file -> file.toString().endsWith(".activelog"))
        .mapToLong(disk.mount()::getFileSize)
        .max()
        .orElseThrow();
  }
}
