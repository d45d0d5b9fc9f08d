package dev.fdrepair.bench.local;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.server.warmup.GeneratedSegments;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.workload.Workload;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A workload's dirty rows as in-memory segments, hash-partitioned over workers. Immutable. */
public final class WorkloadTable {
  private static final SegmentLimits SEGMENT_LIMITS = new SegmentLimits(1 << 19, 1L << 30);

  private static final long MEMORY_BUDGET_BYTES = 1L << 30;

  private final SegmentTupleCache tupleCache =
      new SegmentTupleCache(MemoryAccount.createUnlimited(), Long.MAX_VALUE);
  private final Workload workload;
  private final Scheduler scheduler;
  private final List<List<RowBatch>> batchesByWorker;

  /** Each worker's result, and the traffic between the workers. */
  public record JobOutcome<T>(
      List<T> results, int roundCount, long byteCount, long maxReceivedByteCount) {}

  public WorkloadTable(Workload workload, int workerCount, Scheduler scheduler) {
    this(workload, workerCount, scheduler, id -> getWorker(id, workerCount));
  }

  /** Puts each row on the worker that {@code placement} returns for its id. */
  public WorkloadTable(
      Workload workload, int workerCount, Scheduler scheduler, LongToIntFunction placement) {
    int[] workersById =
        LongStream.range(0, workload.getRowCount()).parallel().mapToInt(placement).toArray();
    this.workload = workload;
    this.scheduler = scheduler;
    batchesByWorker =
        IntStream.range(0, workerCount)
            .parallel()
            .mapToObj(worker -> buildBatches(workload, worker, workersById))
            .toList();
  }

  /** Returns the index of the worker that holds row {@code id}. */
  public static int getWorker(long id, int workerCount) {
    return Hashes.getBucket(Hashes.mixBits(id), workerCount);
  }

  public <T> JobOutcome<T> runJob(Function<WorkerContext, T> job) {
    RuleSet rules = workload.parseRules();
    var cluster = new InMemoryCluster(scheduler, batchesByWorker.size());
    List<T> results =
        cluster.runJob(exchange ->
            job.apply(
                new WorkerContext(
                    workload.getSchema(),
                    rules,
                    batchesByWorker.get(exchange.getWorkerIndex()),
                    exchange,
                    scheduler,
                    MEMORY_BUDGET_BYTES,
                    ScratchSpace.HEAP,
                    tupleCache,
                    _ -> {})));
    return new JobOutcome<>(
        results,
        cluster.getRoundCount(),
        cluster.getTotalByteCount(),
        Longs.max(cluster.getReceivedByteCounts()));
  }

  private static List<RowBatch> buildBatches(Workload workload, int worker, int[] workersById) {
    return GeneratedSegments.buildBatches(
        workload,
        IntStream.range(0, workersById.length).filter(id -> workersById[id] == worker),
        SEGMENT_LIMITS,
        builder -> builder.buildInMemory(Compression.SYMBOL_TABLE));
  }
}
