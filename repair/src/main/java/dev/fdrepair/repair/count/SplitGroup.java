package dev.fdrepair.repair.count;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A split group at its owner: the summaries of disjoint sets of values, one for each worker. */
final class SplitGroup implements ResolvedGroup {
  private final Map<Integer, GroupSummary> partsByWorker = new HashMap<>();
  private @Nullable GroupSummary cachedSummary;

  void replacePart(int worker, GroupSummary part) {
    partsByWorker.put(worker, part);
    cachedSummary = null;
  }

  @Override
  public boolean isViolated(GroupingContext context) {
    return getSummary(context).columns().stream().anyMatch(ColumnSummary::isViolated);
  }

  @Override
  public GroupSummary getSummary(GroupingContext context) {
    if (cachedSummary == null) {
      cachedSummary = mergeParts(context);
    }
    return cachedSummary;
  }

  private GroupSummary mergeParts(GroupingContext context) {
    return new GroupSummary(
        partsByWorker.values().stream().mapToLong(GroupSummary::rowCount).sum(),
        partsByWorker.values().stream().mapToLong(GroupSummary::weight).sum(),
        context.getValueColumns().stream().map(this::mergeColumn).toList());
  }

  private ColumnSummary mergeColumn(int column) {
    List<ColumnSummary> parts =
        partsByWorker.values().stream().map(part -> part.getColumn(column)).toList();
    return new ColumnSummary(
        column,
        parts.stream().mapToLong(ColumnSummary::nullRowCount).sum(),
        parts.stream().mapToLong(ColumnSummary::nullWeight).sum(),
        parts.stream().mapToLong(ColumnSummary::distinctCount).sum(),
        parts.stream()
            .flatMap(part -> part.topValues().stream())
            .sorted(ValueTally.RANK_ORDER)
            .limit(ColumnSummary.TOP_VALUE_COUNT)
            .toList(),
        parts.stream()
            .flatMap(part -> Stream.ofNullable(part.preferred()))
            .min(PreferredValue.RANK_ORDER)
            .orElse(null));
  }
}
