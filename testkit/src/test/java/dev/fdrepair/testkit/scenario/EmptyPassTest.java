package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass without any decision, whose empty patches are staged by its prepare step. */
class EmptyPassTest {
  private static final int NODE_COUNT = 4;
  private static final PassOptions FULL_PASS = PassOptions.newBuilder().setFull(true).build();

  private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);

  @BeforeEach
  void repairTable() {
    fixture.loadDirtyTable(20);
    assertThat(fixture.passes.repairTable(TABLE, FULL_PASS).getStatistics().getRewrites())
        .isEqualTo(20);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void workersNeedNoRaftCommit() {
    List<String> methods = new ArrayList<>();
    fixture.runOnNextRequest(
        "job.start",
        () ->
            fixture
                .simulation
                .getNetwork()
                .setRequestDelays(method -> {
                  methods.add(method);
                  // Heartbeats continue, because the delay is shorter than an election timeout.
                  boolean isDelayed =
                      method.equals("raft.append") && !methods.contains("job.finish");
                  return Duration.ofMillis(isDelayed ? 400 : 0);
                }));

    Pass pass = fixture.passes.repairTable(TABLE, FULL_PASS);

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getStatistics().getPhasesList())
        .filteredOn(phase -> phase.getName().equals("stage"))
        .singleElement()
        .satisfies(phase -> assertThat(phase.getSeconds()).isLessThan(0.2));
  }

  @Test
  void dryRunCanBeApplied() {
    Pass dryRun = fixture.passes.repairTable(TABLE, FULL_PASS.toBuilder().setDryRun(true).build());

    Pass applied = fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber()));

    assertThat(applied.getAbortReason()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void passCommitsAndCanBeUndoneDespiteALossDuringThePrepareStep(int node) {
    fixture.runOnNextRequest(
        "job.finish",
        () ->
            fixture.simulation.schedule(
                Duration.ofMillis(1), () -> fixture.cluster.getProcess(node).kill()));

    Pass pass = fixture.passes.repairTable(TABLE, FULL_PASS);
    fixture.cluster.startNode(node);
    fixture.cluster.awaitReady();

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(fixture.passes.verifyTable(TABLE, pass.getNumber(), _ -> {}).getViolations())
        .isZero();
    assertThat(
            fixture.awaitPass(fixture.passes.startUndo(TABLE, pass.getNumber())).getAbortReason())
        .isEmpty();
  }
}
