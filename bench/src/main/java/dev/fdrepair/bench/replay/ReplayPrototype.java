package dev.fdrepair.bench.replay;

import com.sun.management.OperatingSystemMXBean;
import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.server.warmup.GeneratedSegments;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the recovery of a lost worker by replaying its received messages; see
 * journal/design/tasks.md. The arguments are a row count and several worker counts.
 */
public final class ReplayPrototype {
  private static final RepairOptions OPTIONS = new RepairOptions(RepairPolicy.GUARDED, 1, 1);

  private ReplayPrototype() {}

  /** Logs the rounds of {@code delegate}, or replays the log if that is null. */
  private static final class LoggingExchange implements Exchange {
    final @Nullable Exchange delegate;
    final int workerCount;
    final List<byte[][]> sent;
    final List<RoundResult> received;
    int roundCount;
    int differingRoundCount;

    LoggingExchange(Exchange delegate) {
      this.delegate = delegate;
      workerCount = delegate.getWorkerCount();
      sent = new ArrayList<>();
      received = new ArrayList<>();
    }

    LoggingExchange(List<byte[][]> sent, List<RoundResult> received, int workerCount) {
      delegate = null;
      this.workerCount = workerCount;
      this.sent = sent;
      this.received = received;
    }

    @Override
    public int getWorkerIndex() {
      return delegate == null ? 0 : delegate.getWorkerIndex();
    }

    @Override
    public int getWorkerCount() {
      return workerCount;
    }

    @Override
    public int getRoundCount() {
      return roundCount;
    }

    @Override
    public byte[][] exchangeAll(byte[][] outgoing) {
      return exchangeAndReduce(outgoing, new byte[0], (left, _) -> left).incoming();
    }

    @Override
    public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
      byte[][] outgoing = new byte[workerCount][0];
      return exchangeAndReduce(outgoing, contribution, combiner).reduced();
    }

    @Override
    public RoundResult exchangeAndReduce(
        byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
      byte[][] messages = Arrays.copyOf(outgoing, workerCount + 1);
      messages[workerCount] = contribution;
      if (delegate != null) {
        sent.add(messages);
        received.add(delegate.exchangeAndReduce(outgoing, contribution, combiner));
      } else if (!Arrays.deepEquals(sent.get(roundCount), messages)) {
        differingRoundCount++;
      }
      return received.get(roundCount++);
    }
  }

  public static void main(String[] arguments) {
    Workload workload =
        Workloads.createWorkload("insurer", Long.parseLong(arguments[0]), 38, Map.of());
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      for (int index = 1; index < arguments.length; index++) {
        measureReplay(workload, Integer.parseInt(arguments[index]), scheduler);
      }
    }
  }

  private static void measureReplay(Workload workload, int workerCount, Scheduler scheduler) {
    var table = new WorkloadTable(workload, workerCount, scheduler);
    var contexts = new WorkerContext[workerCount];
    var logs = new LoggingExchange[workerCount];
    double passSeconds =
        measureCpuSeconds(() ->
            table.runJob(context -> {
              int worker = context.exchange().getWorkerIndex();
              contexts[worker] = context;
              logs[worker] = new LoggingExchange(context.exchange());
              return runPass(context, context.batches(), logs[worker]);
            }));
    var replay = new LoggingExchange(logs[0].sent, logs[0].received, workerCount);
    double replaySeconds =
        measureCpuSeconds(() -> runPass(contexts[0], contexts[0].batches(), replay));
    long logBytes =
        Arrays.stream(logs)
            .flatMap(log -> log.sent.stream())
            .flatMap(Arrays::stream)
            .mapToLong(message -> message.length)
            .sum();
    System.out.printf(
        "%d workers: pass %.2f CPU-s, logs %d MB; replay %.2f CPU-s, %d of %d rounds differ; %s%n",
        workerCount,
        passSeconds,
        logBytes >> 20,
        replaySeconds,
        replay.differingRoundCount,
        replay.roundCount,
        replayOnOtherSegments(workload, contexts[0], logs[0]));
  }

  /** Another replica has the same rows, but has flushed and compacted them at other times. */
  private static String replayOnOtherSegments(
      Workload workload, WorkerContext context, LoggingExchange log) {
    List<RowBatch> batches =
        GeneratedSegments.buildBatches(
            workload,
            IntStream.range(0, Math.toIntExact(workload.getRowCount()))
                .filter(id -> WorkloadTable.getWorker(id, log.workerCount) == 0),
            new SegmentLimits(
                Math.toIntExact(workload.getRowCount() / log.workerCount / 3), 1L << 30),
            builder -> builder.buildInMemory(Compression.SYMBOL_TABLE));
    var replay = new LoggingExchange(log.sent, log.received, log.workerCount);
    try {
      var _ = runPass(context, batches, replay);
      return "on other segments, " + replay.differingRoundCount + " rounds differ";
    } catch (RuntimeException failure) {
      return "on other segments, it fails after round " + replay.roundCount;
    }
  }

  private static RepairResult runPass(
      WorkerContext context, List<RowBatch> batches, Exchange exchange) {
    return RepairPass.runFullPass(
        new WorkerContext(
            context.schema(),
            context.rules(),
            batches,
            exchange,
            context.scheduler(),
            context.memoryBudgetBytes(),
            context.scratchSpace(),
            _ -> {}),
        OPTIONS);
  }

  private static double measureCpuSeconds(Supplier<?> action) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startNanos = system.getProcessCpuTime();
    var _ = action.get();
    return (system.getProcessCpuTime() - startNanos) / 1e9;
  }
}
