package dev.fdrepair.repair.check;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.table.PatchRewrites;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Stops a false rule from destroying a column. A rule exceeds the limit if it rewrites one column
 * in more than {@code maxShare} of the snapshot rows that it applies to, and in more than {@link
 * #ALWAYS_ALLOWED_REWRITES} rows. Clearing a placeholder, and filling a NULL with a confirmed
 * value, destroy nothing and do not count.
 */
public record RewriteLimit(double maxShare) {
  public static final int ALWAYS_ALLOWED_REWRITES = 200;

  private static final Reduction<List<Counter>> COUNTER_SUMS =
      new Reduction<>(
          new RecordCodec<>(Counter::writeTo, Counter::readFrom).toListCodec(),
          RewriteLimit::addCounters);

  private record Target(int ruleIndex, int column) {
    static final Comparator<Target> ORDER =
        Comparator.comparingInt(Target::ruleIndex).thenComparingInt(Target::column);
  }

  /** The applicable row count is a lower bound, which usually suffices to rule out a breach. */
  private record Counter(Target target, long rewriteCount, long applicableRowCount) {
    static Counter readFrom(MessageReader reader) {
      return new Counter(
          new Target(reader.readInt(), reader.readInt()), reader.readVarint(), reader.readVarint());
    }

    void writeTo(MessageWriter writer) {
      LongStream.of(target.ruleIndex(), target.column(), rewriteCount, applicableRowCount)
          .forEach(writer::writeVarint);
    }

    Counter addCounts(Counter other) {
      return new Counter(
          target, rewriteCount + other.rewriteCount, applicableRowCount + other.applicableRowCount);
    }
  }

  boolean isExceeded(long rewriteCount, long applicableRowCount) {
    return rewriteCount > ALWAYS_ALLOWED_REWRITES
        && rewriteCount > maxShare * applicableRowCount
        && maxShare < 1;
  }

  /** Returns a message for each rule and column over the limit. Every worker calls it. */
  public List<String> findBreaches(WorkingTable table, PatchRewrites rewrites, Exchange exchange) {
    List<Rule> rules = table.getRuleSet().rules();
    List<Counter> suspects =
        COUNTER_SUMS.reduceAll(exchange, countRewrites(table, rewrites)).stream()
            .filter(counter -> isExceeded(counter.rewriteCount(), counter.applicableRowCount()))
            .toList();
    if (suspects.isEmpty()) {
      return List.of();
    }
    long[] rowCounts =
        exchange.sumLongs(
            suspects.stream()
                .map(counter -> rules.get(counter.target().ruleIndex()))
                .mapToLong(rule -> countApplicableRows(table, rule, Long.MAX_VALUE))
                .toArray());
    return IntStream.range(0, suspects.size())
        .filter(i -> isExceeded(suspects.get(i).rewriteCount(), rowCounts[i]))
        .mapToObj(i -> describeBreach(table, suspects.get(i), rowCounts[i]))
        .toList();
  }

  private List<Counter> countRewrites(WorkingTable table, PatchRewrites rewrites) {
    int columnCount = table.getSchema().getColumnCount();
    long[] rewriteCounts = new long[table.getRuleSet().rules().size() * columnCount];
    for (int index = 0; index < rewrites.getCount(); index++) {
      PatchRewrites.Header rewrite = rewrites.getHeader(index);
      if (rewrite.reason() != RewriteReason.PLACEHOLDER && !rewrite.isConfirmedFill()) {
        rewriteCounts[rewrite.ruleIndex() * columnCount + rewrite.column()]++;
      }
    }
    return IntStream.range(0, rewriteCounts.length)
        .filter(i -> rewriteCounts[i] > 0)
        .mapToObj(i ->
            createCounter(table, new Target(i / columnCount, i % columnCount), rewriteCounts[i]))
        .toList();
  }

  private static long countApplicableRows(WorkingTable table, Rule rule, long limit) {
    Snapshot snapshot = table.getSnapshot();
    List<RowBatch> batches =
        IntStream.range(0, snapshot.getBatchCount()).mapToObj(snapshot::getBatch).toList();
    return ApplicableRows.countRows(batches, table.getRuleSet(), rule, limit);
  }

  private Counter createCounter(WorkingTable table, Target target, long rewriteCount) {
    Rule rule = table.getRuleSet().rules().get(target.ruleIndex());
    long sufficientRowCount = (long) Math.ceil(rewriteCount / maxShare);
    return new Counter(target, rewriteCount, countApplicableRows(table, rule, sufficientRowCount));
  }

  private static List<Counter> addCounters(List<Counter> left, List<Counter> right) {
    Map<Target, Counter> sums = new TreeMap<>(Target.ORDER);
    Iterables.concat(left, right)
        .forEach(counter -> sums.merge(counter.target(), counter, Counter::addCounts));
    return List.copyOf(sums.values());
  }

  private String describeBreach(WorkingTable table, Counter counter, long applicableRowCount) {
    Target target = counter.target();
    String cause =
        String.format(
            Locale.ROOT,
            "it would rewrite column \"%s\" in %,d of the %,d rows that it applies to",
            table.getSchema().getColumnName(target.column()),
            counter.rewriteCount(),
            applicableRowCount);
    return formatBreach(
        table.getSchema(), table.getRuleSet().rules().get(target.ruleIndex()), cause);
  }

  String formatBreach(Schema schema, Rule rule, String cause) {
    String approximateHint =
        rule.isApproximate()
            ? ""
            : " declare it as `" + RulesFormatter.formatAsApproximate(schema, rule) + "`,";
    return rule.toMessageSubject()
        + " exceeds the rewrite limit: "
        + cause
        + "; correct the rule,"
        + approximateHint
        + " or raise --max-rewrite-share from "
        + maxShare;
  }
}
