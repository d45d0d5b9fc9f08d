package dev.fdrepair.bench.quality;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.workload.Workload;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rewrites of one pass, compared with the ground truth.
 *
 * @param wrongCells the cells that were wrong before the pass
 * @param correctedCells the rewritten cells that now hold their true value
 * @param damagedCells the rewritten cells that held their true value before
 */
record QualityScore(long wrongCells, long rewrittenCells, long correctedCells, long damagedCells) {
  /** Runs a pass over {@code workload} in this process. Throws if the pass leaves a violation. */
  static QualityScore evaluatePass(
      Workload workload, RepairPolicy policy, int workerCount, Scheduler scheduler) {
    var options = new RepairOptions(policy, RepairOptions.DEFAULT_MAX_REWRITE_SHARE, workerCount);
    return new WorkloadTable(workload, workerCount, scheduler)
            .runJob(context ->
                scoreRewrites(
                    workload, context.batches(), RepairPass.runFullPass(context, options)))
            .results()
            .stream()
            .reduce(new QualityScore(countWrongCells(workload), 0, 0, 0), QualityScore::plus);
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

  private QualityScore plus(QualityScore other) {
    return new QualityScore(
        wrongCells + other.wrongCells,
        rewrittenCells + other.rewrittenCells,
        correctedCells + other.correctedCells,
        damagedCells + other.damagedCells);
  }

  private static QualityScore scoreRewrites(
      Workload workload, List<RowBatch> batches, RepairResult result) {
    var score = new QualityScore(0, 0, 0, 0);
    for (int index = 0; index < batches.size(); index++) {
      ColumnVector ids = batches.get(index).getColumn(0);
      for (Rewrite rewrite : result.rewritesByBatch().get(index)) {
        long id = Long.parseLong(String.valueOf(ids.getValue(rewrite.row())));
        Value truth = workload.getCleanRow(id)[rewrite.column()];
        boolean isCorrected = Objects.equals(truth, rewrite.newValue());
        boolean isDamaged = Objects.equals(truth, workload.getDirtyRow(id)[rewrite.column()]);
        score = score.plus(new QualityScore(0, 1, isCorrected ? 1 : 0, isDamaged ? 1 : 0));
      }
    }
    return score;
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
