package dev.fdrepair.bench.job;

import com.google.common.collect.Streams;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The steps of the churn benchmark. Every measured pass is verified. One thread owns the job. */
final class ChurnJob {
  private static final double HELD_OPEN_SHARE = 0.04;
  private static final double INCREMENTAL_SHARE = 0.001;

  /**
   * The share of ordinary writes that break a rule, which equals the table's share of dirty rows.
   */
  private static final double WRONG_WRITE_SHARE = 0.01;

  private static final Duration SCHEDULE_INTERVAL = Duration.ofSeconds(2);
  private static final int PASSES_PER_SAMPLE = 10;
  private static final PassOptions FULL = PassOptions.newBuilder().setFull(true).build();
  private static final PassOptions FULL_DRY_RUN = FULL.toBuilder().setDryRun(true).build();

  private final FdRepairClient client;
  private final Scheduler scheduler;
  private final PassClient passes;
  private final Table table;
  private final String tableName;
  private final Workload workload;
  private final LiveTraffic traffic;
  private final Consumer<String> progressListener;
  private final List<Step> steps = new ArrayList<>();

  /** One measured pass. */
  record Step(
      String name,
      int pass,
      boolean incremental,
      int attempts,
      double seconds,
      Counts counts,
      ResourceUsage usage) {
    String formatSummary() {
      return "%s: pass %d (%s), %d attempt(s), %.2f s, %s; %s"
          .formatted(
              name,
              pass,
              incremental ? "incremental" : "full",
              attempts,
              seconds,
              counts.formatSummary(),
              usage.formatSummary());
    }
  }

  /** What one pass did, and the violations that its snapshot still has. */
  record Counts(long bytesShipped, long rewrites, long superseded, long violations) {
    String formatSummary() {
      return "%,d bytes, %,d rewrites, %,d superseded, %,d violations"
          .formatted(bytesShipped, rewrites, superseded, violations);
    }
  }

  /** All steps, and the rows that have lost an acknowledged write. */
  record Report(List<Step> steps, long lostWrites) {
    boolean isCorrect() {
      return lostWrites == 0 && steps.stream().allMatch(step -> step.counts().violations() == 0);
    }

    String formatSummary() {
      return "%d passes verified, %d lost writes: %s"
          .formatted(steps.size(), lostWrites, isCorrect() ? "correct" : "INCORRECT");
    }
  }

  ChurnJob(
      FdRepairClient client, Table table, Workload workload, Consumer<String> progressListener) {
    this.client = client;
    this.scheduler = client.getEnvironment().scheduler();
    this.passes = client.getPassClient();
    this.table = table;
    this.tableName = table.getDescriptor().getName();
    this.workload = workload;
    this.traffic = new LiveTraffic(table, workload);
    this.progressListener = progressListener;
  }

  /** Runs a pass while every write restores the wrong value of a cell that the pass rewrites. */
  void writeToCellsUnderRepair(int writeRate) {
    int dryRun = passes.repairTable(tableName, FULL_DRY_RUN).getNumber();
    var rewrites = Streams.stream(table.getRewriteLog().readPass(dryRun)).toList();
    if (rewrites.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "the workload needs no repair");
    }
    var writes =
        new OpenLoopDriver(
            scheduler,
            writeRate,
            () -> {
              var rewrite = rewrites.get(ThreadLocalRandom.current().nextInt(rewrites.size()));
              long rowId = Long.parseLong(rewrite.key().values().getFirst().toString());
              return traffic.writeCell(rowId, rewrite.column(), rewrite.oldValue());
            });
    scheduler.sleep(new JobOptions().idleTime);
    LatencyWindow latency = writes.startWindow();
    Pass pass = passes.repairTable(tableName, FULL);
    writes.stopAndDrain();
    progressListener.accept("writes during the pass: " + latency.getSummary());
    recordStep("writes to the cells under repair", pass, measureUsage());
  }

  /** Keeps a snapshot and its staged patch while writes touch 4% of the rows, then commits them. */
  void holdPassOpen(int writeRate) {
    Pass dryRun = passes.repairTable(tableName, FULL_DRY_RUN);
    recordStep("held open, before the writes", dryRun, measureUsage());
    changeRows(HELD_OPEN_SHARE, WRONG_WRITE_SHARE, writeRate);
    ResourceUsage usage = measureUsage();
    recordStep(
        "held open, 4% of the rows written",
        awaitPass(passes.startApply(tableName, dryRun.getNumber())), usage);
  }

  /** Changes 0.1% of the rows, first with ordinary writes and then with only wrong ones. */
  void compareIncrementalPasses(int writeRate) {
    var _ = passes.repairTable(tableName, FULL);
    for (double wrongShare : List.of(WRONG_WRITE_SHARE, 1.0)) {
      changeRows(INCREMENTAL_SHARE, wrongShare, writeRate);
      String name = "0.1%% of the rows written, %.0f%% wrongly".formatted(100 * wrongShare);
      recordStep(name, passes.repairTable(tableName, FULL_DRY_RUN), measureUsage());
      recordStep(
          name, passes.repairTable(tableName, PassOptions.getDefaultInstance()), measureUsage());
    }
  }

  void runScheduledPasses(int writeRate, int passCount) {
    int previousPass = getLastPassNumber();
    var writes =
        new OpenLoopDriver(scheduler, writeRate, () -> writeRow(drawRowId(), WRONG_WRITE_SHARE));
    passes.setSchedule(tableName, SCHEDULE_INTERVAL);
    try {
      for (int count = PASSES_PER_SAMPLE; count <= passCount; count += PASSES_PER_SAMPLE) {
        while (getLastPassNumber() < previousPass + count) {
          scheduler.sleep(SCHEDULE_INTERVAL.dividedBy(4));
        }
        ResourceUsage usage = measureUsage();
        recordStep(count + " scheduled passes", awaitPass(getLastPassNumber()), usage);
      }
    } finally {
      passes.setSchedule(tableName, Duration.ZERO);
      writes.stopAndDrain();
    }
  }

  Report createReport() {
    return new Report(steps, traffic.countLostWrites());
  }

  /** Writes one cell in each of {@code share} of the rows, and awaits the acknowledgements. */
  private void changeRows(double share, double wrongShare, int writeRate) {
    long stride = Math.round(1 / share);
    var nextRowId = new AtomicLong(ThreadLocalRandom.current().nextLong(stride));
    var allSent = new CompletableFuture<Boolean>();
    var writes =
        new OpenLoopDriver(
            scheduler,
            writeRate,
            () -> {
              long rowId = nextRowId.getAndAdd(stride);
              if (rowId < workload.getRowCount()) {
                return writeRow(rowId, wrongShare);
              }
              allSent.complete(true);
              return allSent;
            });
    scheduler.await(allSent);
    writes.stopAndDrain();
  }

  /** A wrong write stores the value of a random row. */
  private CompletableFuture<?> writeRow(long rowId, double wrongShare) {
    long sourceRowId = ThreadLocalRandom.current().nextDouble() < wrongShare ? drawRowId() : rowId;
    int column = traffic.drawColumn();
    return traffic.writeCell(rowId, column, workload.getCleanRow(sourceRowId)[column]);
  }

  private void recordStep(String name, Pass pass, ResourceUsage usage) {
    if (!pass.getAbortReason().isEmpty()) {
      throw new FdRepairException(
          ErrorCode.ABORTED, "pass " + pass.getNumber() + " aborted: " + pass.getAbortReason());
    }
    PassStatistics statistics = pass.getStatistics();
    long violationCount = passes.verifyTable(tableName, pass.getNumber(), _ -> {}).getViolations();
    var counts =
        new Counts(
            statistics.getBytesShipped(),
            statistics.getRewrites(),
            statistics.getRewritesSuperseded(),
            violationCount);
    steps.add(
        new Step(
            name,
            pass.getNumber(),
            statistics.getIncremental(),
            pass.getAttemptCount(),
            pass.getSeconds(),
            counts,
            usage));
    progressListener.accept(steps.getLast().formatSummary());
  }

  private ResourceUsage measureUsage() {
    return ResourceUsage.measureNodes(client.getAdminClient().getClusterStatus().getNodesList());
  }

  private Pass awaitPass(int number) {
    return passes.awaitPass(tableName, number, _ -> {});
  }

  private int getLastPassNumber() {
    return passes.listPasses(tableName).getPassesList().getLast().getNumber();
  }

  private long drawRowId() {
    return ThreadLocalRandom.current().nextLong(workload.getRowCount());
  }
}
