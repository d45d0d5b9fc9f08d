package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that take a row out of a rule with {@code is null}, as the last resort of the
 * fallback. Such a value is the only one that the pass has cleared in another group of the cell, so
 * none is invented. Any thread may read them while none changes them.
 */
final class FillValues {
  /** The map entries and messages of one group, apart from its key and values. */
  private static final long BYTES_PER_GROUP = 500;

  private static final long VALUE_COPY_COUNT = 8;

  /** Keeps two distinct values, which show that a group had more than one. */
  private static final Reduction<List<Value>> DISTINCT_VALUES =
      new Reduction<>(
          SortedLists.LEAST_VALUE.codec(),
          (left, right) ->
              Stream.concat(left.stream(), right.stream()).distinct().sorted().limit(2).toList());

  private final EngineContext context;
  private final WorkingTable table;
  private final Set<Value> requestedGroups = new HashSet<>();
  private final Map<Value, Value> valuesByGroup = new HashMap<>();

  FillValues(EngineContext context) {
    this.context = context;
    table = context.getTable();
  }

  /** Makes the next {@link #collectValues} search a value for the cell. */
  void requestValue(int row, int column) {
    for (Value group : listGroups(row, column)) {
      if (requestedGroups.add(group)) {
        context.memory().reserveBytes(estimateBytes(group));
      }
    }
  }

  @Nullable Value findValue(int row, int column) {
    return listGroups(row, column).stream()
        .map(valuesByGroup::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether any worker has found a value for a further group. Collective. */
  boolean collectValues() {
    if (context.exchange().sumLongs(requestedGroups.size())[0] == 0) {
      return false;
    }
    int previousCount = valuesByGroup.size();
    try (MemoryAccount memory = context.memory().openChild()) {
      Map<Value, List<Value>> clearedValues = findClearedValues(memory);
      requestedGroups.forEach(group -> clearedValues.putIfAbsent(group, List.of()));
      DISTINCT_VALUES.reduceByKey(context.exchange(), clearedValues);
      clearedValues.forEach((group, values) -> {
        if (values.size() == 1 && requestedGroups.contains(group)) {
          valuesByGroup.putIfAbsent(group, values.getFirst());
        }
      });
    }
    return context.exchange().sumLongs(valuesByGroup.size() - previousCount)[0] > 0;
  }

  /** Returns, by group, the values that this worker has cleared in the {@code is null} columns. */
  private Map<Value, List<Value>> findClearedValues(MemoryAccount memory) {
    var columns = new BitSet();
    table.getRuleSet().rules().stream()
        .flatMap(rule -> rule.conditions().stream())
        .filter(condition -> condition.matchesCell(null))
        .forEach(condition -> columns.set(condition.column()));
    Map<Value, List<Value>> clearedValues = new HashMap<>();
    for (int row : table.getChangeLog().findChangedRows(columns, ChangeLog.SNAPSHOT_VERSION)) {
      for (int column : columns.stream().toArray()) {
        Value value = table.getSnapshot().getValue(row, column);
        if (value != null
            && table.getValue(row, column) == null
            && !table.isIgnored(column, value)) {
          for (Value group : listGroups(row, column)) {
            if (!clearedValues.containsKey(group)) {
              memory.reserveBytes(estimateBytes(group) + VALUE_COPY_COUNT * value.getLength());
            }
            clearedValues.merge(group, List.of(value), DISTINCT_VALUES.combiner());
          }
        }
      }
    }
    return clearedValues;
  }

  /** Returns the ids of the groups of exact rules in which the cell is the dependent. */
  private List<Value> listGroups(int row, int column) {
    List<Value> groups = new ArrayList<>();
    for (Rule rule : table.getRuleSet().rules()) {
      List<Value> key =
          rule.dependent() == column && !rule.isApproximate() ? table.getKey(row, rule) : null;
      if (key != null) {
        groups.add(GroupIds.encodeGroup(rule.index(), key));
      }
    }
    return groups;
  }

  private static long estimateBytes(Value group) {
    return BYTES_PER_GROUP + VALUE_COPY_COUNT * group.getLength();
  }
}
