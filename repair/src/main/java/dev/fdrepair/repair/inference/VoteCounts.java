package dev.fdrepair.repair.inference;

import com.google.common.collect.ForwardingList;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The weights of one column's top values and NULL cells, in descending order. Every rewrite has
 * such a list until the end of the pass, so it is decoded from the group's summary whenever it is
 * read.
 */
final class VoteCounts extends ForwardingList<ValueCount> {
  private final GroupSummary summary;
  private final int column;

  VoteCounts(GroupSummary summary, int column) {
    this.summary = summary;
    this.column = column;
  }

  @Override
  protected List<ValueCount> delegate() {
    ColumnSummary counts = summary.decodeColumn(column);
    List<ValueCount> values = new ArrayList<>(counts.topValues().size() + 1);
    counts.topValues().forEach(tally -> values.add(new ValueCount(tally.value(), tally.weight())));
    if (counts.nullWeight() > 0) {
      values.add(new ValueCount(null, counts.nullWeight()));
      values.sort(Comparator.comparingLong(ValueCount::count).reversed());
    }
    return Collections.unmodifiableList(values);
  }
}
