package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds up a {@link ColumnSummary} from parts that have no value in common. Not thread-safe. */
final class ColumnSummaryBuilder {
  private final int column;
  private final List<ValueAggregate> topValues = new ArrayList<>(ColumnSummary.TOP_VALUE_COUNT + 1);
  private long totalRowCount;
  private long totalWeight;
  private long nullRowCount;
  private long nullWeight;
  private long distinctCount;
  private @Nullable PreferredValue preferred;

  ColumnSummaryBuilder(int column) {
    this.column = column;
  }

  void addValue(@Nullable Value value, long rowCount, long weight, long recency) {
    totalRowCount += rowCount;
    totalWeight += weight;
    if (value == null) {
      nullRowCount += rowCount;
      nullWeight += weight;
    } else {
      distinctCount++;
      rankValue(new ValueAggregate(value, rowCount, weight));
    }
    if (recency != Recency.NONE) {
      rankPreferredValue(new PreferredValue(value, recency));
    }
  }

  void addSummary(ColumnSummary part) {
    totalRowCount += part.rowCount();
    totalWeight += part.weight();
    nullRowCount += part.nullRowCount();
    nullWeight += part.nullWeight();
    distinctCount += part.distinctCount();
    part.topValues().forEach(this::rankValue);
    if (part.preferred() != null) {
      rankPreferredValue(part.preferred());
    }
  }

  ColumnSummary buildSummary() {
    return new ColumnSummary(
        column,
        totalRowCount,
        totalWeight,
        nullRowCount,
        nullWeight,
        distinctCount,
        topValues,
        preferred);
  }

  private void rankValue(ValueAggregate aggregate) {
    int rank = topValues.size();
    while (rank > 0 && ValueAggregate.RANK_ORDER.compare(aggregate, topValues.get(rank - 1)) < 0) {
      rank--;
    }
    topValues.add(rank, aggregate);
    if (topValues.size() > ColumnSummary.TOP_VALUE_COUNT) {
      topValues.removeLast();
    }
  }

  private void rankPreferredValue(PreferredValue candidate) {
    if (preferred == null || PreferredValue.RANK_ORDER.compare(candidate, preferred) < 0) {
      preferred = candidate;
    }
  }
}
