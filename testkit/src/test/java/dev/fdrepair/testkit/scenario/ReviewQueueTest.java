package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.ImmutableList;
import dev.fdrepair.client.DryRuns;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.Provenance;
import dev.fdrepair.client.Provenance.Origin;
import dev.fdrepair.client.Provenance.Version;
import dev.fdrepair.client.ReviewQueue;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.DecisionRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pending decisions, rejects by confidence and provenance on a simulated cluster. */
class ReviewQueueTest {
  private static final List<String> COLUMNS = List.of("id", "zip", "city");
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final PassOptions DRY_RUN = REPAIR.toBuilder().setDryRun(true).build();

  private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void acceptedRejectedAndResolvedDecisionsAreNotPending() {
    fixture.loadDirtyTable(12);
    int repair = fixture.passes.repairTable(TABLE, REPAIR).getNumber();
    List<DecisionRecord> decisions = listPending(repair);

    fixture.passes.acceptDecisions(TABLE, repair, List.of(decisions.get(0).getId()));
    fixture.awaitPass(fixture.passes.startReject(TABLE, repair, List.of(decisions.get(1).getId())));
    fixture.awaitPass(
        fixture.passes.startResolve(TABLE, "zip -> city", decisions.get(2).getKeyList(), "Salem"));

    assertThat(listPending(repair)).isEqualTo(decisions.subList(3, 12));
    assertThatThrownBy(() -> fixture.passes.acceptDecisions(TABLE, repair, List.of(7L)))
        .hasMessageContaining("has no decision");
  }

  @Test
  void decisionWhoseRewritesWereTakenBackCannotBeAccepted() {
    fixture.loadDirtyTable(12);
    int repair = fixture.passes.repairTable(TABLE, REPAIR).getNumber();
    List<Long> ids = listPending(repair).stream().map(DecisionRecord::getId).toList();

    fixture.awaitPass(fixture.passes.startReject(TABLE, repair, ids.subList(0, 1)));
    assertThatThrownBy(() -> fixture.passes.acceptDecisions(TABLE, repair, ids.subList(0, 1)))
        .hasMessageContaining("is already rejected");
    fixture.awaitPass(fixture.passes.startUndo(TABLE, repair));
    assertThatThrownBy(() -> fixture.passes.acceptDecisions(TABLE, repair, ids.subList(1, 2)))
        .hasMessageContaining("was undone");
    assertThat(listPending(repair)).isEmpty();
  }

  @Test
  void rejectInAnEarlierDryRunLeavesTheCommittedDecisionPending() {
    fixture.loadDirtyTable(12);
    int dryRun = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();
    int repair = fixture.passes.repairTable(TABLE, REPAIR).getNumber();
    List<DecisionRecord> decisions = listPending(repair);

    fixture.awaitPass(
        fixture.passes.startReject(TABLE, dryRun, List.of(decisions.getFirst().getId())));

    assertThat(listPending(repair)).isEqualTo(decisions);
  }

  @Test
  void resolveOfOtherRulesThanTheExpectedOnesIsRefused() {
    fixture.loadDirtyTable(12);
    int version = fixture.admin.getTable(TABLE).getRulesVersion();
    fixture.admin.setRules(TABLE, "zip -> city where id = '1'");

    assertThatThrownBy(() ->
            fixture.passes.startResolve(TABLE, version, "zip -> city", List.of("zip0"), "Salem"))
        .hasMessageContaining("rules have changed");
  }

  @Test
  void acceptedDecisionIsNotPendingWhenALaterPassRepeatsIt() {
    fixture.loadDirtyTable(12);
    int first = fixture.passes.repairTable(TABLE, REPAIR).getNumber();
    long acceptedId = listPending(first).getFirst().getId();
    fixture.passes.acceptDecisions(TABLE, first, List.of(acceptedId));
    fixture.loadDirtyTable(12);

    Pass second = fixture.passes.repairTable(TABLE, REPAIR);

    assertThat(second.getStatistics().getDecisions()).isEqualTo(12);
    assertThat(listPending(second.getNumber()))
        .hasSize(11)
        .noneMatch(decision -> decision.getId() == acceptedId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectByConfidenceTakesMoreDecisionsThanARejectById(boolean isDryRun) {
    int tieCount = 1_100;
    fixture.loadDirtyTable(50);
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, 2 * tieCount)
            .mapToObj(row ->
                List.of(
                    "tie" + row, "tied" + row / 2, "town" + row / 2 + (row % 2 == 0 ? "a" : "b")))
            .toList());
    int number = fixture.passes.repairTable(TABLE, isDryRun ? DRY_RUN : REPAIR).getNumber();
    List<DecisionRecord> decisions = listPending(number);
    float threshold =
        (float)
            decisions.stream()
                .filter(decision -> decision.getKey(0).startsWith("tied"))
                .mapToDouble(DecisionRecord::getConfidence)
                .max()
                .orElseThrow();
    List<DecisionRecord> kept =
        decisions.stream().filter(decision -> decision.getConfidence() > threshold).toList();
    assertThat(kept).hasSize(50);

    // The first reject and the repeated one must not be subtracted from a dry run twice.
    fixture.awaitPass(
        fixture.passes.startReject(TABLE, number, List.of(decisions.getFirst().getId())));
    fixture.awaitPass(fixture.passes.startRejectUpTo(TABLE, number, threshold));
    fixture.awaitPass(fixture.passes.startRejectUpTo(TABLE, number, threshold));

    assertThat(listPending(number)).isEqualTo(kept);
    if (isDryRun) {
      assertThat(fixture.awaitPass(fixture.passes.startApply(TABLE, number)).getStatistics())
          .extracting(PassStatistics::getRewrites, PassStatistics::getDecisions)
          .containsExactly(50L, 50L);
    }
    Table table = fixture.client.openTable(TABLE);
    assertThat(table.count(Filter.equalTo("city", "wrong"))).isZero();
    assertThat(table.scan(Scan.ALL).toList().stream().map(row -> row.getText("city")).distinct())
        .hasSize(50 + 2 * tieCount);
    assertThat(table.getReviewReader().listExceptions()).hasSize(tieCount);
    assertThat(fixture.passes.repairTable(TABLE, REPAIR).getStatistics().getRewrites()).isZero();
  }

  @Test
  void dryRunCanBeAppliedAfterALoadAndAPassThatChangedNothing() {
    fixture.loadDirtyTable(1);
    Table table = fixture.client.openTable(TABLE);
    int dryRun = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();
    table.put(Key.of("0"), Map.of("city", "city0"));
    assertThat(fixture.passes.repairTable(TABLE, REPAIR).getStatistics().getRewrites()).isZero();
    table.put(Key.of("0"), Map.of("city", "other"));
    fixture.loadRows(COLUMNS, List.of());

    assertThat(
            fixture
                .awaitPass(fixture.passes.startApply(TABLE, dryRun))
                .getStatistics()
                .getRewritesSuperseded())
        .isEqualTo(1);

    assertThat(fixture.passes.repairTable(TABLE, REPAIR).getStatistics().getRewrites())
        .isPositive();
    assertThat(fixture.countViolations()).isZero();
    int outdated = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();
    fixture.loadRows(COLUMNS, List.of(List.of("9", "zip9", "city9")));
    assertThatThrownBy(() -> fixture.passes.startApply(TABLE, outdated))
        .hasMessageContaining("has committed since");
  }

  @Test
  void dryRunIsRepeatedAndAppliedAfterAReloadUnlessItsRewritesDiffer() {
    fixture.loadDirtyTable(12);
    var dryRuns = new DryRuns(fixture.client, TABLE);
    Pass dryRun = fixture.passes.repairTable(TABLE, DRY_RUN);
    fixture.loadRows(COLUMNS, List.of(List.of("1", "zip0", "Lynn")));
    assertThatThrownBy(() -> dryRuns.startApply(fixture.passes, dryRun.getNumber(), _ -> {}))
        .hasMessageContaining("does not have the same rewrites");
    fixture.loadDirtyTable(12);
    int reviewed = fixture.passes.repairTable(TABLE, DRY_RUN).getNumber();
    fixture.loadDirtyTable(12);

    Pass applied = fixture.awaitPass(dryRuns.startApply(fixture.passes, reviewed, _ -> {}));

    assertThat(applied.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(applied.getStatistics().getRewrites()).isEqualTo(12);
    assertThat(applied.getStatistics().getRewritesSuperseded()).isZero();
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void provenanceNamesTheLoadThePassAndTheClient() {
    fixture.loadDirtyTable(12);
    Table table = fixture.client.openTable(TABLE);
    int repair = fixture.passes.repairTable(TABLE, REPAIR).getNumber();
    fixture.loadRows(COLUMNS, List.of(List.of("1", "zip0", "Lynn")));
    long editMillis = fixture.client.getEnvironment().scheduler().getCurrentTimeMillis();
    table.put(Key.of("0"), Map.of("city", "Salem"));
    fixture.simulation.runFor(Duration.ofSeconds(30));
    var provenance = new Provenance(fixture.client, table);

    List<Version> edited = provenance.readCells(Key.of("0")).get(2).versions();

    assertThat(edited)
        .extracting(Version::value, Version::origin, Version::load, Version::pass)
        .containsExactly(
            tuple("Salem", Origin.CLIENT, null, null),
            tuple("city0", Origin.PASS, null, repair),
            tuple("wrong", Origin.LOAD, 1, null));
    assertThat(edited.getFirst().time().toEpochMilli())
        .isBetween(editMillis - 1000, editMillis + 1000);
    assertThat(provenance.readCells(Key.of("1")).get(2).versions())
        .map(Version::load)
        .containsExactly(2, 1);
    assertThat(provenance.readCells(Key.of("absent"))).isEmpty();
    assertThat(
            Provenance.findSupportingRows(
                PassLog.openLog(fixture.client, table, repair),
                table.getRewriteLog().findRewrites(Key.of("0")).getFirst()))
        .containsExactly(Key.of("1"), Key.of("2"), Key.of("3"), Key.of("4"));
  }

  private List<DecisionRecord> listPending(int pass) {
    PassLog log = PassLog.openLog(fixture.client, fixture.client.openTable(TABLE), pass);
    return ImmutableList.copyOf(ReviewQueue.openQueue(fixture.client, log).readPendingDecisions(1));
  }
}
