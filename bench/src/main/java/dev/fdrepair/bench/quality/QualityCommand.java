package dev.fdrepair.bench.quality;

import static dev.fdrepair.bench.quality.Calibration.formatRatio;

import com.google.common.math.Quantiles;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench quality}. */
@Command(
    name = "quality",
    description = "Repair tables with ground truth in one process, and print precision and recall.")
public final class QualityCommand implements Callable<Integer> {
  private static final int WORKER_COUNT = 4;

  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--workload", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String workloadName = "insurer";

  @Option(names = "--rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int rowCount = 1_000_000;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The first seed. Default: ${DEFAULT-VALUE}.")
  long firstSeed = 1001;

  @Option(names = "--seed-count", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int seedCount = 1;

  @Option(
      names = {"-P", "--parameter"},
      paramLabel = "NAME=VALUE",
      description = "A workload parameter, such as error-rate.")
  Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--dataset",
      paramLabel = "DIR",
      arity = "1..*",
      description = "Directories with dirty.csv, clean.csv and rules.fd, instead of a workload.")
  List<Path> datasets = new ArrayList<>();

  @Option(
      names = "--policy",
      paramLabel = "POLICY",
      description = "guarded (the default) or merge.")
  RepairPolicy policy = RepairPolicy.GUARDED;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "Print N wrong decisions per table, with their rows and the true error types.")
  int sampleCount;

  @Option(names = "--reliability", description = "Print each table's accuracy by confidence.")
  boolean printsReliability;

  private record Report(
      Map<String, QualityScore> tables,
      double medianPrecision,
      double medianErrorReduction,
      long tablesMadeWorse) {}

  @Override
  public Integer call() throws IOException {
    if (seedCount < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--seed-count is " + seedCount + "; expected at least 1");
    }
    Map<String, QualityScore> scores = evaluateTables();
    var report =
        new Report(
            scores,
            computeMedian(scores, QualityScore::getPrecision),
            computeMedian(scores, QualityScore::getErrorReduction),
            scores.values().stream().filter(score -> score.getErrorReduction() < 0).count());
    terminal.printResult(report, formatDetails(scores) + formatReport(report));
    return ExitCodes.SUCCESS;
  }

  private Map<String, QualityScore> evaluateTables() throws IOException {
    Map<String, QualityScore> scores = new LinkedHashMap<>();
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      Function<Workload, QualityScore> evaluator =
          workload ->
              QualityScore.evaluatePass(workload, policy, WORKER_COUNT, sampleCount, scheduler);
      for (Path dataset : datasets) {
        scores.put(dataset.toString(), evaluator.apply(new DatasetWorkload(dataset)));
      }
      for (long seed = firstSeed; datasets.isEmpty() && seed < firstSeed + seedCount; seed++) {
        String name = workloadName + " seed " + seed;
        terminal.printProgress("repairing " + name);
        scores.put(
            name,
            evaluator.apply(Workloads.createWorkload(workloadName, rowCount, seed, parameters)));
      }
    }
    return scores;
  }

  private static double computeMedian(
      Map<String, QualityScore> scores, ToDoubleFunction<QualityScore> metric) {
    return Quantiles.median().compute(scores.values().stream().mapToDouble(metric).toArray());
  }

  private static String formatReport(Report report) {
    var table =
        new TextTable(
            "table",
            "wrong cells",
            "rewritten",
            "damaged",
            "precision",
            "recall",
            "F1",
            "error reduction",
            "above 0.99",
            "their accuracy",
            "found by review");
    report
        .tables()
        .forEach((name, score) ->
            table.addRow(
                name,
                score.wrongCells(),
                score.rewrittenCells(),
                score.damagedCells(),
                formatRatio(score.getPrecision()),
                formatRatio(score.getRecall()),
                formatRatio(score.getF1()),
                formatRatio(score.getErrorReduction()),
                formatRatio(score.calibration().confidentShare()),
                formatRatio(score.calibration().confidentAccuracy()),
                formatRatio(score.calibration().reviewRecall())));
    return "%s\nmedian precision %s, median error reduction %s, tables made worse: %d"
        .formatted(
            table.toString().stripTrailing(),
            formatRatio(report.medianPrecision()),
            formatRatio(report.medianErrorReduction()),
            report.tablesMadeWorse());
  }

  private String formatDetails(Map<String, QualityScore> scores) {
    var text = new StringBuilder();
    scores.forEach((name, score) -> {
      score.abortReasons().forEach(reason -> text.append(name + ": " + reason + "\n"));
      score.samples().forEach(sample -> text.append(name + ": " + sample + "\n"));
      if (printsReliability) {
        text.append(name + "\n" + score.calibration().formatReport() + "\n");
      }
    });
    return text.toString();
  }
}
