package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes the results of a {@link GroupCounter} with hash maps over every worker's rows. */
final class ReferenceCounts {
  private final List<WorkingTable> tables;
  private final List<Determinant> determinants;
  private final Map<Grouping, Map<List<Value>, List<Row>>> currentGroups = new HashMap<>();
  private final Map<Grouping, Map<List<Value>, List<Row>>> snapshotGroups = new HashMap<>();
  private final Map<GroupKey, GroupSummary> summaries = new HashMap<>();

  private record Row(WorkingTable table, int index) {
    @Nullable Value getValue(int column) {
      return table.getValue(index, column);
    }

    @Nullable Value getSnapshotValue(int column) {
      return table.getSnapshot().getValue(index, column);
    }
  }

  /** The tables must not change while this object is in use. */
  ReferenceCounts(List<WorkingTable> tables) {
    this.tables = tables;
    determinants = Determinant.listDeterminants(tables.getFirst().getRuleSet());
  }

  Violations findViolations(int worker, Collection<Integer> columns, RowSelection selection) {
    long[] groupCounts = new long[tables.getFirst().getRuleSet().rules().size()];
    List<GroupRows> localGroups = new ArrayList<>();
    for (Determinant determinant : determinants) {
      var rules =
          determinant.rules().stream().filter(rule -> columns.contains(rule.dependent())).toList();
      for (List<Value> key : getGroups(determinant.grouping()).keySet()) {
        GroupSummary summary = getSummary(new GroupKey(determinant.grouping(), key));
        rules.stream()
            .filter(rule -> summary.getColumn(rule.dependent()).isViolated())
            .forEach(rule -> groupCounts[rule.index()]++);
      }
      BiPredicate<GroupSummary, Row> isSelected =
          (summary, row) ->
              rules.stream()
                  .map(rule -> rule.dependent())
                  .anyMatch(column ->
                      selection == RowSelection.ALL
                          ? summary.getColumn(column).isViolated()
                          : summary.isDissenting(column, row.getValue(column)));
      localGroups.addAll(selectRows(worker, determinant, _ -> true, isSelected));
    }
    return new Violations(groupCounts, localGroups);
  }

  List<GroupRows> findGroupRows(int worker, Collection<GroupKey> keys) {
    return determinants.stream()
        .flatMap(
            determinant -> selectRows(worker, determinant, keys::contains, (_, _) -> true).stream())
        .toList();
  }

  GroupSummary getSummary(GroupKey key) {
    return summaries.computeIfAbsent(key, this::computeSummary);
  }

  private List<GroupRows> selectRows(
      int worker,
      Determinant determinant,
      Predicate<GroupKey> isRequested,
      BiPredicate<GroupSummary, Row> isSelected) {
    List<GroupRows> selected = new ArrayList<>();
    getGroups(determinant.grouping())
        .forEach((values, rows) -> {
          var key = new GroupKey(determinant.grouping(), values);
          if (isRequested.test(key)) {
            GroupSummary summary = getSummary(key);
            int[] indexes =
                rows.stream()
                    .filter(row -> row.table().equals(tables.get(worker)))
                    .filter(row -> isSelected.test(summary, row))
                    .mapToInt(Row::index)
                    .toArray();
            if (indexes.length > 0) {
              selected.add(new GroupRows(determinant, key, summary, indexes));
            }
          }
        });
    selected.sort(Comparator.comparingInt(group -> group.rows()[0]));
    return selected;
  }

  private GroupSummary computeSummary(GroupKey key) {
    List<Row> rows = getGroups(key.grouping()).getOrDefault(key.values(), List.of());
    return new GroupSummary(
        rows.size(),
        sumWeights(key, rows),
        key.grouping().getValueColumns().stream()
            .map(column -> summarizeColumn(key, rows, column))
            .toList());
  }

  private ColumnSummary summarizeColumn(GroupKey key, List<Row> rows, int column) {
    Map<Value, List<Row>> rowsByValue = new HashMap<>();
    List<Row> nullRows = new ArrayList<>();
    for (Row row : rows) {
      Value value = row.getValue(column);
      (value == null ? nullRows : rowsByValue.computeIfAbsent(value, _ -> new ArrayList<>()))
          .add(row);
    }
    List<ValueTally> tallies = new ArrayList<>();
    rowsByValue.forEach((value, holders) ->
        tallies.add(new ValueTally(value, holders.size(), sumWeights(key, holders))));
    return new ColumnSummary(
        column,
        nullRows.size(),
        sumWeights(key, nullRows),
        tallies.size(),
        tallies.stream()
            .sorted(ValueTally.RANK_ORDER)
            .limit(ColumnSummary.TOP_VALUE_COUNT)
            .toList(),
        findPreferredValue(
            key,
            column,
            value ->
                value.value() == null
                    ? !nullRows.isEmpty()
                    : rowsByValue.containsKey(value.value())));
  }

  private @Nullable PreferredValue findPreferredValue(
      GroupKey key, int column, Predicate<PreferredValue> isHeld) {
    if (tables.getFirst().getRuleSet().preferences().isEmpty()) {
      return null;
    }
    return snapshotGroups
        .computeIfAbsent(key.grouping(), grouping -> groupRows(grouping, true))
        .getOrDefault(key.values(), List.of())
        .stream()
        .map(row ->
            new PreferredValue(
                row.getSnapshotValue(column), row.table().getRecency(row.index(), column)))
        .filter(candidate -> candidate.recency() != Recency.NONE && isHeld.test(candidate))
        .min(PreferredValue.RANK_ORDER)
        .orElse(null);
  }

  private static long sumWeights(GroupKey key, List<Row> rows) {
    return rows.stream()
        .mapToLong(row -> row.table().getWeight(row.index(), key.grouping().getTrusts()))
        .sum();
  }

  private Map<List<Value>, List<Row>> getGroups(Grouping grouping) {
    return currentGroups.computeIfAbsent(grouping, _ -> groupRows(grouping, false));
  }

  private Map<List<Value>, List<Row>> groupRows(Grouping grouping, boolean readsSnapshot) {
    Map<List<Value>, List<Row>> groups = new LinkedHashMap<>();
    for (WorkingTable table : tables) {
      for (int index = 0; index < table.getSnapshot().getRowLimit(); index++) {
        var row = new Row(table, index);
        RowCells cells = readsSnapshot ? row::getSnapshotValue : row::getValue;
        List<Value> key = table.getKey(cells, grouping.getKeyColumns(), grouping.getConditions());
        if (key != null && table.getSnapshot().isLive(index)) {
          groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
        }
      }
    }
    return groups;
  }
}
