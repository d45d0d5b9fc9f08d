package dev.fdrepair.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.testkit.history.OperationRecord.CommittedPass;
import dev.fdrepair.testkit.history.OperationRecord.LogLine;
import dev.fdrepair.testkit.history.RowWrite.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Small histories that a reader can judge by eye. Row 1 is writable; rows 3 and 11 are witnesses.
 */
class HistoryCheckerTest {
  private static final HistoryTable TABLE = new HistoryTable("history", 2);
  private static final int ROW = 1;
  private static final String CORRECT = HistoryTable.getCorrectCity(ROW);
  private static final RowState DIRTY_ROW = createRow("wrong", "a");

  private final List<WriteRecord> writes = new ArrayList<>();
  private final List<ReadRecord> reads = new ArrayList<>();
  private final List<OperationRecord> operations = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void acceptsEitherOrderOfConcurrentWrites(String finalNote) {
    addPut(1, 4, null, "a");
    addPut(2, 3, null, "b");
    addRead(5, ROW, createRow(CORRECT, finalNote));
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void detectsALostWrite() {
    addPut(1, 2, null, "a");
    addPut(3, 4, null, "b");
    addRead(5, ROW, createRow(CORRECT, "a"));
    assertThat(findBrokenPromises()).containsExactly(Promise.P1_WRITES_ARE_SAVED);
  }

  @Test
  void detectsAWriteThatAppliesTwice() {
    addPut(1, 20, null, "a");
    addRead(2, ROW, createRow(CORRECT, "a"));
    addPut(5, 6, null, "b");
    addRead(30, ROW, createRow(CORRECT, "a"));
    assertThat(findBrokenPromises()).containsExactly(Promise.P1_WRITES_ARE_SAVED);
  }

  @Test
  void detectsTwoSuccessfulComparisonsWithOneValue() {
    for (String note : List.of("a", "b")) {
      writes.add(
          new WriteRecord(
              new Interval(1, 5),
              new RowWrite(Kind.COMPARE_AND_SET, ROW, null, note, null),
              true,
              null));
    }
    assertThat(findBrokenPromises()).containsExactly(Promise.P1_WRITES_ARE_SAVED);
  }

  @Test
  void acceptsAWriteWithUnknownOutcomeThatAppliesLateOrNever() {
    addFailedPut("a", ErrorCode.OUTCOME_UNKNOWN);
    addFailedPut("b", ErrorCode.OUTCOME_UNKNOWN);
    addRead(10, ROW, HistoryTable.getInitialState(ROW));
    addRead(20, ROW, createRow(CORRECT, "a"));
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void detectsARefusedWriteThatApplies() {
    addFailedPut("a", ErrorCode.UNAVAILABLE);
    addRead(10, ROW, createRow(CORRECT, "a"));
    assertThat(findBrokenPromises()).containsExactly(Promise.P1_WRITES_ARE_SAVED);
  }

  @Test
  void detectsARewriteThatIsNotLogged() {
    addPut(1, 2, "wrong", "a");
    addPass(10, false, DIRTY_ROW, createRow(CORRECT, "a"), Map.of());
    assertThat(findBrokenPromises()).containsExactly(Promise.P1_WRITES_ARE_SAVED);
  }

  @Test
  void detectsAReadThatMixesTwoVersions() {
    operations.add(new OperationRecord.Load(new Interval(10, 20), "loaded"));
    reads.add(
        new ReadRecord(
            new Interval(12, 13),
            List.of(3, 11),
            List.of(createLoadedRow(3), HistoryTable.getInitialState(11))));
    assertThat(findBrokenPromises()).containsExactly(Promise.P2_COMMITS_ARE_ATOMIC);
  }

  @Test
  void detectsSuccessiveReadsThatReturnToAnOlderVersion() {
    operations.add(new OperationRecord.Load(new Interval(10, 20), "loaded"));
    addRead(11, 11, HistoryTable.getInitialState(11));
    addRead(13, 3, createLoadedRow(3));
    assertThat(findBrokenPromises()).isEmpty();
    addRead(15, 11, HistoryTable.getInitialState(11));
    assertThat(findBrokenPromises()).containsExactly(Promise.P2_COMMITS_ARE_ATOMIC);
  }

  @Test
  void detectsAViolationInARepairedSnapshot() {
    addPut(1, 2, "wrong", "a");
    addPass(10, false, DIRTY_ROW, DIRTY_ROW, Map.of());
    assertThat(findBrokenPromises()).containsExactly(Promise.P3_RULES_HOLD);
  }

  @Test
  void acceptsARewriteTogetherWithAWriteOfAnotherCell() {
    addRepairOfDirtyRow(false);
    addPut(12, 13, null, "b");
    addRead(30, ROW, createRow(CORRECT, "b"));
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void acceptsAWriteOfTheOldValueThatSupersedesTheRewrite() {
    addRepairOfDirtyRow(true);
    addPut(12, 13, "wrong", "b");
    addRead(30, ROW, createRow("wrong", "b"));
    assertThat(findBrokenPromises()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAPatchThatOverwritesALaterWriteOfTheOldValue(boolean superseded) {
    addRepairOfDirtyRow(superseded);
    addPut(12, 13, "wrong", "b");
    addRead(30, ROW, createRow(CORRECT, "b"));
    assertThat(findBrokenPromises()).containsExactly(Promise.P4_LATER_WRITES_WIN);
  }

  @Test
  void detectsAPatchThatChangesAReinsertedRow() {
    addRepairOfDirtyRow(true);
    writes.add(
        new WriteRecord(
            new Interval(12, 13), new RowWrite(Kind.DELETE, ROW, null, "b", null), true, null));
    addPut(14, 15, null, "c");
    addRead(30, ROW, createRow(CORRECT, "c"));
    assertThat(findBrokenPromises()).containsExactly(Promise.P4_LATER_WRITES_WIN);
  }

  @Test
  void detectsASupersededFlagWithoutAWrite() {
    addRepairOfDirtyRow(true);
    assertThat(findBrokenPromises()).containsExactly(Promise.P4_LATER_WRITES_WIN);
  }

  @Test
  void detectsAnUndoThatOverwritesALaterWrite() {
    addRepairOfDirtyRow(false);
    addPut(22, 23, CORRECT, "b");
    addPass(
        30,
        true,
        createRow(CORRECT, "b"),
        createRow("wrong", "b"),
        Map.of(ROW, new LogLine(HistoryTable.CITY, CORRECT, "wrong", false)));
    assertThat(findBrokenPromises()).containsExactly(Promise.P4_LATER_WRITES_WIN);
  }

  @Test
  void detectsACommitThatSkipsAShard() {
    operations.add(new OperationRecord.Load(new Interval(10, 20), "loaded"));
    addRead(30, 11, HistoryTable.getInitialState(11));
    assertThat(findBrokenPromises()).containsExactly(Promise.P5_NO_PARTIAL_REPAIR);
  }

  @Test
  void detectsAnAbortedOperationThatChangesAShard() {
    operations.add(new OperationRecord.Aborted(new Interval(10, 20), "timeout"));
    addRead(30, 3, createLoadedRow(3));
    assertThat(findBrokenPromises()).containsExactly(Promise.P5_NO_PARTIAL_REPAIR);
  }

  private void addRepairOfDirtyRow(boolean superseded) {
    addPut(1, 2, "wrong", "a");
    addPass(
        10,
        false,
        DIRTY_ROW,
        createRow(CORRECT, "a"),
        Map.of(ROW, new LogLine(HistoryTable.CITY, "wrong", CORRECT, superseded)));
  }

  private void addPass(
      long start, boolean isUndo, RowState before, RowState after, Map<Integer, LogLine> log) {
    operations.add(
        new CommittedPass(
            new Interval(start, start + 10),
            operations.size() + 1,
            isUndo,
            createTable(before),
            createTable(after),
            log,
            Map.of()));
  }

  private void addPut(long start, long end, @Nullable String city, String note) {
    writes.add(
        new WriteRecord(
            new Interval(start, end), new RowWrite(Kind.PUT, ROW, city, note, null), true, null));
  }

  private void addFailedPut(String note, ErrorCode error) {
    writes.add(
        new WriteRecord(
            new Interval(1, 2), new RowWrite(Kind.PUT, ROW, null, note, null), false, error));
  }

  private void addRead(long start, int row, RowState result) {
    reads.add(new ReadRecord(new Interval(start, start + 1), List.of(row), List.of(result)));
  }

  private List<Promise> findBrokenPromises() {
    return HistoryChecker.findViolations(new History(TABLE, writes, reads, operations, Map.of()))
        .stream()
        .map(PromiseViolation::promise)
        .distinct()
        .toList();
  }

  private static List<RowState> createTable(RowState writableRow) {
    return IntStream.range(0, TABLE.getRowCount())
        .mapToObj(row -> row == ROW ? writableRow : HistoryTable.getInitialState(row))
        .toList();
  }

  private static RowState createRow(String city, String note) {
    return new RowState(HistoryTable.getZip(ROW), city, note);
  }

  private static RowState createLoadedRow(int row) {
    return HistoryTable.getInitialState(row).withCity("loaded");
  }
}
