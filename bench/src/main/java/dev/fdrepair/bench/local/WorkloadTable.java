package dev.fdrepair.bench.local;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.local.InMemoryCluster;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.segment.RowHashLayout;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A workload's dirty rows as in-memory segments, hash-partitioned over workers. Immutable. */
public final class WorkloadTable {
  private static final SegmentLimits SEGMENT_LIMITS = new SegmentLimits(1 << 19, 1L << 30);
  private static final long ROW_HASH_SEED = 1;
  private static final long MEMORY_BUDGET_BYTES = 1L << 30;

  private final Workload workload;
  private final Scheduler scheduler;
  private final List<List<RowBatch>> batchesByWorker;

  private record SegmentBatch(Segment segment) implements RowBatch {
    private static final BitSet NO_ROWS = new BitSet();

    @Override
    public int getRowCount() {
      return segment.getRowCount();
    }

    @Override
    public BitSet getDeletedRows() {
      return NO_ROWS;
    }

    @Override
    public ColumnVector getColumn(int column) {
      return segment.getColumn(column);
    }

    @Override
    public @Nullable RowHashes getRowHashes() {
      return segment.getRowHashes();
    }

    @Override
    public int[] findRowsByKeyHash(long maxKeyHash) {
      return segment.findRowsByKeyHash(maxKeyHash);
    }

    @Override
    public long getEditTimeMillis(int row, int column) {
      return 0;
    }
  }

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
                    _ -> {})));
    return new JobOutcome<>(
        results,
        cluster.getRoundCount(),
        cluster.getTotalByteCount(),
        Longs.max(cluster.getReceivedByteCounts()));
  }

  private static List<RowBatch> buildBatches(Workload workload, int worker, int[] workersById) {
    Schema schema = workload.getSchema();
    var builder =
        new SegmentBuilder(
            new SegmentLayout(
                schema.getColumnCount(),
                schema.keyColumns(),
                RowHashLayout.ofTable(schema, ROW_HASH_SEED)),
            SEGMENT_LIMITS);
    List<RowBatch> batches = new ArrayList<>();
    var row = new RowBuffer();
    for (int id = 0; id < workersById.length; id++) {
      if (workersById[id] == worker) {
        workload.generateDirtyRow(id, row);
        appendRow(row, builder);
        if (builder.isFull()) {
          batches.add(new SegmentBatch(builder.buildInMemory(Compression.SYMBOL_TABLE)));
        }
      }
    }
    if (builder.getRowCount() > 0) {
      batches.add(new SegmentBatch(builder.buildInMemory(Compression.SYMBOL_TABLE)));
    }
    return batches;
  }

  private static void appendRow(RowBuffer row, SegmentBuilder builder) {
    for (int column = 0; column < row.getCellCount(); column++) {
      if (row.getLength(column) == 0) {
        builder.getColumn(column).addNull();
      } else {
        builder
            .getColumn(column)
            .addBytes(row.getBytes(), row.getOffset(column), row.getLength(column));
      }
    }
  }
}
