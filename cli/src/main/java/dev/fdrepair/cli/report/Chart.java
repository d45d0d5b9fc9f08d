package dev.fdrepair.cli.report;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;

import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.PassStatistics;
import java.util.List;

/** The model of {@code chart.mustache}. */
record Chart(String title, List<Bar> bars, List<Bar> collapsedBars, boolean hasCollapsedBars) {
  private static final int VISIBLE_BAR_COUNT = 8;

  record Bar(String label, String amount, long widthPercent) {
    static Bar of(String label, String amount, double shareOfLargest) {
      return new Bar(label, amount, Math.round(100 * shareOfLargest));
    }
  }

  static Chart of(String title, List<Bar> bars) {
    int visibleCount = Math.min(VISIBLE_BAR_COUNT, bars.size());
    return new Chart(
        title,
        bars.subList(0, visibleCount),
        bars.subList(visibleCount, bars.size()),
        visibleCount < bars.size());
  }

  static Chart ofCounts(String title, List<NamedCount> counts) {
    long maxCount = counts.stream().mapToLong(NamedCount::getCount).reduce(1, Math::max);
    return of(
        title,
        counts.stream()
            .map(count ->
                Bar.of(
                    count.getName(),
                    formatCount(count.getCount()),
                    (double) count.getCount() / maxCount))
            .toList());
  }

  /** Returns the charts by feed, or none if the pass has found no source column. */
  static List<Chart> listSourceCharts(PassStatistics statistics) {
    String column = statistics.getSourceColumn();
    return statistics.getRewritesBySourceCount() == 0
        ? List.of()
        : List.of(
            ofCounts("Overwritten cells by " + column, statistics.getRewritesBySourceList()),
            ofCounts(
                "Values that one " + column + " alone spread to other rows",
                statistics.getRewritesByOriginList()));
  }
}
