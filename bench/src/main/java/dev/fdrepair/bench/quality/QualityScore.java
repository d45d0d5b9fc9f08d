package dev.fdrepair.bench.quality;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rewrites of one pass, compared with the ground truth.
 *
 * @param wrongCells the cells that were wrong before the pass
 * @param correctedCells the rewritten cells that now hold their true value
 * @param damagedCells the rewritten cells that held their true value before
 * @param logDigest a hash of the rewrites with their rules, decisions and confidences
 * @param abortReasons the messages of the guards, which would have stopped a first pass
 * @param samples descriptions of some wrong decisions
 */
record QualityScore(
    long wrongCells,
    long rewrittenCells,
    long correctedCells,
    long damagedCells,
    String logDigest,
    Calibration calibration,
    List<String> abortReasons,
    List<String> samples) {
  private record WorkerResult(List<ObservedRewrite> rewrites, List<String> abortReasons) {}

  /** Runs a pass over {@code workload} in this process. Throws if the pass leaves a violation. */
  static QualityScore evaluatePass(
      Workload workload,
      RepairPolicy policy,
      int workerCount,
      int sampleCount,
      Scheduler scheduler) {
    List<Integer> exactRules =
        workload.parseRules().rules().stream()
            .filter(rule -> !rule.isApproximate())
            .map(Rule::index)
            .toList();
    RepairOptions options =
        new RepairOptions(policy, RepairOptions.DEFAULT_MAX_REWRITE_SHARE, workerCount)
            .withGuardedRules(exactRules);
    List<WorkerResult> results =
        new WorkloadTable(workload, workerCount, scheduler)
            .runJob(context -> runPass(context, options))
            .results();
    List<ObservedRewrite> rewrites =
        results.stream().flatMap(result -> result.rewrites().stream()).toList();
    var table = new LabelledWorkload(workload);
    var decisions = new DecisionScorer(sampleCount);
    decisions.addPass(table, rewrites);
    return new QualityScore(
        countWrongCells(workload),
        rewrites.size(),
        rewrites.stream().filter(rewrite -> rewrite.isCorrect(table)).count(),
        rewrites.stream()
            .filter(rewrite -> table.isCorrect(rewrite.rowId(), rewrite.column()))
            .count(),
        computeDigest(rewrites),
        decisions.computeCalibration(),
        results.getFirst().abortReasons(),
        decisions.getSamples());
  }

  public double getPrecision() {
    return rewrittenCells == 0 ? 1 : (double) correctedCells / rewrittenCells;
  }

  public double getRecall() {
    return wrongCells == 0 ? 1 : (double) correctedCells / wrongCells;
  }

  public double getF1() {
    return rewrittenCells + wrongCells == 0
        ? 1
        : 2.0 * correctedCells / (rewrittenCells + wrongCells);
  }

  /** Returns the share by which the number of wrong cells fell; negative if it rose. */
  public double getErrorReduction() {
    return (double) (correctedCells - damagedCells) / Math.max(1, wrongCells);
  }

  private static WorkerResult runPass(WorkerContext context, RepairOptions options) {
    RepairResult result = RepairPass.runFullPass(context, options);
    return new WorkerResult(
        listRewrites(context.batches(), result),
        Stream.concat(result.suspectedRules().stream(), result.limitBreaches().stream()).toList());
  }

  private static List<ObservedRewrite> listRewrites(List<RowBatch> batches, RepairResult result) {
    List<ObservedRewrite> rewrites = new ArrayList<>();
    for (int index = 0; index < batches.size(); index++) {
      ColumnVector ids = batches.get(index).getColumn(0);
      for (Rewrite rewrite : result.rewritesByBatch().get(index)) {
        rewrites.add(
            new ObservedRewrite(
                Integer.parseInt(String.valueOf(ids.getValue(rewrite.row()))),
                rewrite.column(),
                Objects.toString(rewrite.newValue(), ""),
                rewrite.ruleIndex(),
                rewrite.reason().getLabel(),
                rewrite.decision().id(),
                rewrite.decision().confidence()));
      }
    }
    return rewrites;
  }

  private static String computeDigest(List<ObservedRewrite> rewrites) {
    return Long.toHexString(
        rewrites.stream()
            .map(rewrite -> rewrite.toString().getBytes(StandardCharsets.UTF_8))
            .mapToLong(bytes -> Hashes.hashStable(bytes, 0, bytes.length))
            .sum());
  }

  private static long countWrongCells(Workload workload) {
    return LongStream.range(0, workload.getRowCount())
        .parallel()
        .map(id -> countDifferences(workload.getCleanRow(id), workload.getDirtyRow(id)))
        .sum();
  }

  private static long countDifferences(@Nullable Value[] clean, @Nullable Value[] dirty) {
    return IntStream.range(0, clean.length)
        .filter(column -> !Objects.equals(clean[column], dirty[column]))
        .count();
  }
}
