package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.CellHasher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * One scan of {@code rows} that hashes them under several projections.
 *
 * @param fingerprintSeed absent if only key hashes are needed
 */
record RowScan(
    Worker worker, RowSet rows, List<Projection> projections, OptionalLong fingerprintSeed) {
  /** A scan of fewer rows is not worth a second thread. */
  private static final int MIN_SOURCES_PER_TASK = 4_096;

  static RowScan ofKeys(Worker worker, RowSet rows, Projection projection) {
    return new RowScan(worker, rows, List.of(projection), OptionalLong.empty());
  }

  /** Returns a scan of the sources of {@code input}, under the pass's fingerprint seed. */
  static RowScan ofTuples(Worker worker, ScreenInput input) {
    return new RowScan(
        worker,
        input.sources().rows(),
        List.of(input.projection()),
        OptionalLong.of(worker.keySpace().getFingerprintSeed()));
  }

  /** Runs {@code task} on each core, with hashers that share the rows, and returns the results. */
  <T> List<T> runInParallel(Function<RowHasher, T> task) {
    Queue<RowRange> ranges = new ConcurrentLinkedQueue<>(rows.splitByBatch());
    int maxTaskCount = Math.min(ranges.size(), rows.getSourceCount() / MIN_SOURCES_PER_TASK);
    int taskCount = Math.clamp(maxTaskCount, 1, worker.scheduler().getParallelism());
    return worker.mapInParallel(
        Collections.nCopies(taskCount, ranges),
        queue -> task.apply(new RowHasher(this, new RowBlock(rows, queue))));
  }

  /** Returns a hasher of all rows, for the calling thread. */
  RowHasher openHasher() {
    return new RowHasher(this, new RowBlock(rows, new ArrayDeque<>(rows.splitByBatch())));
  }

  /** Returns the key hash function of a column, if needed, and then its fingerprint function. */
  List<CellHasher> listHashFunctions(int column) {
    List<CellHasher> functions = new ArrayList<>();
    if (projections.stream().anyMatch(projection -> projection.selectsGroupsBy(column))) {
      functions.add(worker.keySpace().getKeyHasher(column));
    }
    fingerprintSeed.ifPresent(seed -> functions.add(new CellHasher(seed, column)));
    return functions;
  }
}
