package dev.fdrepair.repair.check;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Estimates how many groups of several rows a rule has. Each row of a uniform sample counts as the
 * reciprocal of its group's size (the Horvitz-Thompson estimator).
 */
final class GroupCountEstimator {
  private static final int SAMPLE_SIZE = 4096;

  /** Sums are in fixed point, so that they do not depend on the order of the workers. */
  private static final long FIXED_POINT_ONE = 1L << 44;

  private GroupCountEstimator() {}

  /**
   * Returns the estimates by rule index, of which those of {@code ruleIndexes} are valid. It takes
   * one lookup and one round. Collective.
   */
  static double[] estimateGroupCounts(
      WorkingTable table, GroupCounter counter, Exchange exchange, Set<Integer> ruleIndexes) {
    long tableRowCount = counter.getTableRowCount();
    int[] rows = TableSample.selectRows(table, tableRowCount, SAMPLE_SIZE);
    List<Determinant> determinants = counter.getDeterminants();
    List<GroupKey> keys = new ArrayList<>();
    var determinantIndexes = new IntArrayList();
    for (Determinant determinant : determinants) {
      if (determinant.rules().stream().map(Rule::index).anyMatch(ruleIndexes::contains)) {
        Grouping grouping = determinant.grouping().withValueColumns(List.of());
        for (int row : rows) {
          var key = table.getKey(row, grouping.getKeyColumns(), grouping.getConditions());
          if (key != null) {
            keys.add(new GroupKey(grouping, key));
            determinantIndexes.add(determinant.index());
          }
        }
      }
    }
    List<GroupSummary> summaries = counter.lookUpGroups(keys);
    long[] localSums = new long[determinants.size()];
    for (int i = 0; i < keys.size(); i++) {
      long rowCount = summaries.get(i).rowCount();
      localSums[determinantIndexes.getInt(i)] += rowCount > 1 ? FIXED_POINT_ONE / rowCount : 0;
    }
    long[] sums = exchange.sumLongs(localSums);
    double scale = Math.max(1, (double) tableRowCount / SAMPLE_SIZE) / FIXED_POINT_ONE;
    double[] groupCounts = new double[table.getRuleSet().rules().size()];
    for (Determinant determinant : determinants) {
      determinant
          .rules()
          .forEach(rule -> groupCounts[rule.index()] = scale * sums[determinant.index()]);
    }
    return groupCounts;
  }
}
