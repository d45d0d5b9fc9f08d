package dev.fdrepair.server.pass;

import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.pass.proto.RepairParameters;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds what has changed since a pass's baseline, unless broadcasting those keys cannot pay off.
 */
final class BaselineChanges {
  /**
   * Above this share of changed rows, less than half of the bytes are saved; see
   * journal/design/incremental-baseline.md.
   */
  private static final double MAX_INCREMENTAL_SHARE = 0.02;

  /** Up to this many changed rows, a pass is incremental in a table of any size. */
  private static final long ALWAYS_INCREMENTAL_ROW_COUNT = 1_000;

  /** Every worker probes every changed key, so above this many rows a retained index is cheaper. */
  private static final long MAX_ROW_COUNT_BESIDE_INDEX = 100_000;

  /** A worker stops its first count of changed rows at this multiple of its share of that limit. */
  private static final int MAX_CHANGE_SKEW = 4;

  private BaselineChanges() {}

  /** Returns the changed cells, or on every worker nothing if the pass must be a full one. */
  static Optional<TouchedCells> findTouchedCells(
      RepairParameters parameters, LocalSnapshots.WorkerInput input, boolean hasIndex) {
    if (parameters.getBaselineOperationId() == 0
        || parameters.getBaselineReferenceFingerprint() != input.referenceFingerprint()) {
      return Optional.empty();
    }
    List<Baseline> baselines =
        input.parts().stream()
            .map(part -> findBaseline(parameters, part, input.cancellation()))
            .toList();
    // A nightly pass would otherwise read every history, only to find that it has too many.
    if (hasIndex && !parameters.getIsScheduled()) {
      long maxCount =
          MAX_ROW_COUNT_BESIDE_INDEX
              / Math.ceilDiv(input.context().exchange().getWorkerCount(), MAX_CHANGE_SKEW);
      long estimate = 0;
      for (Baseline baseline : baselines) {
        estimate +=
            baseline
                .snapshot()
                .countRowsChangedAfter(baseline.markerPosition(), maxCount - estimate);
      }
      if (input.context().exchange().sumLongs(estimate)[0] > MAX_ROW_COUNT_BESIDE_INDEX) {
        return Optional.empty();
      }
    }
    List<BitSet> changedRows =
        baselines.stream()
            .flatMap(baseline ->
                baseline.snapshot().getRowsChangedAfter(baseline.markerPosition()).stream())
            .toList();
    long changedRowCount = changedRows.stream().mapToLong(BitSet::cardinality).sum();
    if (!isIncrementalCheaper(input, changedRowCount, hasIndex)) {
      return Optional.empty();
    }
    if (parameters.getTouchesWholeRows()) {
      return Optional.of((batch, _) -> changedRows.get(batch));
    }
    List<List<BitSet>> writtenCells =
        baselines.stream()
            .flatMap(baseline ->
                baseline.snapshot().getCellsWrittenAfter(baseline.markerPosition()).stream())
            .toList();
    return Optional.of((batch, column) -> writtenCells.get(batch).get(column));
  }

  /**
   * Returns about the size of a full pass that costs as much as the pass over {@code parts}. It may
   * stop counting above {@link LocalSnapshots#MIN_BALANCED_ROW_COUNT}.
   */
  static long estimateEquivalentRowCount(
      RepairParameters parameters, List<WorkerShare.Part> parts, Cancellation cancellation) {
    long rowCount = LocalSnapshots.estimateRowCount(parts);
    if (parameters.getBaselineOperationId() == 0) {
      return rowCount;
    }
    long changedRowCount =
        estimateChangedRowCount(
            parameters,
            parts,
            cancellation,
            (long) (LocalSnapshots.MIN_BALANCED_ROW_COUNT * MAX_INCREMENTAL_SHARE));
    return Math.min(rowCount, (long) (changedRowCount / MAX_INCREMENTAL_SHARE));
  }

  /** May stop counting above {@code maxCount}. */
  private static long estimateChangedRowCount(
      RepairParameters parameters,
      List<WorkerShare.Part> parts,
      Cancellation cancellation,
      long maxCount) {
    long rowCount = 0;
    for (int index = 0; index < parts.size() && rowCount <= maxCount; index++) {
      Baseline baseline = findBaseline(parameters, parts.get(index), cancellation);
      rowCount +=
          baseline
              .snapshot()
              .estimateRowsChangedAfter(baseline.markerPosition(), maxCount - rowCount);
    }
    return rowCount;
  }

  private static Baseline findBaseline(
      RepairParameters parameters, WorkerShare.Part part, Cancellation cancellation) {
    long tableId = parameters.getOperation().getTableId();
    RewriteLog log =
        cancellation.await(
            part.shard().getRewriteLog(tableId, parameters.getBaselineOperationId()));
    return new Baseline(part.snapshot(), log.getMarkerPosition());
  }

  private static boolean isIncrementalCheaper(
      LocalSnapshots.WorkerInput input, long localChangedRowCount, boolean hasIndex) {
    WorkerContext context = input.context();
    long[] totals =
        context.exchange().sumLongs(localChangedRowCount, LocalSnapshots.countRows(context));
    long changedRowCount = totals[0];
    long rowCount = totals[1];
    if (hasIndex && changedRowCount > MAX_ROW_COUNT_BESIDE_INDEX) {
      return false;
    }
    return changedRowCount
        <= Math.max(ALWAYS_INCREMENTAL_ROW_COUNT, (long) (rowCount * MAX_INCREMENTAL_SHARE));
  }

  /** One shard's snapshot, and the log position of the baseline's marker on that shard. */
  private record Baseline(TableSnapshot snapshot, long markerPosition) {}
}
