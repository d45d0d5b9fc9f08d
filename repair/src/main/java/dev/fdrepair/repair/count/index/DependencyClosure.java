package dev.fdrepair.repair.count.index;

import com.google.common.collect.Iterables;
import dev.fdrepair.repair.count.Grouping;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Groupings whose columns all follow from the key of one of them, the root. In a mostly consistent
 * table, the rows of a root group are duplicates in all those columns. That is only a forecast: the
 * deduplication compares the columns themselves.
 */
record DependencyClosure(Grouping root, List<Grouping> members) {
  // Approximate nanoseconds for each source or entry.
  private static final int SORT_COST = 35;
  private static final int EXCHANGE_COST = 60;
  private static final int PARTIAL_AGGREGATION_COST = 10;
  private static final int COLUMN_COST = 8;

  /** Chooses closures without common members, greedily by the time that each saves. */
  static List<DependencyClosure> chooseClosures(
      CountContext context, Map<Grouping, KeyStatistics> statistics) {
    List<Grouping> remaining = new ArrayList<>(statistics.keySet());
    List<DependencyClosure> closures = new ArrayList<>();
    while (true) {
      Optional<DependencyClosure> best =
          remaining.stream()
              .map(root -> findClosure(root, remaining, statistics.keySet()))
              .max(Comparator.comparingLong(closure -> closure.estimateSaving(context, statistics)))
              .filter(closure -> closure.estimateSaving(context, statistics) > 0);
      if (best.isEmpty()) {
        return closures;
      }
      closures.add(best.get());
      remaining.removeAll(best.get().members);
    }
  }

  /** Returns the grouping whose value columns are all columns of the root's key and the members. */
  Grouping getDuplicateGrouping() {
    var columns = new BitSet();
    root.getKeyColumns().forEach(columns::set);
    members.forEach(member -> columns.or(member.listColumns()));
    return new Grouping(
        root.getKeyColumns(), List.of(), columns.stream().boxed().toList(), root.getTrusts());
  }

  private static DependencyClosure findClosure(
      Grouping root, List<Grouping> candidates, Collection<Grouping> dependencies) {
    Set<Integer> columns = new HashSet<>(root.getKeyColumns());
    root.getConditions().forEach(condition -> columns.add(condition.column()));
    for (int previousSize = 0; columns.size() > previousSize; ) {
      previousSize = columns.size();
      for (Grouping dependency : dependencies) {
        if (isDetermined(dependency, columns)) {
          columns.addAll(dependency.getValueColumns());
        }
      }
    }
    return new DependencyClosure(
        root, candidates.stream().filter(candidate -> isDetermined(candidate, columns)).toList());
  }

  private static boolean isDetermined(Grouping grouping, Set<Integer> columns) {
    return columns.containsAll(grouping.getKeyColumns())
        && Iterables.all(
            grouping.getConditions(), condition -> columns.contains(condition.column()));
  }

  private long estimateSaving(CountContext context, Map<Grouping, KeyStatistics> statistics) {
    long rowCount = context.maxWorkerRowCount();
    long rootKeyCount = Objects.requireNonNull(statistics.get(root)).keyCount();
    long representativeCount = Math.min(rowCount, rootKeyCount / context.getWorkerCount());
    long saving =
        -estimateIndexCost(rootKeyCount, rowCount)
            - representativeCount * COLUMN_COST * getDuplicateGrouping().getValueColumns().size();
    for (Grouping member : members) {
      long keyCount = Objects.requireNonNull(statistics.get(member)).keyCount();
      saving +=
          estimateIndexCost(keyCount, rowCount) - estimateIndexCost(keyCount, representativeCount);
    }
    return saving;
  }

  private static long estimateIndexCost(long keyCount, long sourceCount) {
    int sourceCost =
        PartialAggregator.hasFewKeys(keyCount, sourceCount) ? PARTIAL_AGGREGATION_COST : SORT_COST;
    return sourceCount * sourceCost + Math.min(keyCount, sourceCount) * EXCHANGE_COST;
  }
}
