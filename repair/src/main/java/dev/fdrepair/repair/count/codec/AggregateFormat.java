package dev.fdrepair.repair.count.codec;

import com.google.common.primitives.UnsignedLongs;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;

/**
 * The layout of a <em>aggregate</em>: an array of measures of a set of rows. The first is the row
 * count. Their weight follows if the grouping has trusts, and then the greatest recency of each
 * value column that has a {@code prefer} directive. The aggregate of no rows is all zeros.
 * Immutable.
 */
public final class AggregateFormat {
  public static final int ROW_COUNT = 0;
  public static final int NO_MEASURE = -1;

  private final List<Trust> trusts;
  private final List<Integer> preferredColumns;
  private final int weightMeasure;
  private final int width;

  public AggregateFormat(RuleSet ruleSet, Grouping grouping) {
    trusts = grouping.getTrusts();
    preferredColumns =
        ruleSet.preferences().stream()
            .filter(preference -> !(preference instanceof RuleSet.PreferMajority))
            .map(RuleSet.Preference::column)
            .filter(column -> !grouping.isReverse() && grouping.getValueColumns().contains(column))
            .distinct()
            .toList();
    weightMeasure = trusts.isEmpty() ? ROW_COUNT : ROW_COUNT + 1;
    width = weightMeasure + 1 + preferredColumns.size();
  }

  /** Returns the number of measures. */
  public int getWidth() {
    return width;
  }

  public boolean hasRecencies() {
    return width > weightMeasure + 1;
  }

  public int getWeightMeasure() {
    return weightMeasure;
  }

  /** Returns the measure with the recency of {@code column}, or {@link #NO_MEASURE}. */
  public int findRecencyMeasure(int column) {
    int index = preferredColumns.isEmpty() ? -1 : preferredColumns.indexOf(column);
    return index < 0 ? NO_MEASURE : weightMeasure + 1 + index;
  }

  /** Returns the index of {@code measure} in a format with the same trusts and more columns. */
  public int mapMeasure(int measure, AggregateFormat widerFormat) {
    return measure <= weightMeasure ? measure : widerFormat.findRecencyMeasure(getColumn(measure));
  }

  /** Returns the measure of the union of two disjoint sets of rows. */
  public long combineMeasures(int measure, long left, long right) {
    return measure <= weightMeasure ? left + right : UnsignedLongs.max(left, right);
  }

  /** Returns the measure of one snapshot row. */
  public long measureRow(int measure, WorkingTable table, int row) {
    if (measure > weightMeasure) {
      return table.getRecency(row, getColumn(measure)) - Recency.NONE;
    }
    return measure == ROW_COUNT ? 1 : table.getWeight(row, trusts);
  }

  /** Returns the {@link Recency} that the value of a recency measure stands for. */
  public static long decodeRecency(long value) {
    return value + Recency.NONE;
  }

  private int getColumn(int recencyMeasure) {
    return preferredColumns.get(recencyMeasure - weightMeasure - 1);
  }
}
