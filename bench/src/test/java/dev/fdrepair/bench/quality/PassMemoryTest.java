package dev.fdrepair.bench.quality;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.registry.Workloads;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the reservations of a pass over a very dirty table with the heap that it keeps live. */
class PassMemoryTest {
  @AutoClose private final Environment environment = Environment.createReal();

  @Test
  void reservationsApproximateLiveHeap() {
    var exchange = new MeasuringExchange(1L << 30);

    runPass(RepairPolicy.GUARDED, exchange);

    assertThat((double) exchange.memory.getPeakBytes() / exchange.peakLiveBytes)
        .as("the reservations, relative to %d live bytes", exchange.peakLiveBytes)
        .isBetween(0.8, 2.0);
  }

  @Test
  void smallHeapChangesNoRewrite() {
    long heapBytes = 64 << 20;
    var exchange = new MeasuringExchange(heapBytes);

    RepairResult result = runPass(RepairPolicy.GUARDED, exchange);

    assertThat(exchange.peakLiveBytes).isLessThan(heapBytes);
    assertThat(result.rewritesByBatch())
        .isEqualTo(
            runPass(RepairPolicy.GUARDED, new MeasuringExchange(1L << 30)).rewritesByBatch());
  }

  @Test
  void mergeAbortsBeforeLiveHeapExceedsBudget() {
    long heapBytes = 32 << 20;
    var exchange = new MeasuringExchange(heapBytes);

    assertThatThrownBy(() -> runPass(RepairPolicy.MERGE, exchange))
        .hasMessageContaining("exceeds the memory budget");
    assertThat(exchange.peakLiveBytes).isLessThan(heapBytes);
  }

  @CanIgnoreReturnValue
  private RepairResult runPass(RepairPolicy policy, MeasuringExchange exchange) {
    var workload = Workloads.createWorkload("insurer", 60_000, 1, Map.of("error-rate", "0.3"));
    return new WorkloadTable(workload, 1, environment.scheduler())
        .runJob(context -> {
          exchange.delegate = context.exchange();
          exchange.minLiveBytes = measureLiveBytes();
          return RepairPass.runFullPass(
              new WorkerContext(
                  context.schema(),
                  context.rules(),
                  context.batches(),
                  exchange,
                  context.scheduler(),
                  exchange.heapBytes / 4,
                  context.scratchSpace(),
                  context.phaseListener()),
              new RepairOptions(policy, 1, 1));
        })
        .results()
        .getFirst();
  }

  /** The current usage would include the allocation buffers that threads have taken since. */
  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  /**
   * The exchange of a single worker, which measures the live heap in every twentieth round or call,
   * and when the reservations have grown by half.
   */
  private static final class MeasuringExchange implements Exchange {
    final long heapBytes;
    final MemoryAccount memory;

    /** The baseline. The first measurement can still include objects of an earlier test. */
    long minLiveBytes;

    long peakLiveBytes;

    /** That of the job, which is set when it starts. */
    Exchange delegate;

    private int roundCount;
    private long measuredReservedBytes;

    MeasuringExchange(long heapBytes) {
      this.heapBytes = heapBytes;
      memory = new MemoryBudget(heapBytes).openAccount(MemoryPool.JOBS);
    }

    @Override
    public int getWorkerIndex() {
      return 0;
    }

    @Override
    public int getWorkerCount() {
      return 1;
    }

    @Override
    public byte[][] exchangeAll(byte[][] outgoing) {
      recordRound();
      return delegate.exchangeAll(outgoing);
    }

    @Override
    public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
      recordRound();
      return delegate.reduceAll(contribution, combiner);
    }

    @Override
    public PeerRequests getRequests() {
      recordRound();
      return delegate.getRequests();
    }

    @Override
    public int getRoundCount() {
      return delegate.getRoundCount();
    }

    @Override
    public MemoryAccount getMemory() {
      return memory;
    }

    private void recordRound() {
      if (++roundCount % 20 == 0 || memory.getReservedBytes() > 1.5 * measuredReservedBytes) {
        measuredReservedBytes = Math.max(measuredReservedBytes, memory.getReservedBytes());
        long liveBytes = measureLiveBytes();
        minLiveBytes = Math.min(minLiveBytes, liveBytes);
        peakLiveBytes = Math.max(peakLiveBytes, liveBytes - minLiveBytes);
      }
    }
  }
}
