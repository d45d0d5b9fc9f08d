package dev.fdrepair.bench.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Verify;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code fdrepair bench lookup}. A lookup fails unless it returns the rows that a full scan has
 * found.
 */
@Command(name = "lookup", description = "Time lookups of whole rows by the value of one column.")
final class LookupCommand implements Callable<Integer> {
  private static final int SAMPLE_ROW_COUNT = 50_000;

  private static final int MAX_SAMPLE_FREQUENCY = 16;
  private static final int VALUE_COUNT = 5_000;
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

  @Option(names = "--sql", description = "Use pgjdbc instead of the Java client.")
  boolean usesSql;

  record Report(LatencyWindow.Summary lookups, CpuMeter.Usage cpu) {}

  private interface RowFinder {
    List<Row> findRows(String value) throws SQLException;
  }

  @Override
  public Integer call() throws SQLException {
    try (var client = cluster.connect()) {
      if (usesSql) {
        try (var pool =
            new SqlLookupPool(cluster.getDirectory(), tableName, column, MAX_RESULT_ROW_COUNT)) {
          return measureLookups(client, pool::findRows);
        }
      }
      Table table = client.openTable(tableName);
      return measureLookups(
          client,
          value ->
              table
                  .scan(new Scan(List.of(), Filter.equalTo(column, value), MAX_RESULT_ROW_COUNT))
                  .toList());
    }
  }

  private int measureLookups(FdRepairClient client, RowFinder finder) {
    Table table = client.openTable(tableName);
    List<String> values = sampleValues(table);
    SetMultimap<String, List<@Nullable String>> expectedKeys = scanKeys(table, values);
    Callable<Boolean> lookup =
        () -> {
          // A value's probability is about 1 / rank (Zipf).
          String value =
              values.get(
                  (int) Math.pow(values.size(), ThreadLocalRandom.current().nextDouble()) - 1);
          List<Row> rows = finder.findRows(value);
          Set<List<@Nullable String>> expected = expectedKeys.get(value);
          long correctCount =
              rows.stream()
                  .filter(row -> value.equals(row.getText(column)))
                  .map(row -> getKey(table, row))
                  .distinct()
                  .filter(expected::contains)
                  .count();
          Verify.verify(
              correctCount == rows.size()
                  && correctCount == Math.min(expected.size(), MAX_RESULT_ROW_COUNT),
              "a lookup returned wrong rows");
          return true;
        };
    Scheduler scheduler = client.getEnvironment().scheduler();
    var driver = new OpenLoopDriver(scheduler, rate, () -> scheduler.startTask("lookup", lookup));
    scheduler.sleep(duration);
    var cpuMeter = new CpuMeter(client);
    LatencyWindow window = driver.startWindow();
    scheduler.sleep(duration);
    driver.stopAndDrain();
    var report = new Report(window.getSummary(), cpuMeter.measureUsage());
    terminal.printResult(
        report,
        report.lookups().formatSummary("lookups by " + column)
            + "\n"
            + report.cpu().formatSummary());
    return report.lookups().failures() == 0 ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
  }

  /** Omits the values that are frequent in the sample, such as a placeholder. */
  private List<String> sampleValues(Table table) {
    Multiset<String> sample = LinkedHashMultiset.create();
    table
        .scan(new Scan(List.of(column), Filter.isNotNull(column), SAMPLE_ROW_COUNT))
        .toList()
        .forEach(row -> sample.add(requireNonNull(row.getText(0))));
    List<String> values =
        new ArrayList<>(
            Sets.filter(sample.elementSet(), value -> sample.count(value) <= MAX_SAMPLE_FREQUENCY));
    if (values.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--column " + column + " has no rare value to look up");
    }
    Collections.shuffle(values);
    return values.subList(0, Math.min(values.size(), VALUE_COUNT));
  }

  /** Adds a term that no index serves and no row matches, so that the shards scan the column. */
  private SetMultimap<String, List<@Nullable String>> scanKeys(Table table, List<String> values) {
    Filter filter = Filter.anyOf(List.of(Filter.in(column, values), Filter.lessThan(column, "")));
    SetMultimap<String, List<@Nullable String>> keys = HashMultimap.create();
    try (RowCursor rows = table.scan(Scan.ALL.withFilter(filter))) {
      rows.forEach(row -> keys.put(requireNonNull(row.getText(column)), getKey(table, row)));
    }
    return keys;
  }

  private static List<@Nullable String> getKey(Table table, Row row) {
    return table.getSchema().getKeyNames().stream().<@Nullable String>map(row::getText).toList();
  }
}
