package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.wire.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tally of each value, NULL included, of one column of one group. Not thread-safe. */
final class ValueHistogram {
  private final TallyFormat format;
  private final ByteStringInterner values = new ByteStringInterner();
  private final TallyList tallies;

  ValueHistogram(TallyFormat format) {
    this.format = format;
    tallies = new TallyList(format);
  }

  void addTally(ByteSlice encodedValue, Tally tally) {
    tallies.addTally(values.internString(encodedValue), tally);
  }

  int getSize() {
    return values.getSize();
  }

  ByteSlice getEncodedValue(int index) {
    return values.getString(index);
  }

  Tally getTally(int index) {
    return tallies.getTally(index);
  }

  void clear() {
    values.clear();
    tallies.clear();
  }

  /** Summarizes the values whose row count is not 0. */
  ColumnSummary summarizeColumn(int column) {
    long nullRowCount = 0;
    long nullWeight = 0;
    long distinctCount = 0;
    List<ValueTally> topValues = new ArrayList<>(ColumnSummary.TOP_VALUE_COUNT + 1);
    for (int index = 0; index < getSize(); index++) {
      long rowCount = tallies.getRowCount(index);
      if (rowCount == 0) {
        continue;
      }
      Value value = getValue(index);
      if (value == null) {
        nullRowCount = rowCount;
        nullWeight = tallies.getWeight(index);
      } else {
        distinctCount++;
        insertByRank(new ValueTally(value, rowCount, tallies.getWeight(index)), topValues);
      }
    }
    int preference = format.getPreferredColumns().indexOf(column);
    PreferredValue preferred = preference < 0 ? null : findPreferredValue(preference);
    return new ColumnSummary(column, nullRowCount, nullWeight, distinctCount, topValues, preferred);
  }

  private static void insertByRank(ValueTally tally, List<ValueTally> topValues) {
    int rank = topValues.size();
    while (rank > 0 && ValueTally.RANK_ORDER.compare(tally, topValues.get(rank - 1)) < 0) {
      rank--;
    }
    topValues.add(rank, tally);
    if (topValues.size() > ColumnSummary.TOP_VALUE_COUNT) {
      topValues.removeLast();
    }
  }

  private @Nullable PreferredValue findPreferredValue(int preference) {
    return IntStream.range(0, getSize())
        .filter(index -> tallies.getRowCount(index) != 0)
        .mapToObj(
            index -> new PreferredValue(getValue(index), getTally(index).recencies()[preference]))
        .filter(candidate -> candidate.recency() != Recency.NONE)
        .min(PreferredValue.RANK_ORDER)
        .orElse(null);
  }

  private @Nullable Value getValue(int index) {
    return getEncodedValue(index).openReader().readValue();
  }
}
