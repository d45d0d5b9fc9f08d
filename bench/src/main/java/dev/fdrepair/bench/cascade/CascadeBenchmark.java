package dev.fdrepair.bench.cascade;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prints the rounds, bytes and cell counts of both policies on the cascade workloads, and plots the
 * rounds of policy merge against the length of a path. Every result is compared with the ground
 * truth. The only argument is the path of the SVG file to write.
 */
public final class CascadeBenchmark {
  private static final int WORKER_COUNT = 16;
  private static final long SEED = 11;
  private static final long ROW_COUNT = 1_000_000;
  private static final int MIN_EXPONENT = 3;
  private static final int MAX_EXPONENT = 7;
  private static final List<String> WORKLOAD_NAMES = List.of("chain", "cycle", "path", "bridges");

  private final Scheduler scheduler;

  private record CellCounts(long wrongBefore, long rewritten, long damaged, long corrected) {
    static CellCounts sumCounts(List<CellCounts> parts) {
      return new CellCounts(
          parts.stream().mapToLong(CellCounts::wrongBefore).sum(),
          parts.stream().mapToLong(CellCounts::rewritten).sum(),
          parts.stream().mapToLong(CellCounts::damaged).sum(),
          parts.stream().mapToLong(CellCounts::corrected).sum());
    }

    long getWrongAfter() {
      return wrongBefore + damaged - corrected;
    }
  }

  private CascadeBenchmark(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public static void main(String[] arguments) throws IOException {
    checkArgument(arguments.length == 1, "usage: CascadeBenchmark OUTPUT.svg");
    try (Environment environment = Environment.createReal()) {
      var benchmark = new CascadeBenchmark(environment.scheduler());
      benchmark.printWorkloadTable();
      Files.writeString(Path.of(arguments[0]), benchmark.plotPathRounds().renderSvg());
    }
  }

  private void printWorkloadTable() {
    System.out.println(
        "| Workload | Policy | Wrong cells | Rewrites | Correct cells damaged | Wrong cells left | Rounds | Bytes per row |\n|---|---|--:|--:|--:|--:|--:|--:|");
    for (String name : WORKLOAD_NAMES) {
      for (RepairPolicy policy : RepairPolicy.values()) {
        WorkloadTable.JobOutcome<CellCounts> outcome = runPass(name, ROW_COUNT, policy);
        CellCounts cells = CellCounts.sumCounts(outcome.results());
        System.out.printf(
            Locale.ROOT,
            "| `%s` | `%s` | %,d | %,d | %,d | %,d | %,d | %.1f |%n",
            name,
            policy.name().toLowerCase(Locale.ROOT),
            cells.wrongBefore(),
            cells.rewritten(),
            cells.damaged(),
            cells.getWrongAfter(),
            outcome.roundCount(),
            (double) outcome.byteCount() / ROW_COUNT);
      }
    }
  }

  private LogLogPlot plotPathRounds() {
    List<Long> contractionRounds = new ArrayList<>();
    List<Long> propagationRounds = new ArrayList<>();
    for (int exponent = MIN_EXPONENT; exponent <= MAX_EXPONENT; exponent++) {
      int rowCount = Math.powExact(10, exponent);
      WorkloadTable.JobOutcome<CellCounts> outcome = runPass("path", rowCount, RepairPolicy.MERGE);
      long wrongCellCount = CellCounts.sumCounts(outcome.results()).getWrongAfter();
      checkState(
          wrongCellCount == 0,
          "%s wrong cells are left in a path of %s rows",
          wrongCellCount,
          rowCount);
      contractionRounds.add((long) outcome.roundCount());
      int[] workersByRow =
          IntStream.range(0, rowCount)
              .map(id -> WorkloadTable.getWorker(id, WORKER_COUNT))
              .toArray();
      propagationRounds.add(LabelPropagation.countRounds(workersByRow, SEED));
    }
    System.out.println(
        "star contraction: " + contractionRounds + "; label propagation: " + propagationRounds);
    return new LogLogPlot(
        "Exchange rounds for one path-shaped class on " + WORKER_COUNT + " workers",
        "Rows in the class",
        MIN_EXPONENT,
        List.of(
            new LogLogPlot.Series("label propagation", "#c0392b", propagationRounds),
            new LogLogPlot.Series("whole merge pass", "#1f6fb2", contractionRounds)));
  }

  private WorkloadTable.JobOutcome<CellCounts> runPass(
      String name, long rowCount, RepairPolicy policy) {
    Workload workload = Workloads.createWorkload(name, rowCount, SEED, Map.of());
    var options = new RepairOptions(policy, 1, SEED);
    return new WorkloadTable(workload, WORKER_COUNT, scheduler)
        .runJob(context ->
            countCells(workload, context.batches(), RepairPass.runFullPass(context, options)));
  }

  private static CellCounts countCells(
      Workload workload, List<RowBatch> batches, RepairResult result) {
    List<CellCounts> counts = new ArrayList<>();
    for (int i = 0; i < batches.size(); i++) {
      ColumnVector keys = batches.get(i).getColumn(0);
      long[] ids =
          IntStream.range(0, batches.get(i).getRowCount())
              .mapToLong(row -> Long.parseLong(String.valueOf(keys.getValue(row))))
              .toArray();
      long wrongCount = Arrays.stream(ids).map(id -> countWrongCells(workload, id)).sum();
      counts.add(new CellCounts(wrongCount, 0, 0, 0));
      for (Rewrite rewrite : result.rewritesByBatch().get(i)) {
        Value clean = workload.getCleanRow(ids[rewrite.row()])[rewrite.column()];
        Value dirty = workload.getDirtyRow(ids[rewrite.row()])[rewrite.column()];
        counts.add(
            new CellCounts(
                0,
                1,
                Objects.equals(clean, dirty) ? 1 : 0,
                Objects.equals(clean, rewrite.newValue()) ? 1 : 0));
      }
    }
    return CellCounts.sumCounts(counts);
  }

  private static long countWrongCells(Workload workload, long id) {
    @Nullable Value[] clean = workload.getCleanRow(id);
    @Nullable Value[] dirty = workload.getDirtyRow(id);
    return IntStream.range(0, clean.length)
        .filter(column -> !Objects.equals(clean[column], dirty[column]))
        .count();
  }
}
