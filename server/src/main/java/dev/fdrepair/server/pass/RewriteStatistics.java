package dev.fdrepair.server.pass;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.admin.RewriteCounts;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.review.DecisionTotals;
import dev.fdrepair.repair.table.PatchRewrites;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts rewrites and decisions, and sums the workers' counts. One task owns an instance. */
final class RewriteStatistics {
  /** These two limits bound the size of the commit record. */
  private static final int MAX_SUGGESTIONS = 100;

  private static final int MAX_SOURCES = 100;

  private final Schema schema;
  private final List<Rule> rules;
  private final long[] countsByRule;
  private final long[] countsByColumn;
  private final Multiset<RewriteReason> countsByReason = EnumMultiset.create(RewriteReason.class);
  private final Map<String, Long> countsBySource = new HashMap<>();
  private final Multiset<Value> countsByOrigin = HashMultiset.create();
  private long decisionCount;
  private long uncertainCount;
  private long tieCount;
  private long withheldCount;
  private long nulledCount;
  private long overruledCount;
  private long spreadCount;

  RewriteStatistics(Schema schema, List<Rule> rules) {
    this.schema = schema;
    this.rules = rules;
    this.countsByRule = new long[rules.size()];
    this.countsByColumn = new long[schema.getColumnCount()];
  }

  /**
   * Describes one worker's result, whose decisions have been counted. Only the first worker reports
   * what is equal on all of them.
   */
  PassStatistics.Builder describeResult(WorkerContext context, RepairResult result) {
    PatchRewrites rewrites = result.rewrites();
    for (int index = 0; index < rewrites.getCount(); index++) {
      PatchRewrites.Header rewrite = rewrites.getHeader(index);
      countRewrite(rewrite.ruleIndex(), rewrite.column(), rewrite.reason());
      if (rewrite.origin() != null) {
        countsByOrigin.add(rewrite.origin());
      }
    }
    for (int batch = 0; batch < context.batches().size(); batch++) {
      if (result.sourceColumn().isPresent()
          && rewrites.getFirstIndex(batch) < rewrites.getFirstIndex(batch + 1)) {
        countSources(rewrites, batch, result.sourceColumn().getAsInt());
      }
    }
    PassStatistics.Builder statistics = toStatistics().setRows(result.rowCount());
    if (context.exchange().getWorkerIndex() == 0) {
      statistics.addAllLimitViolations(result.limitBreaches());
      result
          .sourceColumn()
          .ifPresent(column -> statistics.setSourceColumn(context.schema().getColumnName(column)));
      result.placeholders().stream()
          .limit(MAX_SUGGESTIONS)
          .forEach(value ->
              statistics.addSuggestions(RulesFormatter.formatIgnore(context.schema(), value)));
    }
    return statistics;
  }

  static PassStatistics.Builder sumWorkerStatistics(List<PassStatistics> workers) {
    PassStatistics.Builder sum = addCounts(workers);
    List<NamedCount> topSources =
        sum.getRewritesBySourceList().stream().limit(MAX_SOURCES).toList();
    return sum.clearRewritesBySource().addAllRewritesBySource(topSources);
  }

  /** Like {@link #sumWorkerStatistics}, but keeps all sources, so that it is associative. */
  static PassStatistics.Builder addCounts(List<PassStatistics> workers) {
    return RewriteCounts.sumCounts(workers)
        .setRows(workers.stream().mapToLong(PassStatistics::getRows).sum());
  }

  void countRewrite(int ruleIndex, int column, RewriteReason reason) {
    countsByRule[ruleIndex]++;
    countsByColumn[column]++;
    countsByReason.add(reason);
  }

  void countSource(@Nullable Value source, long rewriteCount) {
    countsBySource.merge(formatSource(source), rewriteCount, Long::sum);
  }

  void countDecision(DecisionRecord decision) {
    countDecision(
        new DecisionTotals(
            new DecisionTotals.Representative(decision.getConfidence(), 0, 0),
            0,
            decision.getRewrites(),
            decision.getCellsNulled(),
            decision.getEditsOverruled(),
            decision.getEditsSpread(),
            decision.getTie()));
  }

  void countDecision(DecisionTotals decision) {
    if (decision.rewriteCount() == 0) {
      withheldCount++;
      return;
    }
    decisionCount++;
    uncertainCount += decision.getConfidence() < (float) Rule.MIN_APPROXIMATE_CONFIDENCE ? 1 : 0;
    tieCount += decision.isTie() ? 1 : 0;
    nulledCount += decision.nulledCount();
    overruledCount += decision.overruledCount();
    spreadCount += decision.spreadCount();
  }

  PassStatistics.Builder toStatistics() {
    Map<String, Long> countsByLabel = new HashMap<>();
    countsByReason.forEachEntry(
        (reason, count) -> countsByLabel.put(reason.getLabel(), (long) count));
    Map<String, Long> countsByOriginLabel = new HashMap<>();
    countsByOrigin.forEachEntry((origin, count) ->
        countsByOriginLabel.merge(formatSource(origin), (long) count, Long::sum));
    return PassStatistics.newBuilder()
        .setRewrites(Arrays.stream(countsByColumn).sum())
        .setCellsNulled(nulledCount)
        .setClientEditsRewritten(overruledCount)
        .setEditsSpread(spreadCount)
        .setDecisions(decisionCount)
        .setUncertainDecisions(uncertainCount)
        .setTies(tieCount)
        .setWithheldDecisions(withheldCount)
        .addAllRewritesByRule(nameCounts(countsByRule, rule -> rules.get(rule).text()))
        .addAllRewritesByColumn(nameCounts(countsByColumn, schema::getColumnName))
        .addAllRewritesByReason(RewriteCounts.sortCounts(countsByLabel))
        .addAllRewritesBySource(RewriteCounts.sortCounts(countsBySource))
        .addAllRewritesByOrigin(RewriteCounts.sortCounts(countsByOriginLabel));
  }

  private static String formatSource(@Nullable Value source) {
    return Abbreviations.abbreviateText(
        Objects.toString(source, "NULL"), Abbreviations.MAX_LABEL_LENGTH);
  }

  private void countSources(PatchRewrites rewrites, int batch, int sourceColumn) {
    ColumnVector sources = rewrites.getSnapshot().getBatch(batch).getColumn(sourceColumn);
    int firstRow = rewrites.getSnapshot().getFirstRow(batch);
    int endIndex = rewrites.getFirstIndex(batch + 1);
    int[] rows = new int[ColumnVector.CHUNK_SIZE];
    int[] codes = new int[rows.length];
    var countsByCode = new Int2IntOpenHashMap();
    for (int start = rewrites.getFirstIndex(batch); start < endIndex; start += rows.length) {
      int count = Math.min(rows.length, endIndex - start);
      for (int i = 0; i < count; i++) {
        rows[i] = rewrites.getRow(start + i) - firstRow;
      }
      sources.gatherCodes(rows, count, codes);
      for (int i = 0; i < count; i++) {
        countsByCode.addTo(codes[i], 1);
      }
    }
    countsByCode
        .int2IntEntrySet()
        .forEach(entry -> countSource(sources.decodeValue(entry.getIntKey()), entry.getIntValue()));
  }

  private static List<NamedCount> nameCounts(long[] counts, IntFunction<String> names) {
    return RewriteCounts.sortCounts(
        IntStream.range(0, counts.length)
            .boxed()
            .collect(Collectors.toMap(names::apply, index -> counts[index])));
  }
}
