package dev.fdrepair.repair.count;

import com.google.common.collect.Ordering;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tally of each value, NULL included, of one column of one group. */
final class ValueHistogram {
  private static final Ordering<ValueTally> RANKING = Ordering.from(ValueTally.RANK_ORDER);

  private final Map<@Nullable Value, Tally> tallies = new HashMap<>();

  void addTally(@Nullable Value value, Tally tally) {
    tallies.merge(value, tally, Tally::addTally);
  }

  Map<@Nullable Value, Tally> getTallies() {
    return tallies;
  }

  /** Summarizes the values whose row count is not 0. */
  ColumnSummary summarizeColumn(int column, TallyFormat format) {
    List<ValueTally> values = new ArrayList<>(tallies.size());
    for (Map.Entry<@Nullable Value, Tally> entry : tallies.entrySet()) {
      Value value = entry.getKey();
      Tally tally = entry.getValue();
      if (value != null && tally.rowCount() != 0) {
        values.add(new ValueTally(value, tally.rowCount(), tally.weight()));
      }
    }
    Tally nulls = tallies.getOrDefault(null, format.createTally(0, 0));
    return new ColumnSummary(
        column,
        nulls.rowCount(),
        nulls.weight(),
        values.size(),
        RANKING.leastOf(values, ColumnSummary.TOP_VALUE_COUNT),
        findPreferredValue(format.getPreferredColumns().indexOf(column)));
  }

  private @Nullable PreferredValue findPreferredValue(int preference) {
    if (preference < 0) {
      return null;
    }
    return tallies.entrySet().stream()
        .filter(entry -> entry.getValue().rowCount() != 0)
        .map(entry -> new PreferredValue(entry.getKey(), entry.getValue().recencies()[preference]))
        .filter(candidate -> candidate.recency() != Recency.NONE)
        .min(PreferredValue.RANK_ORDER)
        .orElse(null);
  }
}
