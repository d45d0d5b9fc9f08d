package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a generated table and its placement on the workers. */
final class TableOptions {
  @Option(names = "--workload", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String name = "insurer";

  @Option(names = "--rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int rowCount = 1_000_000;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "-P", paramLabel = "NAME=VALUE", description = "A workload parameter.")
  Map<String, String> parameters = new TreeMap<>();

  @Option(names = "--workers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int workerCount = 8;

  @Option(
      names = "--partition-by",
      paramLabel = "COLUMN",
      description = "Put rows that are equal in this column on the same worker.")
  @Nullable String partitionColumn;

  @Option(
      names = "--first-of",
      paramLabel = "N",
      description = "Take the rows from a table of N rows, which makes their keys nearly unique.")
  long wholeRowCount;

  Workload createWorkload() {
    return new WorkloadPrefix(
        Workloads.createWorkload(name, Math.max(rowCount, wholeRowCount), seed, parameters),
        rowCount);
  }

  WorkloadTable buildTable(Workload workload, Scheduler scheduler) {
    if (partitionColumn == null) {
      return new WorkloadTable(workload, workerCount, scheduler);
    }
    int column = workload.getSchema().getColumnIndex(partitionColumn);
    return new WorkloadTable(
        workload,
        workerCount,
        scheduler,
        id ->
            WorkloadTable.getWorker(
                Objects.hashCode(workload.getDirtyRow(id)[column]), workerCount));
  }
}
