package dev.fdrepair.bench.job;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The figures of one run of {@link NightlyJob}. Both passes report the lost writes of the whole
 * run, and {@code nightlyPass} has its latencies.
 */
record NightlyReport(JobReport firstPass, JobReport nightlyPass, Night night) {
  /** The period between the first pass's checks and the merge. */
  static final String IDLE_PERIOD = "daytime";

  /**
   * The steps of the night.
   *
   * @param indexSeconds the background build of the retained index before the merge, or 0
   * @param compactionSeconds counts from the commit of {@code pass}
   */
  record Night(
      double indexSeconds,
      int feeds,
      long mergedRows,
      double mergeSeconds,
      JobReport.Measurement pass,
      double compactionSeconds) {
    double getTotalSeconds() {
      return mergeSeconds + pass.seconds() + compactionSeconds;
    }
  }

  /** Prints the report, and returns the command's exit code. */
  int printReport(Terminal terminal) {
    terminal.printResult(toJson(), formatText());
    return firstPass.isPassed() && nightlyPass.isPassed()
        ? ExitCodes.SUCCESS
        : ExitCodes.VIOLATIONS_FOUND;
  }

  private Map<String, Object> toJson() {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("first_pass", firstPass.toJson());
    json.put("nightly_pass", nightlyPass.toJson());
    json.put("index_seconds", night.indexSeconds());
    json.put("feeds", night.feeds());
    json.put("merged_rows", night.mergedRows());
    json.put("merge_seconds", night.mergeSeconds());
    json.put("compaction_seconds", night.compactionSeconds());
    json.put("total_seconds", night.getTotalSeconds());
    return json;
  }

  private String formatText() {
    var table = new TextTable("STEP", "TIME", "READ P99 (ms)", "WRITE P99 (ms)");
    table.addRow("idle", "", formatP99(IDLE_PERIOD, "_reads"), formatP99(IDLE_PERIOD, "_writes"));
    addStep(table, "first pass", "pass", firstPass.measurement().seconds());
    addStep(table, "index build", "index", night.indexSeconds());
    addStep(table, "merge", "merge", night.mergeSeconds());
    addStep(table, "nightly pass", "nightly_pass", night.pass().seconds());
    addStep(table, "compaction", "compaction", night.compactionSeconds());
    return String.format(
        Locale.ROOT,
        "%s\n%s\n%sThe merge of %,d rows in %d feeds, its pass and the compaction took %s.",
        firstPass.formatText(),
        nightlyPass.formatText(),
        table,
        night.mergedRows(),
        night.feeds(),
        TerminalText.formatSeconds(night.getTotalSeconds()));
  }

  private void addStep(TextTable table, String name, String period, double seconds) {
    table.addRow(
        name,
        TerminalText.formatSeconds(seconds),
        formatP99(period, "_reads"),
        formatP99(period, "_writes"));
  }

  /** Formats a period's p99 and its ratio to the idle p99, if both periods had requests. */
  private String formatP99(String period, String requestSuffix) {
    double millis = getP99Millis(period + requestSuffix);
    double idleMillis = getP99Millis(IDLE_PERIOD + requestSuffix);
    return millis == 0 || idleMillis == 0
        ? ""
        : String.format(Locale.ROOT, "%.1f (%.2fx)", millis, millis / idleMillis);
  }

  private double getP99Millis(String window) {
    return nightlyPass.windows().getOrDefault(window, new LatencyWindow()).getSummary().p99Ms();
  }
}
