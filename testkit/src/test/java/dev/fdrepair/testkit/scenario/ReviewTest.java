package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.proto.ExceptionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Decisions, rejects and exceptions on a simulated cluster. */
class ReviewTest {
  private static final int GROUP_COUNT = 12;
  private static final String LONG_VALUE = "Long".repeat(200);
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final PassOptions DRY_RUN = REPAIR.toBuilder().setDryRun(true).build();

  private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private Table table;

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(GROUP_COUNT);
    table = fixture.client.openTable(TABLE);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void decisionsAreOrderedByDamageAndAgreeWithTheLog() {
    fixture.loadDirtyTable(400);
    Pass pass = runPass(REPAIR);

    List<DecisionRecord> decisions = readDecisions(pass);
    ListMultimap<Long, RewriteEntry> log =
        Multimaps.index(table.getRewriteLog().readPass(pass.getNumber()), RewriteEntry::decisionId);
    assertThat(log.size()).isEqualTo(400);
    assertThat(decisions)
        .isSortedAccordingTo(ReviewMessages.DECISION_ORDER)
        .hasSize((int) pass.getStatistics().getDecisions());
    assertThat(decisions)
        .map(DecisionRecord::getId)
        .containsExactlyInAnyOrderElementsOf(log.keySet());
    assertThat(decisions)
        .allSatisfy(decision ->
            assertThat(log.get(decision.getId()))
                .hasSize((int) decision.getRewrites())
                .allMatch(entry -> entry.confidence() == decision.getConfidence()));
    assertThat(table.getReviewReader().readDecisions(pass, 0.01)).isEmpty();
  }

  @Test
  void rejectRestoresOneDecisionAndLaterPassesLeaveIt() {
    Pass repair = runPass(REPAIR);
    fixture.passes.setSchedule(TABLE, Duration.ofDays(1));

    Pass reject = rejectRow(repair, "0");

    assertThat(reject.getStatistics().getRewrites()).isEqualTo(1);
    assertThat(List.of(getCity("0"), getCity("5"))).containsExactly("wrong", "city1");
    assertThat(fixture.passes.listPasses(TABLE).getScheduleIntervalMillis()).isPositive();
    assertVerifies(0, 1);
    assertVerifies(repair.getNumber(), 0);
    assertVerifies(reject.getNumber(), 1);
    assertNextPassRewrites(0);
  }

  @Test
  void rejectFromADryRunSurvivesARestartAndTheRestIsApplied() {
    Pass dryRun = runPass(DRY_RUN);
    rejectRow(dryRun, "0");
    rejectRow(dryRun, "5");
    restartNodes();
    fixture.cluster.awaitReady();

    assertThat(table.getReviewReader().listExceptions()).hasSize(2);
    Pass applied = fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber()));

    assertThat(applied.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(applied.getStatistics().getRewrites())
        .isEqualTo(GROUP_COUNT - 2)
        .isEqualTo(applied.getStatistics().getRewritesByRule(0).getCount());
    assertThat(applied.getStatistics().getRewritesSuperseded()).isZero();
    assertThat(table.getRewriteLog().readPass(applied.getNumber())).hasSize(GROUP_COUNT - 2);
    assertThat(readDecisions(applied)).hasSize(GROUP_COUNT - 2);
    assertThat(table.getRewriteLog().findRewrites(Key.of("0"))).isEmpty();
    assertThat(List.of(getCity("0"), getCity("5"), getCity("10")))
        .containsExactly("wrong", "wrong", "city2");
    assertVerifies(applied.getNumber(), 2);
    assertVerifies(0, 2);
  }

  @Test
  void rejectFromAnOutdatedDryRunSkipsACellThatALaterPassRewrote() {
    Pass dryRun = runPass(DRY_RUN);
    runPass(REPAIR);

    Pass reject = rejectRow(dryRun, "0");

    assertThat(getCity("0")).isEqualTo("city0");
    assertThat(reject.getStatistics().getCellsSkipped()).isEqualTo(1);
    assertThat(table.getRewriteLog().readPass(reject.getNumber())).isEmpty();
    assertVerifies(0, 0);
    assertNextPassRewrites(0);
  }

  @ParameterizedTest
  @CsvSource({"city,wrong2", "zip,zip1"})
  void writeOfTheCellOrItsDeterminantEndsTheException(String column, String value) {
    rejectRow(runPass(REPAIR), "0");
    runPass(REPAIR);

    table.put(Key.of("0"), Map.of(column, value));

    assertThat(table.getReviewReader().listExceptions()).isEmpty();
    assertThat(fixture.countViolations()).isEqualTo(1);
    assertThat(runPass(REPAIR).getStatistics().getIncremental()).isTrue();
    assertVerifies(0, 0);
  }

  @Test
  void endedExceptionReturnsItsCellToARuleWhoseColumnsWereNotWritten() {
    fixture.admin.dropTable(TABLE);
    fixture.loadRows(
        List.of("id", "zip", "city", "phone"),
        IntStream.range(0, 5)
            .mapToObj(row ->
                List.of(Integer.toString(row), "zip0", row == 0 ? "Salm" : "Salem", "phone" + row))
            .toList());
    fixture.admin.setRules(TABLE, "zip -> city\nphone -> city");
    table = fixture.client.openTable(TABLE);
    rejectRow(runPass(REPAIR), "0");
    runPass(REPAIR);

    table.put(Key.of("0"), Map.of("phone", "phone9"));

    assertNextPassRewrites(1);
  }

  @Test
  void loadOfTheSameValuesKeepsTheException() {
    rejectRow(runPass(REPAIR), "0");

    fixture.loadRows(List.of("id", "zip", "city"), List.of(List.of("0", "zip0", "wrong")));

    assertVerifies(0, 1);
    assertNextPassRewrites(0);
  }

  @Test
  void upsertOfTheStoredValuesKeepsTheException() {
    rejectRow(runPass(REPAIR), "0");

    table.put(Key.of("0"), Map.of("zip", "zip0", "city", "wrong"));

    assertVerifies(0, 1);
    assertNextPassRewrites(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upsertOfTheStoredValuesDuringARejectKeepsTheException(boolean isDryRun) {
    int number = startDelayedReject(runPass(isDryRun ? DRY_RUN : REPAIR));

    table.put(Key.of("0"), Map.of("zip", "zip0", "city", "wrong"));

    fixture.awaitPass(number);
    assertThat(table.getReviewReader().listExceptions()).hasSize(1);
  }

  @Test
  void feedThatRepeatsARepairedDeterminantKeepsTheException() {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nortth");
    fixture.admin.setRules(TABLE, "zip -> branch");
    assertThat(runPass(REPAIR).getStatistics().getRewrites()).isOne();
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city");
    rejectRow(runPass(REPAIR), "0");

    for (int feed = 0; feed < 3; feed++) {
      loadBranches("Nortth");
      assertThat(runPass(REPAIR).getStatistics().getRewrites()).isOne();
      assertThat(getCity("0")).isEqualTo("Salm");
      assertVerifies(0, 1);
    }
    loadBranches("South");
    assertThat(table.getReviewReader().listExceptions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeOfADeterminantOfALaterRuleEndsTheException(boolean isRejectedFirst) {
    fixture.admin.dropTable(TABLE);
    loadBranches("North");
    fixture.admin.setRules(TABLE, "zip -> city");
    Pass repair = runPass(REPAIR);
    List<Runnable> steps =
        List.of(
            () -> rejectRow(repair, "0"),
            () -> fixture.admin.setRules(TABLE, "zip -> city\nbranch -> city"));
    (isRejectedFirst ? steps : steps.reversed()).forEach(Runnable::run);
    runPass(REPAIR);
    fixture.awaitRetainedIndex();
    assertVerifies(0, 1);

    table.put(Key.of("0"), Map.of("branch", "South"));

    assertThat(table.getReviewReader().listExceptions()).isEmpty();
    assertThat(fixture.countViolations()).isOne();
    assertNextPassRewrites(1);
    assertThat(runPass(REPAIR.toBuilder().putTuning("broadcast", "false").build()).getStatistics())
        .extracting(PassStatistics::getPlan, PassStatistics::getRewrites)
        .containsExactly("indexed", 1L);
    fixture.admin.setRules(TABLE, "zip -> city");
    assertVerifies(0, 0);
  }

  @Test
  void rejectSkipsARowWhoseDeterminantALaterPassHasChanged() {
    fixture.admin.dropTable(TABLE);
    loadBranches("North");
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city\nprefer edits for branch");
    Pass first = runPass(REPAIR);
    table.put(Key.of("1"), Map.of("branch", "South"));
    assertThat(runPass(REPAIR).getStatistics().getRewrites()).isEqualTo(5);

    assertThat(rejectRow(first, "0").getStatistics().getCellsSkipped()).isOne();
  }

  @Test
  void rejectRestoresARowWhoseDeterminantAnUndoHasRestored() {
    fixture.admin.dropTable(TABLE);
    loadBranches("North");
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city\nprefer edits for branch");
    Pass first = runPass(REPAIR);
    table.put(Key.of("1"), Map.of("branch", "South"));
    fixture.awaitPass(fixture.passes.startUndo(TABLE, runPass(REPAIR).getNumber()));

    rejectRow(first, "0");

    assertThat(getCity("0")).isEqualTo("Salm");
  }

  @Test
  void rejectSkipsARowWhoseDeterminantAnUndoHasChanged() {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nort");
    fixture.admin.setRules(TABLE, "zip -> branch");
    Pass first = runPass(REPAIR);
    fixture.admin.setRules(TABLE, "branch -> city");
    Pass second = runPass(REPAIR);
    fixture.awaitPass(fixture.passes.startUndo(TABLE, first.getNumber()));

    assertThat(rejectRow(second, "0").getStatistics().getCellsSkipped()).isOne();
    assertThat(getCity("0")).isEqualTo("Salem");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedThatRepeatsALongDeterminantEndsNoException(boolean isCorrectionLong) {
    fixture.admin.dropTable(TABLE);
    String branch = isCorrectionLong ? LONG_VALUE : "North";
    Runnable feed =
        () -> loadBranches(isCorrectionLong ? "Nort" : LONG_VALUE, "Salm", branch, "Salem");
    feed.run();
    fixture.admin.setRules(TABLE, "zip -> branch\nprotect zip");
    runPass(REPAIR);
    fixture.admin.setRules(
        TABLE, "zip -> branch\nbranch -> city\nprotect zip\nprefer majority for branch");
    rejectRow(runPass(REPAIR), "0");

    for (int day = 0; day < 3; day++) {
      feed.run();
      assertThat(runPass(REPAIR).getStatistics().getRewrites()).isOne();
    }

    assertThat(getCity("0")).isEqualTo("Salm");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectRestoresACellWhoseRewriteWithALongValueWasRepeated(boolean isCorrectionLong) {
    fixture.admin.dropTable(TABLE);
    String oldCity = isCorrectionLong ? "Salm" : LONG_VALUE;
    Runnable feed =
        () -> loadBranches("North", oldCity, "North", isCorrectionLong ? LONG_VALUE : "Salem");
    feed.run();
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip\nprefer majority for city");
    Pass first = runPass(REPAIR);
    feed.run();
    assertThat(runPass(REPAIR).getStatistics().getRewrites()).isOne();

    rejectRow(first, "0");

    assertThat(getCity("0")).isEqualTo(oldCity);
  }

  @Test
  void applyKeepsTheColumnsThatChangedSinceAReject() {
    fixture.admin.dropTable(TABLE);
    loadBranches("North");
    fixture.admin.setRules(TABLE, "zip -> city");
    Pass dryRun = runPass(DRY_RUN);
    rejectRow(dryRun, "0");
    table.put(Key.of("0"), Map.of("branch", "South"));
    table.put(Key.of("1"), Map.of("branch", "South"));

    fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber()));

    fixture.admin.setRules(TABLE, "branch -> city");
    assertThat(fixture.countViolations()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedDeterminantIsAChangeUnlessTheRejectedPassCorrectedIt(boolean isSamePass) {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nort");
    if (!isSamePass) {
      fixture.admin.setRules(TABLE, "zip -> branch");
      runPass(REPAIR);
    }
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city");
    Pass pass = runPass(REPAIR);
    fixture.loadRows(List.of("id", "branch"), List.of(List.of("0", "Nort")));

    rejectRow(pass, "0");

    assertThat(getCity("0")).isEqualTo(isSamePass ? "Salm" : "Salem");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedDeterminantIsAChangeIfTheRejectedPassCorrectedAnotherValue(boolean loadsCity) {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nort");
    fixture.admin.setRules(TABLE, "zip -> branch");
    runPass(REPAIR);
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city\nprefer edits for branch");
    table.put(Key.of("1"), Map.of("branch", "South"));
    Pass second = runPass(REPAIR);
    assertThat(findDecisionIds(second, "0")).hasSize(2);
    int columnCount = loadsCity ? 3 : 2;
    fixture.loadRows(
        List.of("id", "branch", "city").subList(0, columnCount),
        List.of(List.of("0", "Nort", "Salm").subList(0, columnCount)));

    assertThat(rejectRow(second, "0").getStatistics().getCellsSkipped()).isEqualTo(2);

    assertThat(getCity("0")).isEqualTo(loadsCity ? "Salm" : "Salem");
    assertThat(table.getReviewReader().listExceptions())
        .flatMap(ExceptionRecord::getCellsList)
        .map(cell -> cell.getKey(0))
        .containsExactlyInAnyOrder("2", "3", "4", "5");
  }

  @ParameterizedTest
  @CsvSource({"Nort,2", "Nort Nort,2", "North,0", "South,0", "South Nort,0", "North Nort,0"})
  void determinantWrittenDuringARejectIsComparedWithItsRestoredValue(
      String branches, long expectedCellCount) {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nort");
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city");
    int number = startDelayedReject(runPass(REPAIR));

    for (String branch : branches.split(" ", -1)) {
      table.put(Key.of("0"), Map.of("branch", branch));
    }

    assertThat(fixture.awaitPass(number).getStatistics().getRewritesSuperseded()).isOne();
    assertThat(getCity("0")).isEqualTo("Salm");
    assertThat(
            table.getReviewReader().listExceptions().stream()
                .mapToLong(ExceptionRecord::getCellCount)
                .sum())
        .isEqualTo(expectedCellCount);
  }

  @Test
  void rejectRestoresARewriteThatWasUndoneAndRepeatedAfterAFeed() {
    Pass first = runPass(REPAIR);
    fixture.awaitPass(fixture.passes.startUndo(TABLE, first.getNumber()));
    fixture.loadDirtyTable(GROUP_COUNT);
    runPass(REPAIR);

    rejectRow(first, "0");

    assertThat(getCity("0")).isEqualTo("wrong");
  }

  @Test
  void rejectRestoresADeterminantAndItsDependentAfterAnUndoAndTheSamePass() {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nort");
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city");
    Pass first = runPass(REPAIR);
    fixture.awaitPass(fixture.passes.startUndo(TABLE, first.getNumber()));
    runPass(REPAIR);

    assertThat(rejectRow(first, "0").getStatistics().getRewrites()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectSkipsARowWhoseRepeatedDeterminantIsKeptOrGetsAThirdValue(boolean isKept) {
    fixture.admin.dropTable(TABLE);
    loadBranches("Nort");
    fixture.admin.setRules(TABLE, "zip -> branch");
    Pass first = runPass(REPAIR);
    fixture.admin.setRules(TABLE, "zip -> branch\nbranch -> city\nprotect zip");
    Pass second = runPass(REPAIR);
    fixture.loadRows(
        List.of("id", "branch"),
        IntStream.range(0, 6)
            .mapToObj(row -> List.of(Integer.toString(row), row == 0 ? "Nort" : "South"))
            .toList());
    if (isKept) {
      rejectRow(first, "0");
    } else {
      runPass(REPAIR);
    }

    assertThat(rejectRow(second, "0").getStatistics().getCellsSkipped()).isOne();
  }

  @Test
  void rejectRestoresANullWhoseFillWasUndoneAndRepeatedAfterAFeed() {
    table.put(Key.of("900"), Map.of("zip", "zip0"));
    Pass first = runPass(REPAIR);
    fixture.awaitPass(fixture.passes.startUndo(TABLE, first.getNumber()));
    table.put(Key.of("900"), Collections.singletonMap("city", null));
    runPass(REPAIR);

    assertThat(rejectRow(first, "900").getStatistics().getRewrites()).isOne();
    assertThat(getCity("900")).isNull();
  }

  @Test
  void undoOfAnOlderPassSkipsACellWithAnException() {
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip\nprefer edits for city");
    Pass first = runPass(REPAIR);
    table.put(Key.of("1"), Map.of("city", "edited"));
    rejectRow(runPass(REPAIR), "0");

    Pass undo = fixture.awaitPass(fixture.passes.startUndo(TABLE, first.getNumber()));

    assertThat(List.of(getCity("0"), getCity("5"))).containsExactly("city0", "wrong");
    assertThat(undo.getStatistics().getCellsSkipped()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void rejectLeavesACellToWhichTheNewValueWasWritten(int repeatedFeedCount, boolean isLoad) {
    Pass first = runPass(REPAIR);
    for (int feed = 0; feed < repeatedFeedCount; feed++) {
      fixture.loadDirtyTable(GROUP_COUNT);
      runPass(REPAIR);
    }
    if (isLoad) {
      fixture.loadRows(List.of("id", "city"), List.of(List.of("0", "city0")));
    } else {
      table.put(Key.of("0"), Map.of("city", "city0"));
    }

    assertThat(rejectRow(first, "0").getStatistics().getCellsSkipped()).isOne();

    assertThat(getCity("0")).isEqualTo("city0");
  }

  @Test
  void rejectRestoresACellWhoseFeedAndRewriteWereRepeated() {
    Pass first = runPass(REPAIR);
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.loadDirtyTable(GROUP_COUNT);
    runPass(REPAIR);

    assertThat(rejectRow(first, "0").getStatistics().getRewrites()).isOne();

    assertThat(getCity("0")).isEqualTo("wrong");
    assertVerifies(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"false,city0", "true,wrong"})
  void rejectSkipsARowWhoseDeterminantHasChanged(boolean isDryRun, String expectedCity) {
    Pass pass = runPass(isDryRun ? DRY_RUN : REPAIR);
    table.put(Key.of("0"), Map.of("zip", "zip1"));

    Pass reject = rejectRow(pass, "0");

    assertThat(getCity("0")).isEqualTo(expectedCity);
    assertThat(table.getReviewReader().listExceptions()).isEmpty();
    assertThat(PassText.formatPass(reject))
        .contains("No exception was recorded for 1 skipped cell")
        .doesNotContain("each of these values");
  }

  @Test
  void applyingADryRunDoesNotRenewAnExceptionThatHasEnded() {
    Pass dryRun = runPass(DRY_RUN);
    rejectRow(dryRun, "0");
    table.put(Key.of("0"), Map.of("zip", "zip1"));

    fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber()));

    assertThat(table.getReviewReader().listExceptions()).isEmpty();
    assertVerifies(dryRun.getNumber(), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20})
  void rejectFromADryRunCommitsWholeIfEveryNodeCrashesDuringIt(int delayMillis) {
    Pass dryRun = runPass(DRY_RUN);
    fixture.runOnNextRequest(
        "shard.stageUndo",
        () -> fixture.simulation.schedule(Duration.ofMillis(delayMillis), this::restartNodes));

    rejectRow(dryRun, "0");
    fixture.cluster.awaitReady();
    fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber()));

    assertThat(List.of(getCity("0"), getCity("5"))).containsExactly("wrong", "city1");
    assertVerifies(0, 1);
  }

  @Test
  void deletedExceptionIsRepairedAgain() {
    List<Long> ids = rejectRow(runPass(REPAIR), "0").getReviewedDecisionIdsList();
    runPass(REPAIR);

    Pass deletion = fixture.awaitPass(fixture.passes.startExceptionDeletion(TABLE, ids));

    assertThat(table.getRewriteLog().readPass(deletion.getNumber())).isEmpty();
    assertThat(table.getReviewReader().listExceptions()).isEmpty();
    assertNextPassRewrites(1);
  }

  @Test
  void rejectLeavesACellThatWasWrittenSinceThePass() {
    Pass repair = runPass(REPAIR);
    table.put(Key.of("0"), Map.of("city", "edited"));

    assertThat(rejectRow(repair, "0").getStatistics().getCellsSkipped()).isEqualTo(1);
    assertThat(getCity("0")).isEqualTo("edited");
    assertThat(table.getReviewReader().listExceptions()).isEmpty();
  }

  @Test
  void unknownIdIsRefusedAndStartsNoPass() {
    int number = runPass(REPAIR).getNumber();

    assertThatThrownBy(() -> fixture.passes.startReject(TABLE, number, List.of(7L)))
        .hasMessageContaining("pass 1 has no decision 0000000000000007");
    assertThatThrownBy(() -> fixture.passes.startExceptionDeletion(TABLE, List.of(7L)))
        .hasMessageContaining("has no exception 0000000000000007");
    assertThat(fixture.passes.listPasses(TABLE).getPassesList()).hasSize(1);
  }

  @CanIgnoreReturnValue
  private Pass runPass(PassOptions options) {
    Pass pass = fixture.passes.repairTable(TABLE, options);
    assertThat(pass.getAbortReason()).isEmpty();
    return pass;
  }

  /** Loads one zip. Row 0 has {@code firstBranch} and a typo in its city. */
  private void loadBranches(String firstBranch) {
    loadBranches(firstBranch, "Salm", "North", "Salem");
  }

  private void loadBranches(String firstBranch, String firstCity, String branch, String city) {
    fixture.loadRows(
        List.of("id", "zip", "branch", "city"),
        IntStream.range(0, 6)
            .mapToObj(row ->
                row == 0
                    ? List.of("0", "zip0", firstBranch, firstCity)
                    : List.of(Integer.toString(row), "zip0", branch, city))
            .toList());
    table = fixture.client.openTable(TABLE);
  }

  private List<Long> findDecisionIds(Pass pass, String id) {
    return Streams.stream(table.getRewriteLog().readPass(pass.getNumber()))
        .filter(entry -> entry.key().equals(Key.of(id)))
        .map(RewriteEntry::decisionId)
        .toList();
  }

  @CanIgnoreReturnValue
  private Pass rejectRow(Pass pass, String id) {
    List<Long> decisionIds = findDecisionIds(pass, id);
    Pass reject =
        fixture.awaitPass(fixture.passes.startReject(TABLE, pass.getNumber(), decisionIds));
    assertThat(reject.getState()).isEqualTo(Pass.State.COMMITTED);
    return reject;
  }

  /** Rejects the decisions of row 0, and returns its pass number between marker and commit. */
  private int startDelayedReject(Pass pass) {
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("shard.stageUndo") ? 500 : 0));
    int number = fixture.passes.startReject(TABLE, pass.getNumber(), findDecisionIds(pass, "0"));
    fixture.simulation.runFor(Duration.ofMillis(200));
    return number;
  }

  private List<DecisionRecord> readDecisions(Pass pass) {
    return ImmutableList.copyOf(table.getReviewReader().readDecisions(pass, 1));
  }

  private String getCity(String id) {
    return table.get(Key.of(id)).orElseThrow().getText("city");
  }

  private void assertVerifies(int passNumber, long expectedExceptionCount) {
    assertThat(fixture.passes.verifyTable(TABLE, passNumber, _ -> {}))
        .extracting(ViolationReport::getViolations, ViolationReport::getExceptions)
        .containsExactly(0L, expectedExceptionCount);
  }

  private void assertNextPassRewrites(long expectedCount) {
    for (boolean isFull : List.of(false, true)) {
      PassStatistics statistics =
          runPass(DRY_RUN.toBuilder().setFull(isFull).build()).getStatistics();
      assertThat(statistics.getIncremental()).isEqualTo(!isFull);
      assertThat(statistics.getRewrites()).isEqualTo(expectedCount);
    }
  }

  private void restartNodes() {
    for (int node = 0; node < fixture.cluster.getNodeCount(); node++) {
      fixture.cluster.getProcess(node).kill();
      fixture.cluster.startNode(node);
    }
  }
}
