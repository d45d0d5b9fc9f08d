package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.CellBatch;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Separates the rules whose violations are rare from those that are false or very noisy. Only the
 * former are evidence about other cells. Explaining away the violations of a false rule by wrong
 * keys or placeholders would destroy its determinant and hide it from the rewrite limit.
 */
public final class RuleReliability {
  /** A rule with at most this many dissenting rows is reliable, whatever their share. */
  private static final int NEGLIGIBLE_ROW_COUNT = 200;

  // The largest reliable share of dissenting rows is a multiple of the median rule's, within
  // bounds.
  private static final double MEDIAN_SHARE_FACTOR = 3;
  private static final double MIN_SHARE_LIMIT = 0.1;
  private static final double MAX_SHARE_LIMIT = 0.3;

  /** Suspected placeholders in a larger share of a rule's rows indicate a false rule. */
  private static final double MAX_PLACEHOLDER_SHARE = 0.75;

  // The counters that the workers sum for each rule.
  private static final int SAMPLED = 0;
  private static final int SAMPLED_APPLICABLE = 1;
  private static final int DISSENTING = 2;
  private static final int IN_PLACEHOLDERS = 3;
  private static final int COUNTER_COUNT = 4;

  private final BitSet unreliableRules = new BitSet();

  /** The row counts of one rule. The dissenting rows exclude those in suspected placeholders. */
  private record RowCounts(double applicable, long dissenting, long inPlaceholders) {
    double getDissentingShare() {
      return dissenting / Math.max(1, applicable - inPlaceholders);
    }

    boolean isReliable(double shareLimit) {
      return dissenting + inPlaceholders <= NEGLIGIBLE_ROW_COUNT
          || (getDissentingShare() <= shareLimit
              && inPlaceholders <= MAX_PLACEHOLDER_SHARE * applicable);
    }
  }

  private RuleReliability(List<RowCounts> countsByRule) {
    double[] shares =
        countsByRule.stream().mapToDouble(RowCounts::getDissentingShare).sorted().toArray();
    double medianShare = shares[(shares.length - 1) / 2];
    double shareLimit =
        Math.clamp(MEDIAN_SHARE_FACTOR * medianShare, MIN_SHARE_LIMIT, MAX_SHARE_LIMIT);
    for (int rule = 0; rule < countsByRule.size(); rule++) {
      unreliableRules.set(rule, !countsByRule.get(rule).isReliable(shareLimit));
    }
  }

  /** Judges every rule of {@code table}, of which there is at least one. */
  public static Supplier<RuleReliability> estimateReliability(
      WorkingTable table, Dissent dissent, RowSample sample, ReductionBatch batch) {
    List<Rule> rules = table.getRuleSet().rules();
    var counts = new CountMatrix(rules.size(), COUNTER_COUNT);
    int[] sampledRows = sample.getRows(RowSample.MAX_SIZE);
    List<RowCells> sampledCells = readInputs(table, sampledRows);
    for (Determinant determinant : Determinant.listDeterminants(table.getRuleSet())) {
      Grouping grouping = determinant.grouping();
      long applicableCount =
          sampledCells.stream()
              .filter(row ->
                  table.getKey(row, grouping.getKeyColumns(), grouping.getConditions()) != null)
              .count();
      for (Rule rule : determinant.rules()) {
        counts.addCount(rule.index(), SAMPLED, sampledRows.length);
        counts.addCount(rule.index(), SAMPLED_APPLICABLE, applicableCount);
      }
    }
    for (int entry = 0; entry < dissent.getEntryCount(); entry++) {
      counts.addCount(dissent.getRule(entry).index(), DISSENTING, 1);
    }
    for (GroupRows group : dissent.getPlaceholderGroups()) {
      for (Rule rule : PlaceholderDetector.listDispersedRules(group)) {
        counts.addCount(rule.index(), IN_PLACEHOLDERS, group.rows().length);
      }
    }
    Supplier<long[][]> totals = counts.sumOverWorkers(batch);
    return () -> judgeRules(totals.get(), sample.getTableRowCount());
  }

  /** Returns the cells of {@code rows} in the columns that are an input of a rule. */
  private static List<RowCells> readInputs(WorkingTable table, int[] rows) {
    int columnCount = table.getSchema().getColumnCount();
    var graph = new RuleGraph(columnCount, table.getRuleSet().rules());
    @Nullable Value[][] cellsByColumn = new Value[columnCount][];
    for (int column = 0; column < columnCount; column++) {
      if (!graph.getDownstreamRules(column).isEmpty()) {
        cellsByColumn[column] = CellBatch.readValues(table, rows, column);
      }
    }
    return IntStream.range(0, rows.length)
        .<RowCells>mapToObj(index -> column -> cellsByColumn[column][index])
        .toList();
  }

  private static RuleReliability judgeRules(long[][] totalsByRule, long tableRowCount) {
    List<RowCounts> countsByRule = new ArrayList<>();
    for (long[] totals : totalsByRule) {
      double applicableShare = (totals[SAMPLED_APPLICABLE] + 1.0) / (totals[SAMPLED] + 1.0);
      countsByRule.add(
          new RowCounts(
              applicableShare * tableRowCount, totals[DISSENTING], totals[IN_PLACEHOLDERS]));
    }
    return new RuleReliability(countsByRule);
  }

  public boolean isReliable(Rule rule) {
    return !unreliableRules.get(rule.index());
  }
}
