package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.proto.RepairParameters;
import dev.fdrepair.storage.PatchWriter;
import dev.fdrepair.storage.RewriteLog;
import dev.fdrepair.storage.TableFiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One node's part of one repair attempt: computes its shards' patches and stages them. */
public final class RepairWorker {
  static final JobType<RepairParameters, PassStatistics> JOB =
      new JobType<>("repair", RepairParameters.parser(), PassStatistics.parser());

  /**
   * Above this share of changed rows a full pass is cheaper; see journal/incremental-baseline.md.
   */
  private static final double MAX_INCREMENTAL_SHARE = 0.02;

  /** Up to this many changed rows, the cost of an incremental pass is negligible in any table. */
  private static final long ALWAYS_INCREMENTAL_ROW_COUNT = 1_000;

  private final RepairParameters parameters;
  private final LocalSnapshots.WorkerInput input;
  private final long tableId;

  private RepairWorker(RepairParameters parameters, LocalSnapshots.WorkerInput input) {
    this.parameters = parameters;
    this.input = input;
    this.tableId = parameters.getOperation().getTableId();
  }

  public static void registerFunction(WorkerService workers, LocalSnapshots snapshots) {
    workers.registerFunction(
        JOB,
        (job, parameters) ->
            snapshots.readShards(
                job,
                parameters.getInput(),
                input -> new RepairWorker(parameters, input).repairShards()));
  }

  private PassStatistics repairShards() {
    WorkerContext context = input.context();
    RepairOptions options =
        EngineOptions.createOptions(
            parameters.getOptions(), parameters.getInput().getSeed(), context.memoryBudgetBytes());
    Optional<TouchedCells> touchedCells = findTouchedCells();
    RepairResult result =
        touchedCells.isPresent()
            ? RepairPass.runIncrementalPass(context, options, touchedCells.get())
            : RepairPass.runFullPass(context, options);
    context.phaseListener().accept("stage");
    boolean willAbort = !result.limitBreaches().isEmpty() && !parameters.getOptions().getDryRun();
    CompletableFuture<?> staging = willAbort ? CompletableFuture.allOf() : stagePatches(result);
    PassStatistics.Builder statistics = RewriteStatistics.describeResult(context, result);
    input.cancellation().await(staging);
    return statistics.setIncremental(touchedCells.isPresent()).build();
  }

  /**
   * Returns the changes since the baseline, or on every worker nothing if the pass must be full.
   */
  private Optional<TouchedCells> findTouchedCells() {
    long baselineId = parameters.getBaselineOperationId();
    if (baselineId == 0) {
      return Optional.empty();
    }
    List<BitSet> changedRows = new ArrayList<>();
    for (LocalSnapshots.Part part : input.parts()) {
      RewriteLog baseline =
          input
              .cancellation()
              .await(part.shard().findRewriteLog(tableId, baselineId))
              .orElseThrow();
      changedRows.addAll(part.snapshot().getRowsChangedAfter(baseline.getMarkerPosition()));
    }
    long[] totals =
        input
            .context()
            .exchange()
            .sumLongs(
                changedRows.stream().mapToLong(BitSet::cardinality).sum(),
                LocalSnapshots.countRows(input.context()));
    long maxChangedRowCount =
        Math.max(ALWAYS_INCREMENTAL_ROW_COUNT, (long) (totals[1] * MAX_INCREMENTAL_SHARE));
    return totals[0] > maxChangedRowCount
        ? Optional.empty()
        : Optional.of((batchIndex, _) -> changedRows.get(batchIndex));
  }

  /** Writes and replicates the shards' patches concurrently. */
  private CompletableFuture<?> stagePatches(RepairResult result) {
    List<CompletableFuture<?>> stagings = new ArrayList<>();
    int firstBatch = 0;
    for (LocalSnapshots.Part part : input.parts()) {
      int endBatch = firstBatch + part.snapshot().getBatches().size();
      stagings.add(replicatePatch(part, result.rewritesByBatch().subList(firstBatch, endBatch)));
      firstBatch = endBatch;
    }
    return CompletableFuture.allOf(stagings.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> replicatePatch(
      LocalSnapshots.Part part, List<List<Rewrite>> rewrites) {
    Scheduler scheduler = input.context().scheduler();
    List<RowBatch> batches = part.snapshot().getBatches();
    return part.shard()
        .getTableFiles(tableId)
        .thenCompose(files ->
            scheduler.startBackgroundTask(
                "write-patch", () -> writePatch(files, batches, rewrites)))
        .thenCompose(fileName -> part.shard().stagePatch(parameters.getOperation(), fileName));
  }

  private static String writePatch(
      TableFiles files, List<RowBatch> batches, List<List<Rewrite>> rewrites) {
    try (var writer = new PatchWriter(files)) {
      for (int index = 0; index < batches.size(); index++) {
        writer.addRewrites(batches.get(index), rewrites.get(index));
      }
      return writer.finish();
    }
  }
}
