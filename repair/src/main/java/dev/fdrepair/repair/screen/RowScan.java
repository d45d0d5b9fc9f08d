package dev.fdrepair.repair.screen;

import com.google.common.primitives.Longs;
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

  /** The part of a memory budget that allows one more task, with its own hashes and buffers. */
  private static final long BUDGET_BYTES_PER_TASK = 32L << 20;

  /** The part of a memory budget that allows one more cell in a block: four times its size. */
  private static final long BUDGET_BYTES_PER_CELL = 32;

  /** A large block amortizes loading a dictionary's hashes into the CPU cache. */
  private static final int MAX_BLOCK_CAPACITY = 1 << 18;

  private static final int MIN_BLOCK_CAPACITY = 1 << 11;
  private static final int MIN_BLOCK_COUNT = 16;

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
    return runInParallel(Long.MAX_VALUE, task);
  }

  /**
   * Like {@link #runInParallel(Function)}, with fewer tasks and smaller blocks if memory is short.
   */
  <T> List<T> runInParallel(long budgetBytes, Function<RowHasher, T> task) {
    Queue<RowRange> ranges = new ConcurrentLinkedQueue<>(rows.splitByBatch());
    long maxTaskCount =
        Longs.min(
            ranges.size(),
            rows.getSourceCount() / MIN_SOURCES_PER_TASK,
            budgetBytes / BUDGET_BYTES_PER_TASK);
    int taskCount = Math.clamp(maxTaskCount, 1, worker.scheduler().getParallelism());
    return worker.mapInParallel(
        Collections.nCopies(taskCount, ranges),
        queue -> task.apply(createHasher(queue, budgetBytes / taskCount)));
  }

  /** Returns a hasher of all rows, for the calling thread. */
  RowHasher openHasher() {
    return createHasher(new ArrayDeque<>(rows.splitByBatch()), Long.MAX_VALUE);
  }

  private RowHasher createHasher(Queue<RowRange> ranges, long budgetBytes) {
    long affordableCapacity =
        budgetBytes / BUDGET_BYTES_PER_CELL / worker.table().getSchema().getColumnCount();
    int capacity =
        Math.clamp(
            Math.min(affordableCapacity, rows.getSourceCount() / MIN_BLOCK_COUNT),
            MIN_BLOCK_CAPACITY,
            MAX_BLOCK_CAPACITY);
    return new RowHasher(this, new RowBlock(rows, ranges, capacity));
  }
}
