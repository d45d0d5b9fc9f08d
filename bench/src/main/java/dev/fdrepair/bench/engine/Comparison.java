package dev.fdrepair.bench.engine;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.bench.local.WorkloadTable.JobOutcome;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs several settings of one job alternately on one table, each run under a new hash seed, and
 * fails unless all runs return the same result.
 */
abstract class Comparison implements Runnable {
  @Mixin TableOptions tableOptions = new TableOptions();
  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--runs", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int runCount = 4;

  /** One worker's part of a job. Its result must implement {@code equals}. */
  @FunctionalInterface
  interface Job {
    Object runWorker(WorkerContext context, long hashSeed);
  }

  record Setting(String name, Job job) {}

  /** One run. {@code busiestWorker} is its largest received byte count, relative to the mean. */
  record Run(
      String setting, double seconds, long rounds, double bytesPerRow, double busiestWorker) {}

  abstract List<Setting> listSettings(Workload workload, WorkloadTable table);

  @Override
  public final void run() {
    try (Environment environment = Environment.createReal()) {
      List<Run> runs = measureRuns(environment);
      var text = new TextTable("setting", "seconds", "rounds", "bytes/row", "busiest worker");
      for (Run run : runs) {
        text.addRow(
            run.setting(),
            formatNumber(run.seconds()),
            run.rounds(),
            formatNumber(run.bytesPerRow()),
            formatNumber(run.busiestWorker()));
      }
      terminal.printResult(Map.of("runs", runs), text.toString());
    }
  }

  static String formatNumber(double number) {
    return String.format(Locale.ROOT, "%.3f", number);
  }

  private List<Run> measureRuns(Environment environment) {
    Workload workload = tableOptions.createWorkload();
    WorkloadTable table = tableOptions.buildTable(workload, environment.scheduler());
    List<Setting> settings = listSettings(workload, table);
    List<Run> runs = new ArrayList<>();
    List<Object> firstResults = List.of();
    while (runs.size() < runCount * settings.size()) {
      Setting setting = settings.get(runs.size() % settings.size());
      long hashSeed = environment.random().nextLong();
      long startNanos = System.nanoTime();
      JobOutcome<Object> outcome =
          table.runJob(context -> setting.job().runWorker(context, hashSeed));
      runs.add(describeRun(setting, outcome, System.nanoTime() - startNanos));
      if (firstResults.isEmpty()) {
        firstResults = outcome.results();
      }
      checkState(
          outcome.results().equals(firstResults), "setting %s changed the result", setting.name());
    }
    return runs;
  }

  private Run describeRun(Setting setting, JobOutcome<?> outcome, long elapsedNanos) {
    double byteCount = (double) Math.max(1, outcome.byteCount());
    return new Run(
        setting.name(),
        (double) elapsedNanos / 1e9,
        outcome.roundCount(),
        byteCount / tableOptions.rowCount,
        (double) outcome.maxReceivedByteCount() * tableOptions.workerCount / byteCount);
  }
}
