package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Counts one worker's rewrites, and sums the workers' counts. One task owns an instance. */
final class RewriteStatistics {
  /** Bounds the size of the commit record. */
  private static final int MAX_SUGGESTIONS = 100;

  private final WorkerContext context;
  private final long[] countsByRule;
  private final long[] countsByColumn;
  private final Map<RewriteReason, Long> countsByReason = new EnumMap<>(RewriteReason.class);
  private long nulledCount;
  private long clientEditCount;

  private RewriteStatistics(WorkerContext context) {
    this.context = context;
    this.countsByRule = new long[context.rules().rules().size()];
    this.countsByColumn = new long[context.schema().getColumnCount()];
  }

  /** Describes one worker's result. Only the first worker reports what is equal on all of them. */
  static PassStatistics.Builder describeResult(WorkerContext context, RepairResult result) {
    var counts = new RewriteStatistics(context);
    for (int index = 0; index < context.batches().size(); index++) {
      RowBatch batch = context.batches().get(index);
      result.rewritesByBatch().get(index).forEach(rewrite -> counts.countRewrite(batch, rewrite));
    }
    PassStatistics.Builder statistics = counts.toStatistics().setRows(result.rowCount());
    if (context.exchange().getWorkerIndex() == 0) {
      statistics.addAllLimitViolations(result.limitBreaches());
      result.placeholders().stream()
          .limit(MAX_SUGGESTIONS)
          .forEach(value ->
              statistics.addSuggestions(RulesFormatter.formatIgnore(context.schema(), value)));
    }
    return statistics;
  }

  static PassStatistics.Builder sumWorkerStatistics(List<PassStatistics> workers) {
    return PassStatistics.newBuilder()
        .setIncremental(workers.getFirst().getIncremental())
        .addAllLimitViolations(workers.getFirst().getLimitViolationsList())
        .addAllSuggestions(workers.getFirst().getSuggestionsList())
        .setRows(sumField(workers, PassStatistics::getRows))
        .setRewrites(sumField(workers, PassStatistics::getRewrites))
        .setCellsNulled(sumField(workers, PassStatistics::getCellsNulled))
        .setClientEditsRewritten(sumField(workers, PassStatistics::getClientEditsRewritten))
        .addAllRewritesByRule(sumCounts(workers, PassStatistics::getRewritesByRuleList))
        .addAllRewritesByColumn(sumCounts(workers, PassStatistics::getRewritesByColumnList))
        .addAllRewritesByReason(sumCounts(workers, PassStatistics::getRewritesByReasonList));
  }

  private void countRewrite(RowBatch batch, Rewrite rewrite) {
    countsByRule[rewrite.ruleIndex()]++;
    countsByColumn[rewrite.column()]++;
    countsByReason.merge(rewrite.reason(), 1L, Long::sum);
    if (rewrite.newValue() == null) {
      nulledCount++;
    }
    if (batch.getEditTimeMillis(rewrite.row(), rewrite.column()) != 0) {
      clientEditCount++;
    }
  }

  private PassStatistics.Builder toStatistics() {
    return PassStatistics.newBuilder()
        .setRewrites(Arrays.stream(countsByColumn).sum())
        .setCellsNulled(nulledCount)
        .setClientEditsRewritten(clientEditCount)
        .addAllRewritesByRule(
            nameCounts(countsByRule, rule -> context.rules().rules().get(rule).text()))
        .addAllRewritesByColumn(nameCounts(countsByColumn, context.schema()::getColumnName))
        .addAllRewritesByReason(
            countsByReason.entrySet().stream()
                .map(entry -> createCount(entry.getKey().getLabel(), entry.getValue()))
                .toList());
  }

  private static List<NamedCount> nameCounts(long[] counts, IntFunction<String> names) {
    return IntStream.range(0, counts.length)
        .filter(index -> counts[index] > 0)
        .mapToObj(index -> createCount(names.apply(index), counts[index]))
        .toList();
  }

  private static long sumField(List<PassStatistics> workers, ToLongFunction<PassStatistics> field) {
    return workers.stream().mapToLong(field).sum();
  }

  private static List<NamedCount> sumCounts(
      List<PassStatistics> workers, Function<PassStatistics, List<NamedCount>> field) {
    Map<String, Long> totals = new TreeMap<>();
    for (PassStatistics worker : workers) {
      field
          .apply(worker)
          .forEach(count -> totals.merge(count.getName(), count.getCount(), Long::sum));
    }
    return totals.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(total -> createCount(total.getKey(), total.getValue()))
        .toList();
  }

  private static NamedCount createCount(String name, long count) {
    return NamedCount.newBuilder().setName(name).setCount(count).build();
  }
}
