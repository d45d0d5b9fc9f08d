package dev.fdrepair.storage.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An undo or a reject is ordered at its marker. Writes between its marker and its commit must have
 * the effect on later rejects that they have after the commit.
 */
class ConcurrentWriteTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final List<List<Integer>> REJECTED_COLUMNS =
      List.of(List.of(ZIP), List.of(CITY), List.of(ZIP, CITY));
  private static final List<Cell> WRITES =
      Stream.of(ZIP, CITY)
          .flatMap(column ->
              Stream.of("loaded", "repaired", "other")
                  .map(text -> new Cell(column, Value.of(text))))
          .toList();

  /** An empty list of columns stands for an undo. */
  static Stream<Arguments> listFirstOperations() {
    return Stream.concat(REJECTED_COLUMNS.stream(), Stream.of(List.<Integer>of()))
        .flatMap(columns -> Stream.of(Arguments.of(columns, false), Arguments.of(columns, true)));
  }

  @ParameterizedTest
  @MethodSource("listFirstOperations")
  void laterRejectHasTheResultOfTheSerialOrder(List<Integer> firstColumns, boolean compacts) {
    for (int writeCount = 1; writeCount <= 2; writeCount++) {
      for (List<Cell> writes : Lists.cartesianProduct(Collections.nCopies(writeCount, WRITES))) {
        for (List<Integer> secondColumns : REJECTED_COLUMNS) {
          assertThat(runOperations(firstColumns, writes, secondColumns, true, compacts))
              .as("writes %s, and then a reject of the columns %s", writes, secondColumns)
              .isEqualTo(runOperations(firstColumns, writes, secondColumns, false, false));
        }
      }
    }
  }

  /** Returns the row's state after each operation, and the counts of the second. */
  private static List<Object> runOperations(
      List<Integer> firstColumns,
      List<Cell> writes,
      List<Integer> secondColumns,
      boolean isConcurrent,
      boolean compacts) {
    var fixture = new StoreFixture();
    RewriteLog log = loadAndRepairRow(fixture);
    long firstId = fixture.addMarker();
    var _ = stageOperation(fixture, firstId, log, firstColumns);
    if (!isConcurrent) {
      fixture.commitOperation(firstId);
    }
    writes.forEach(cell -> fixture.putCell("1", cell.column(), cell.value().toString()));
    if (compacts) {
      fixture.store.requestCompaction();
      fixture.scheduler.runTasks();
    }
    if (isConcurrent) {
      fixture.commitOperation(firstId);
    }
    List<String> firstState = describeRow(fixture);
    long secondId = fixture.addMarker();
    UndoPatch patch = stageOperation(fixture, secondId, log, secondColumns);
    fixture.commitOperation(secondId);
    return List.of(
        firstState, describeRow(fixture), patch.restoredCellCount(), patch.skippedCellCount());
  }

  private static List<String> describeRow(StoreFixture fixture) {
    MergedRow row = fixture.store.openLive().findRowWithHistory(StoreFixture.createKey("1"));
    return Stream.of(ZIP, CITY)
        .map(column ->
            "%s by %s, %s"
                .formatted(
                    row.getValue(column),
                    row.getCellHistory(column).getOrigin(),
                    row.getCellHistory(column).exception()))
        .toList();
  }

  /** The id of each cell's decision is its column. */
  private static RewriteLog loadAndRepairRow(StoreFixture fixture) {
    fixture.loadRows(List.of(List.of("1", "loaded", "loaded")));
    long passId = fixture.addMarker();
    try (var writer = new PatchWriter(fixture.files)) {
      writer.addRewrites(
          fixture.store.openBeforePatch(passId).getBatches().getFirst(),
          Stream.of(ZIP, CITY)
              .map(column ->
                  new Rewrite(
                      0,
                      column,
                      Value.of("repaired"),
                      column,
                      0,
                      RewriteReason.VOTE,
                      StoreFixture.EXPLANATION))
              .toList());
      fixture.store.stagePatch(passId, writer.finish());
    }
    fixture.commitOperation(passId);
    return fixture.store.findRewriteLog(passId).orElseThrow();
  }

  private static UndoPatch stageOperation(
      StoreFixture fixture, long operationId, RewriteLog log, List<Integer> columns) {
    TableSnapshot snapshot = fixture.store.openBeforePatch(operationId);
    UndoPatch patch =
        columns.isEmpty()
            ? snapshot.writeUndoPatch(log)
            : new ReviewPatches(
                    fixture.files,
                    DecisionSelector.ofIds(Lists.transform(columns, Integer::longValue)),
                    column -> column == CITY ? List.of(ZIP) : List.of())
                .writeRejection(snapshot, log, /* isDryRun= */ false);
    fixture.store.stagePatch(operationId, patch.fileName());
    return patch;
  }
}
