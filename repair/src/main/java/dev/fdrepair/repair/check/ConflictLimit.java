package dev.fdrepair.repair.check;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.placeholder.DefaultKeyDetector;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link RewriteLimit} to the first count, before any cell is rewritten. Repairing a
 * false rule touches most rows of the table, so waiting for the result would cost far more time and
 * memory than a normal pass.
 *
 * <p>At least one of a rule's columns must be rewritten in as many rows as differ from their
 * group's most frequent value. If that exceeds the limit even when spread evenly over those
 * columns, the rule is reported. As under the limit itself, NULL cells and the rows of a probable
 * placeholder do not count, and neither do approximate rules, which may leave their conflicts.
 */
public final class ConflictLimit {
  /** A row that conflicts with a false rule typically causes about ten rewrites. */
  private static final int PATCH_BYTES_PER_CONFLICT = 2048;

  /** A table with fewer conflicts is repaired quickly, and judged by its exact rewrite counts. */
  private static final int MIN_CONFLICT_COUNT = 10_000;

  /** The groups of a false rule are dispersed too, but rarely hold this share of the table. */
  private static final double MIN_PLACEHOLDER_SHARE = 0.05;

  private static final int MIN_RULE_COLUMN_COUNT = 2;
  private static final int GROUPS_PER_TASK = 1024;

  private ConflictLimit() {}

  /**
   * Throws ABORTED on every worker if a rule is reported, unless the pass is a dry run whose
   * rewrites fit in the memory budget. In that case it returns a message for each such rule.
   */
  public static List<String> checkConflicts(
      WorkerContext context, RepairOptions options, WorkingTable table, Violations violations) {
    long rowCount = context.exchange().sumLongs(table.getSnapshot().getLiveRowCount())[0];
    long[] localCounts = countConflictingRows(context, table, violations, rowCount);
    List<String> breaches =
        findBreaches(table, localCounts, rowCount, options.maxRewriteShare(), context.exchange());
    if (breaches.isEmpty()) {
      return breaches;
    }
    String message = String.join("; ", breaches);
    if (!options.dryRun()) {
      throw new FdRepairException(ErrorCode.ABORTED, message);
    }
    boolean exceedsBudget =
        Longs.max(localCounts) * PATCH_BYTES_PER_CONFLICT > context.memoryBudgetBytes();
    if (context.exchange().sumLongs(exceedsBudget ? 1 : 0)[0] > 0) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          message + " (the dry run stopped, because its rewrites would exceed a node's memory)");
    }
    return breaches;
  }

  /** Whether so many rows are selected that {@link #checkConflicts} may report a rule. */
  public static boolean mayBeExceeded(
      RepairOptions options, Violations violations, long tableRowCount) {
    return isExceeded(
        new RewriteLimit(options.maxRewriteShare()),
        violations.selectedRowCount(),
        MIN_RULE_COLUMN_COUNT,
        tableRowCount);
  }

  private static boolean isExceeded(
      RewriteLimit limit, long conflictCount, int columnCount, long rowCount) {
    return conflictCount >= MIN_CONFLICT_COUNT
        && limit.isExceeded(conflictCount / columnCount, rowCount);
  }

  private static long[] countConflictingRows(
      WorkerContext context, WorkingTable table, Violations violations, long tableRowCount) {
    long[] rowCounts = new long[table.getRuleSet().rules().size()];
    List<List<GroupRows>> slices = Lists.partition(violations.localGroups(), GROUPS_PER_TASK);
    for (long[] counts :
        context
            .scheduler()
            .mapInParallel(slices, slice -> countSlice(table, slice, tableRowCount))) {
      Arrays.setAll(rowCounts, rule -> rowCounts[rule] + counts[rule]);
    }
    return rowCounts;
  }

  private static long[] countSlice(WorkingTable table, List<GroupRows> groups, long tableRowCount) {
    long[] rowCounts = new long[table.getRuleSet().rules().size()];
    for (GroupRows group : groups) {
      for (Rule rule : group.determinant().rules()) {
        ColumnSummary counts = group.summary().getColumn(rule.dependent());
        if (counts.isViolated()
            && !rule.isApproximate()
            && !isProbablePlaceholder(group, rule, tableRowCount)) {
          Value mostFrequent = findMostFrequentValue(counts);
          for (int row : group.rows()) {
            Value value = table.getValue(row, rule.dependent());
            rowCounts[rule.index()] +=
                value == null || value.equals(mostFrequent) || table.isExempt(row, rule) ? 0 : 1;
          }
        }
      }
    }
    return rowCounts;
  }

  private static boolean isProbablePlaceholder(GroupRows group, Rule rule, long tableRowCount) {
    GroupSummary summary = group.summary();
    return summary.getColumn(rule.dependent()).rowCount() > MIN_PLACEHOLDER_SHARE * tableRowCount
        && DefaultKeyDetector.mayBePlaceholder(group, rule);
  }

  private static @Nullable Value findMostFrequentValue(ColumnSummary counts) {
    ValueAggregate top =
        Collections.max(counts.topValues(), Comparator.comparingLong(ValueAggregate::rowCount));
    return counts.nullRowCount() > top.rowCount() ? null : top.value();
  }

  /** The table's row count bounds the rows that any rule applies to. */
  private static List<String> findBreaches(
      WorkingTable table, long[] localCounts, long rowCount, double maxShare, Exchange exchange) {
    long[] totals = exchange.sumLongs(localCounts);
    var limit = new RewriteLimit(maxShare);
    List<String> breaches = new ArrayList<>();
    for (Rule rule : table.getRuleSet().rules()) {
      long conflictCount = totals[rule.index()];
      int columnCount = rule.determinant().size() + rule.conditions().size() + 1;
      if (isExceeded(limit, conflictCount, columnCount, rowCount)) {
        breaches.add(
            limit.formatBreach(
                table.getSchema(),
                rule,
                String.format(
                    Locale.ROOT,
                    "%,d of the table's %,d rows contradict it",
                    conflictCount,
                    rowCount)));
      }
    }
    return breaches;
  }
}
