package dev.fdrepair.repair.placeholder;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the numeric keys that lie among other ids, as 11111 does if a counter has assigned it. */
public final class IdSequences {
  /** The largest gap between a key and the ids on both sides of it. */
  private static final int MAX_GAP = 128;

  /** Fewer neighbors may be further default codes, such as 99998. */
  private static final int MIN_TIE_NEIGHBOR_COUNT = 10;

  private static final int GROUPS_PER_TASK = 2048;
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

  private IdSequences() {}

  /**
   * Adds to {@code reduction} the default numbers that compete in one of {@code groups}, are keys
   * of another rule, and lie among no other ids. Collective. It takes no round unless a dependent
   * is a determinant.
   */
  public static Supplier<List<Condition>> findIsolatedMarkers(
      GroupCounter counter, Scheduler scheduler, List<GroupRows> groups, ReductionBatch reduction) {
    Map<Integer, List<Grouping>> groupingsByColumn =
        indexDeterminedGroupings(counter.getDeterminants());
    if (groupingsByColumn.isEmpty()) {
      return List::of;
    }
    Set<GroupKey> keys = new LinkedHashSet<>();
    scheduler
        .mapInParallel(
            Lists.partition(groups, GROUPS_PER_TASK),
            part -> listDefaultKeys(part, groupingsByColumn))
        .forEach(keys::addAll);
    List<Condition> markers =
        keys.stream()
            .map(IdSequences::toCondition)
            .collect(Collectors.toCollection(ArrayList::new));
    markers.removeAll(
        selectMembers(counter, List.copyOf(keys), MIN_TIE_NEIGHBOR_COUNT).stream()
            .map(IdSequences::toCondition)
            .toList());
    return reduction.addRecord(KeyLists.KEY_UNION, KeyLists.mergeLists(markers, List.of()));
  }

  /** Returns the single-column {@code keys} of all workers. Collective. */
  static Set<Condition> shareKeys(Exchange exchange, Collection<GroupKey> keys) {
    List<Condition> conditions = keys.stream().map(IdSequences::toCondition).toList();
    return Set.copyOf(
        KeyLists.KEY_UNION.reduceAll(exchange, KeyLists.mergeLists(conditions, List.of())));
  }

  static Condition toCondition(GroupKey key) {
    return new Condition(key.grouping().getKeyColumns().getFirst(), key.values().getFirst());
  }

  /**
   * Returns those of {@code keys} that have ids within {@link #MAX_GAP} on both sides, or an
   * adjacent id and {@code minNeighborCount} in that distance. Collective.
   */
  static List<GroupKey> selectMembers(
      GroupCounter counter, List<GroupKey> keys, int minNeighborCount) {
    List<GroupKey> neighbors = new ArrayList<>();
    for (GroupKey key : keys) {
      for (int offset = -MAX_GAP; offset <= MAX_GAP; offset++) {
        GroupKey neighbor = offset == 0 ? null : addOffset(key, offset);
        if (neighbor != null) {
          neighbors.add(neighbor);
        }
      }
    }
    List<GroupSummary> summaries = counter.lookUpGroups(neighbors);
    Set<GroupKey> ids = new HashSet<>();
    for (int i = 0; i < neighbors.size(); i++) {
      if (summaries.get(i).rowCount() > 0) {
        ids.add(neighbors.get(i));
      }
    }
    return keys.stream()
        .filter(key ->
            (countNeighbors(ids, key, -1, 1) > 0
                    && countNeighbors(ids, key, -MAX_GAP, MAX_GAP) >= minNeighborCount)
                || (countNeighbors(ids, key, -MAX_GAP, -1) > 0
                    && countNeighbors(ids, key, 1, MAX_GAP) > 0))
        .toList();
  }

  /** Indexes the groupings whose only key column is the dependent of a rule. */
  private static Map<Integer, List<Grouping>> indexDeterminedGroupings(
      List<Determinant> determinants) {
    Set<List<Integer>> dependents =
        determinants.stream()
            .flatMap(determinant -> determinant.rules().stream())
            .map(rule -> List.of(rule.dependent()))
            .collect(Collectors.toSet());
    return determinants.stream()
        .map(determinant -> determinant.grouping().withValueColumns(List.of()))
        .filter(grouping -> dependents.contains(grouping.getKeyColumns()))
        .collect(Collectors.groupingBy(grouping -> grouping.getKeyColumns().getFirst()));
  }

  /** Returns the default numbers among the violated columns' top values, as keys of their own. */
  private static Set<GroupKey> listDefaultKeys(
      List<GroupRows> groups, Map<Integer, List<Grouping>> groupingsByColumn) {
    Set<GroupKey> keys = new LinkedHashSet<>();
    for (GroupRows group : groups) {
      addDefaultKeys(group, groupingsByColumn, keys);
    }
    return keys;
  }

  private static void addDefaultKeys(
      GroupRows group, Map<Integer, List<Grouping>> groupingsByColumn, Set<GroupKey> keys) {
    GroupSummary summary = group.summary();
    for (Rule rule : group.determinant().rules()) {
      List<Grouping> groupings =
          summary.isViolated(rule.dependent()) ? groupingsByColumn.get(rule.dependent()) : null;
      if (groupings == null) {
        continue;
      }
      for (ValueAggregate top : summary.decodeColumn(rule.dependent()).topValues()) {
        if (NullMarkers.isDefaultNumber(top.value()) && !NullMarkers.isMissingValue(top.value())) {
          groupings.forEach(grouping -> keys.add(new GroupKey(grouping, List.of(top.value()))));
        }
      }
    }
  }

  private static long countNeighbors(
      Set<GroupKey> ids, GroupKey key, int minOffset, int maxOffset) {
    return IntStream.rangeClosed(minOffset, maxOffset)
        .filter(offset -> offset != 0 && ids.contains(addOffset(key, offset)))
        .count();
  }

  /**
   * Adds {@code offset} to the number that the digits of {@code key} form, and keeps its
   * punctuation. Returns null unless the number and the sum are non-negative longs.
   */
  private static @Nullable GroupKey addOffset(GroupKey key, int offset) {
    var text = new StringBuilder(key.values().getFirst().toString());
    String digits = DIGITS.retainFrom(text);
    Long number = Longs.tryParse(digits);
    if (number == null || number + offset < 0) {
      return null;
    }
    String sum = Strings.padStart(Long.toString(number + offset), digits.length(), '0');
    int digitIndex = sum.length();
    for (int index = text.length() - 1; index >= 0; index--) {
      if (DIGITS.matches(text.charAt(index))) {
        text.setCharAt(index, sum.charAt(--digitIndex));
      }
    }
    text.insert(DIGITS.indexIn(text), sum.substring(0, digitIndex));
    return new GroupKey(key.grouping(), List.of(Value.of(text.toString())));
  }
}
