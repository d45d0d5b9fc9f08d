package dev.fdrepair.bench.job;

import com.google.common.collect.Maps;
import dev.fdrepair.cli.result.PassJson;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.PhaseTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The figures of one run of the main job. */
record JobReport(
    Setup setup,
    Measurement measurement,
    Map<String, LatencyWindow> windows,
    @Nullable Checks checks) {
  record Setup(
      Map<String, String> workload, String table, int nodes, int cores, double loadSeconds) {}

  /** {@code seconds} is the time at the client, from the request until the commit was reported. */
  record Measurement(Pass pass, double seconds, List<Double> warmupSeconds) {}

  record Checks(
      long violations, double verifySeconds, long missingRows, long lostWrites, AuditCounts audit) {
    Checks withLostWrites(long count) {
      return new Checks(violations, verifySeconds, missingRows, count, audit);
    }

    String formatSummary() {
      return String.format(
          Locale.ROOT,
          """
          Verified in %.1f s: %,d violations, %,d missing rows, %,d lost writes
          Audited %s
          %s
          """,
          verifySeconds,
          violations,
          missingRows,
          lostWrites,
          audit.formatSummary(),
          isPassed() ? "All checks passed." : "A CHECK FAILED.");
    }

    /** Whether the pass's time counts. */
    public boolean isPassed() {
      boolean isImproved =
          audit.wrongCellsAfter() < audit.wrongCellsBefore() || audit.wrongCellsAfter() == 0;
      return violations == 0
          && missingRows == 0
          && lostWrites == 0
          && audit.logMismatches() == 0
          && isImproved;
    }
  }

  /** Adds the latencies and the lost writes of {@code clients}, which have stopped. */
  JobReport withTraffic(ClientGroup clients) {
    return new JobReport(setup, measurement, clients.mergeWindows(), checks)
        .withLostWrites(clients);
  }

  JobReport withLostWrites(ClientGroup clients) {
    return checks == null
        ? this
        : new JobReport(
            setup, measurement, windows, checks.withLostWrites(clients.countLostWrites()));
  }

  boolean isPassed() {
    return checks == null || checks.isPassed();
  }

  /** Prints the report, and returns the command's exit code. */
  int printReport(Terminal terminal) {
    terminal.printResult(toJson(), formatText());
    return isPassed() ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
  }

  String formatText() {
    return String.join(
        "\n",
        formatSummary(),
        formatPhases(),
        windows.isEmpty() ? "" : formatLatencies(),
        formatChecks());
  }

  Map<String, Object> toJson() {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("setup", setup);
    json.put("pass", PassJson.toJson(measurement.pass()));
    json.put("latency", Maps.transformValues(windows, LatencyWindow::getSummary));
    json.put("checks", checks);
    json.put("warmup_seconds", measurement.warmupSeconds());
    json.put("rows_per_second_per_core", getRowsPerCoreSecond());
    json.put("bytes_per_row", divideByRows(getStatistics().getBytesShipped()));
    json.put("busiest_node_to_mean_bytes", getBusiestNodeRatio());
    json.put("seconds", measurement.seconds());
    return json;
  }

  private String formatSummary() {
    return String.format(
        Locale.ROOT,
        """
        Table %s %s on %d nodes and %d cores, loaded in %.1f s
        Pass %d (%s): %,d rewrites, %d rounds, %d attempt(s), %,.0f rows/s per core
        Shipped %.1f bytes per row; the busiest node received %.2f times the mean
        """,
        setup.table(),
        setup.workload(),
        setup.nodes(),
        setup.cores(),
        setup.loadSeconds(),
        measurement.pass().getNumber(),
        getStatistics().getPlan(),
        getStatistics().getRewrites(),
        getStatistics().getRounds(),
        measurement.pass().getAttemptCount(),
        getRowsPerCoreSecond(),
        divideByRows(getStatistics().getBytesShipped()),
        getBusiestNodeRatio());
  }

  private String formatPhases() {
    var table = new TextTable("PHASE", "TIME", "MEAN BUSY", "MAX BUSY", "BYTES/ROW", "ROUNDS");
    for (PhaseTime phase : getStatistics().getPhasesList()) {
      table.addRow(
          phase.getName(),
          TerminalText.formatSeconds(phase.getSeconds()),
          TerminalText.formatSeconds(phase.getBusySeconds()),
          TerminalText.formatSeconds(phase.getMaxBusySeconds()),
          formatDecimal(divideByRows(phase.getBytesShipped())),
          (long) phase.getRounds());
    }
    return table.toString();
  }

  private String formatLatencies() {
    var table = new TextTable("LATENCY (ms)", "REQUESTS", "FAILED", "P50", "P99", "P99.9", "MAX");
    windows.forEach((name, window) -> {
      LatencyWindow.Summary summary = window.getSummary();
      table.addRow(
          name,
          summary.requests(),
          summary.failures(),
          formatDecimal(summary.p50Ms()),
          formatDecimal(summary.p99Ms()),
          formatDecimal(summary.p999Ms()),
          formatDecimal(summary.maxMs()));
    });
    return table.toString();
  }

  private String formatChecks() {
    List<String> warmupTimes =
        measurement.warmupSeconds().stream().map(TerminalText::formatSeconds).toList();
    return "The pass took %s%s.\n%s"
        .formatted(
            TerminalText.formatSeconds(measurement.seconds()),
            warmupTimes.isEmpty() ? "" : ", after dry runs of " + String.join(", ", warmupTimes),
            checks == null ? "The result was not checked." : checks.formatSummary());
  }

  private PassStatistics getStatistics() {
    return measurement.pass().getStatistics();
  }

  private double getRowsPerCoreSecond() {
    return getStatistics().getRows() / measurement.seconds() / setup.cores();
  }

  private double getBusiestNodeRatio() {
    return (double) getStatistics().getMaxNodeBytesReceived()
        / Math.max(1, getStatistics().getMeanNodeBytesReceived());
  }

  private double divideByRows(long byteCount) {
    return (double) byteCount / getStatistics().getRows();
  }

  private static String formatDecimal(double number) {
    return String.format(Locale.ROOT, "%.1f", number);
  }
}
