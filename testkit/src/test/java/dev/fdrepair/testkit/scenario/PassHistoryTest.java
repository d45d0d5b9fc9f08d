package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.server.controller.PassHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dry runs and reviews have pass numbers, but do not count as repairs. */
class PassHistoryTest {
  private static final int GROUP_COUNT = 12;
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final PassOptions DRY_RUN = REPAIR.toBuilder().setDryRun(true).build();

  private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(GROUP_COUNT);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyLaterRepairsReleaseTheSnapshotOfAReviewedPass(boolean isDryRun) {
    Pass pass = fixture.passes.repairTable(TABLE, isDryRun ? DRY_RUN : REPAIR);
    int number = pass.getNumber();
    ImmutableList.copyOf(fixture.client.openTable(TABLE).getReviewReader().readDecisions(pass, 1))
        .subList(0, 2 * PassHistory.RETAINED_COMMITTED_PASSES)
        .forEach(decision ->
            fixture.awaitPass(
                fixture.passes.startReject(TABLE, number, List.of(decision.getId()))));
    if (isDryRun) {
      fixture.awaitPass(fixture.passes.startApply(TABLE, number));
    }
    assertThat(fixture.passes.listPasses(TABLE).getPassesList())
        .filteredOn(Pass::getSnapshotRetained)
        .hasSizeLessThanOrEqualTo(PassHistory.RETAINED_COMMITTED_PASSES + 1);

    for (int count = 0; count < PassHistory.RETAINED_COMMITTED_PASSES; count++) {
      assertThat(fixture.passes.verifyTable(TABLE, number, _ -> {}).getViolations()).isZero();
      loadTable();
      assertThat(fixture.passes.repairTable(TABLE, REPAIR).getStatistics().getRewrites())
          .isPositive();
    }
    assertThat(fixture.passes.getPass(TABLE, number).getSnapshotRetained()).isFalse();
  }

  @Test
  void abortedApplyIsReportedAsAborted() {
    int number = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method ->
            Duration.ofSeconds(
                method.startsWith("shard.") || method.startsWith("operation.") ? 1 : 0));
    var _ = fixture.passes.startApply(TABLE, number);

    assertThat(
            fixture.passes.abortPass(TABLE).map(PassKind::resolveAbortedApply).map(Pass::getState))
        .contains(Pass.State.ABORTED);
    assertThat(fixture.passes.getPass(TABLE, number).getState()).isEqualTo(Pass.State.DRY_RUN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zip -> city", "zip -> id\nprotect zip"})
  void deletionOfTheLastScheduledPassStartsNoOther(String rules) {
    fixture.admin.setRules(TABLE, rules);
    fixture.passes.setSchedule(TABLE, Duration.ofDays(1));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    int number = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();

    fixture.passes.deletePassesBefore(TABLE, number);
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.passes.listPasses(TABLE).getPassesList())
        .map(Pass::getNumber)
        .containsExactly(2);
  }

  @Test
  void dryRunsDoNotPostponeTheSchedule() {
    var _ = fixture.passes.repairTable(TABLE, REPAIR);
    fixture.passes.setSchedule(TABLE, Duration.ofSeconds(20));

    for (int count = 0; count < 7; count++) {
      var _ = fixture.passes.repairTable(TABLE, DRY_RUN);
      fixture.simulation.runFor(Duration.ofSeconds(7));
    }

    assertThat(fixture.passes.listPasses(TABLE).getPassesList())
        .filteredOn(Pass::getScheduled)
        .hasSize(2);
  }
}
