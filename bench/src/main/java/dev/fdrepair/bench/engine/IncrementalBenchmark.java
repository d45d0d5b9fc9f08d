package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.workload.Workload;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/**
 * Compares full and incremental passes. The baseline is the workload's clean table and the changes
 * are its errors, which is the worst case: every change needs a repair.
 */
@Command(name = "incremental", description = "Compare full and incremental passes.")
final class IncrementalBenchmark extends Comparison {
  /** The rows of one batch that differ from the baseline. */
  private record BatchChanges(BitSet rows, List<BitSet> rowsByColumn) {}

  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    List<List<BatchChanges>> changesByWorker =
        table
            .runJob(context ->
                context.batches().stream().map(batch -> findChanges(workload, batch)).toList())
            .results();
    return List.of(
        new Setting(
            "full", (context, seed) -> RepairPass.runFullPass(context, createOptions(seed))),
        new Setting(
            "changed cells",
            createJob(changesByWorker, (changes, column) -> changes.rowsByColumn().get(column))),
        new Setting("changed rows", createJob(changesByWorker, (changes, _) -> changes.rows())));
  }

  private static Job createJob(
      List<List<BatchChanges>> changesByWorker,
      BiFunction<BatchChanges, Integer, BitSet> touchedRows) {
    return (context, hashSeed) -> {
      List<BatchChanges> changes = changesByWorker.get(context.exchange().getWorkerIndex());
      TouchedCells touchedCells = (batch, column) -> touchedRows.apply(changes.get(batch), column);
      return RepairPass.runIncrementalPass(context, createOptions(hashSeed), touchedCells);
    };
  }

  private static RepairOptions createOptions(long hashSeed) {
    return new RepairOptions(
        RepairPolicy.GUARDED, RepairOptions.DEFAULT_MAX_REWRITE_SHARE, hashSeed);
  }

  private static BatchChanges findChanges(Workload workload, RowBatch batch) {
    int columnCount = workload.getSchema().getColumnCount();
    var changes =
        new BatchChanges(new BitSet(), Stream.generate(BitSet::new).limit(columnCount).toList());
    for (int row = 0; row < batch.getRowCount(); row++) {
      long id = Long.parseLong(String.valueOf(batch.getColumn(0).getValue(row)));
      @Nullable Value[] cleanCells = workload.getCleanRow(id);
      @Nullable Value[] dirtyCells = workload.getDirtyRow(id);
      for (int column = 0; column < columnCount; column++) {
        if (!Objects.equals(cleanCells[column], dirtyCells[column])) {
          changes.rows().set(row);
          changes.rowsByColumn().get(column).set(row);
        }
      }
    }
    return changes;
  }
}
