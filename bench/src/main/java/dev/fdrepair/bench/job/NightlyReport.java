package dev.fdrepair.bench.job;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run of {@link NightlyJob}. Both passes report the lost writes of the whole
 * run, and {@code nightlyPass} has its latencies.
 *
 * @param settledDisk the files after the last night's obsolete ones have been deleted, if measured
 */
record NightlyReport(
    JobReport firstPass,
    JobReport nightlyPass,
    List<Night> nights,
    DiskMeter.@Nullable Usage settledDisk) {
  /** The period between the first pass's checks and the merge. */
  static final String IDLE_PERIOD = "daytime";

  /**
   * The steps of one night.
   *
   * @param indexSeconds the background build of the retained index before the merge, or 0
   * @param compactionSeconds counts from the commit of {@code pass}
   * @param disk directly after the compaction, with the peak since the previous night
   */
  record Night(
      double indexSeconds,
      List<Double> feedEndSeconds,
      long mergedRows,
      double mergeSeconds,
      JobReport.Measurement pass,
      double compactionSeconds,
      DiskMeter.Usage disk) {
    int feeds() {
      return feedEndSeconds.size();
    }

    double getTotalSeconds() {
      return mergeSeconds + pass.seconds() + compactionSeconds;
    }

    String formatSummary() {
      return String.format(
          Locale.ROOT,
          "merge %.1f s, %s pass %.1f s, compaction %.1f s; %.0f bytes per row on all replicas, at most %.0f",
          mergeSeconds,
          pass.pass().getStatistics().getPlan(),
          pass.seconds(),
          compactionSeconds,
          divideByRows(disk.getTotalBytes()),
          divideByRows(disk.peakBytes()));
    }

    Map<String, Object> toJson() {
      Map<String, Object> json = new LinkedHashMap<>();
      json.put("index_seconds", indexSeconds);
      json.put("feeds", feeds());
      json.put("feed_end_seconds", feedEndSeconds);
      json.put("merged_rows", mergedRows);
      json.put("merge_seconds", mergeSeconds);
      json.put("plan", pass.pass().getStatistics().getPlan());
      json.put("pass_seconds", pass.seconds());
      json.put("compaction_seconds", compactionSeconds);
      json.put("total_seconds", getTotalSeconds());
      json.put("disk_bytes_per_row", divideByRows(disk.getTotalBytes()));
      json.put("peak_disk_bytes_per_row", divideByRows(disk.peakBytes()));
      json.put(
          "disk_bytes_per_row_by_extension",
          Maps.transformValues(disk.bytesByExtension(), this::divideByRows));
      return json;
    }

    private double divideByRows(long byteCount) {
      return (double) byteCount / Math.max(1, pass.pass().getStatistics().getRows());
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
    json.putAll(nights.getLast().toJson());
    json.put("nights", Lists.transform(nights, Night::toJson));
    if (settledDisk != null) {
      json.put(
          "settled_disk_bytes_per_row", nights.getLast().divideByRows(settledDisk.getTotalBytes()));
      json.put(
          "settled_disk_bytes_per_row_by_extension",
          Maps.transformValues(settledDisk.bytesByExtension(), nights.getLast()::divideByRows));
    }
    return json;
  }

  private String formatText() {
    Night night = nights.getLast();
    var table = new TextTable("STEP", "TIME", "READ P99 (ms)", "WRITE P99 (ms)");
    table.addRow("idle", "", formatP99(IDLE_PERIOD, "_reads"), formatP99(IDLE_PERIOD, "_writes"));
    addStep(table, "first pass", "pass", firstPass.measurement().seconds());
    addStep(table, "index build", "index", night.indexSeconds());
    addStep(table, "merge", "merge", night.mergeSeconds());
    addStep(table, "nightly pass", "nightly_pass", night.pass().seconds());
    addStep(table, "compaction", "compaction", night.compactionSeconds());
    return String.format(
        Locale.ROOT,
        "%s\n%s\n%s%s%s\nThe merge of %,d rows in %d feeds, its pass and the compaction took %s.",
        firstPass.formatText(),
        nightlyPass.formatText(),
        table,
        IntStream.range(0, nights.size())
            .mapToObj(index -> "Night " + (index + 1) + ": " + nights.get(index).formatSummary())
            .collect(Collectors.joining("\n")),
        settledDisk == null
            ? ""
            : String.format(
                Locale.ROOT,
                "\nWithout obsolete files: %.0f bytes per row on all replicas",
                night.divideByRows(settledDisk.getTotalBytes())),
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
