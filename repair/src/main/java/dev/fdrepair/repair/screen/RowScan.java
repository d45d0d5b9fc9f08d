package dev.fdrepair.repair.screen;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * One scan of {@code rows} that hashes them under several projections.
 *
 * @param seed the seed of the cell hashes
 * @param computesFingerprints false if only key hashes are needed
 */
record RowScan(
    Worker worker,
    RowSet rows,
    List<Projection> projections,
    long seed,
    boolean computesFingerprints) {
  /** A scan of fewer rows is not worth a second thread. */
  private static final int MIN_SOURCES_PER_TASK = 4_096;

  static RowScan ofKeys(Worker worker, RowSet rows, Projection projection) {
    return new RowScan(worker, rows, List.of(projection), worker.keySpace().getSeed(), false);
  }

  /** Returns a scan of the sources of {@code input}, under the pass's fingerprint seed. */
  static RowScan ofTuples(Worker worker, ScreenInput input) {
    return new RowScan(
        worker,
        input.sources().rows(),
        List.of(input.projection()),
        worker.keySpace().getSeed(),
        true);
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
}
