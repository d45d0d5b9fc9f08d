package dev.fdrepair.bench.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Verify;
import dev.fdrepair.cli.ExitCodes;
import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code fdrepair bench lookup}. A lookup that misses its sampled row, or returns a wrong one,
 * fails.
 */
@Command(name = "lookup", description = "Time lookups of whole rows by the value of one column.")
final class LookupCommand implements Callable<Integer> {
  private static final int SAMPLE_ROW_COUNT = 50_000;

  /** A placeholder can have millions of rows. */
  private static final int MAX_RESULT_ROW_COUNT = 100;

  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--table", paramLabel = "TABLE", required = true)
  String tableName = "";

  @Option(
      names = "--column",
      paramLabel = "COLUMN",
      description = "Nothing may change it meanwhile. Default: phone.")
  String column = "phone";

  @Option(names = "--rate", paramLabel = "N", description = "Lookups per second. Default: 200.")
  int rate = 200;

  @Option(
      names = "--time",
      paramLabel = "D",
      description =
          "How long the lookups are measured, after running as long unmeasured. Default: 10s.")
  Duration duration = Duration.ofSeconds(10);

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      Table table = client.openTable(tableName);
      List<Row> samples = readSamples(table);
      Scheduler scheduler = client.getEnvironment().scheduler();
      var driver =
          new OpenLoopDriver(
              scheduler,
              rate,
              () ->
                  scheduler.startTask(
                      "lookup", Executors.callable(() -> lookUpSample(table, samples))));
      scheduler.sleep(duration);
      LatencyWindow window = driver.startWindow();
      scheduler.sleep(duration);
      driver.stopAndDrain();
      LatencyWindow.Summary summary = window.getSummary();
      terminal.printResult(
          summary,
          "%d lookups by %s, %d failed: p50 %.1f ms, p99 %.1f ms, max %.1f ms"
              .formatted(
                  summary.requests(),
                  column,
                  summary.failures(),
                  summary.p50Ms(),
                  summary.p99Ms(),
                  summary.maxMs()));
      return summary.failures() == 0 ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
    }
  }

  private List<Row> readSamples(Table table) {
    List<String> columns =
        Stream.concat(table.getSchema().getKeyNames().stream(), Stream.of(column))
            .distinct()
            .toList();
    List<Row> samples =
        table.scan(new Scan(columns, Filter.isNotNull(column), SAMPLE_ROW_COUNT)).toList();
    if (samples.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--column " + column + " has no value to look up");
    }
    return samples;
  }

  /** Draws a sample with a probability of about 1 / rank (Zipf). */
  private void lookUpSample(Table table, List<Row> samples) {
    Row sample =
        samples.get((int) Math.pow(samples.size(), ThreadLocalRandom.current().nextDouble()) - 1);
    String value = requireNonNull(sample.getText(column));
    List<Row> rows =
        table
            .scan(new Scan(List.of(), Filter.equalTo(column, value), MAX_RESULT_ROW_COUNT))
            .toList();
    Verify.verify(
        rows.stream().allMatch(row -> value.equals(row.getText(column))), "a row does not match");
    Verify.verify(
        rows.size() == MAX_RESULT_ROW_COUNT
            || rows.stream()
                .anyMatch(row -> row.toMap().entrySet().containsAll(sample.toMap().entrySet())),
        "the sampled row is missing");
  }
}
