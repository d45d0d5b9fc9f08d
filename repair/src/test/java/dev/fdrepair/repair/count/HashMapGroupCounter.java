package dev.fdrepair.repair.count;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.Channel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The executable specification of {@link GroupCounter}, for a single worker. It recounts the table
 * in hash maps after every change, and shares no counting code with the distributed counter.
 */
final class HashMapGroupCounter implements GroupCounter {
  private final WorkingTable table;
  private final Snapshot snapshot;
  private final List<Determinant> determinants;
  private final Map<Grouping, Map<GroupKey, List<Integer>>> currentGroups = new HashMap<>();
  private final Map<Grouping, Map<GroupKey, List<Integer>>> snapshotGroups = new HashMap<>();
  private final Map<GroupKey, GroupSummary> summaries = new HashMap<>();
  private int countedVersion;

  private record SelectedRows(
      Determinant determinant, GroupKey key, GroupSummary summary, int[] rows)
      implements GroupRows {}

  public HashMapGroupCounter(WorkingTable table) {
    this.table = table;
    snapshot = table.getSnapshot();
    determinants = Determinant.listDeterminants(table.getRuleSet());
  }

  @Override
  public List<Determinant> getDeterminants() {
    return determinants;
  }

  @Override
  public void screenSnapshot() {
    determinants.forEach(determinant -> getGroups(determinant.grouping()));
  }

  @Override
  public long getTableRowCount() {
    return snapshot.getLiveRowCount();
  }

  @Override
  public Violations findViolations(
      Collection<Integer> columns, RowSelection selection, Collection<GroupKey> completeGroups) {
    Set<GroupKey> completeKeys = Set.copyOf(completeGroups);
    discardStaleCounts();
    long[] groupCounts = new long[table.getRuleSet().rules().size()];
    List<GroupRows> groups = new ArrayList<>();
    for (Determinant determinant : determinants) {
      List<Rule> rules =
          determinant.rules().stream().filter(rule -> columns.contains(rule.dependent())).toList();
      if (rules.isEmpty()) {
        continue;
      }
      for (GroupKey key : getGroups(determinant.grouping()).keySet()) {
        GroupSummary summary = getSummary(key);
        List<Rule> violatedRules =
            rules.stream().filter(rule -> summary.isViolated(rule.dependent())).toList();
        violatedRules.forEach(rule -> groupCounts[rule.index()]++);
        boolean isComplete = completeKeys.contains(key) || selection.selectsAllRows(summary);
        IntPredicate isSelected = row -> isComplete || isMinority(row, summary, violatedRules);
        if (!violatedRules.isEmpty()) {
          groups.add(selectRows(determinant, key, isSelected));
        }
      }
    }
    return new Violations(
        groupCounts, groups.stream().mapToLong(group -> group.rows().length).sum(), groups);
  }

  @Override
  public void findUnwitnessedGroups(WitnessCriteria criteria, Consumer<GroupKey> consumer) {
    throw new UnsupportedOperationException("HashMapGroupCounter reads no histories");
  }

  @Override
  public void attachChannel(Channel channel) {
    throw new UnsupportedOperationException("HashMapGroupCounter has no exchange");
  }

  @Override
  public ReductionBatch getNextReductions() {
    throw new UnsupportedOperationException("HashMapGroupCounter has no exchange");
  }

  @Override
  public Optional<List<GroupSummary>> lookUpGroupsIfAny(List<GroupKey> keys) {
    discardStaleCounts();
    return keys.isEmpty()
        ? Optional.empty()
        : Optional.of(keys.stream().map(this::getSummary).toList());
  }

  @Override
  public void recheckTable(Runnable concurrentStep, Runnable lastStep) {
    concurrentStep.run();
    lastStep.run();
    for (Rule rule : table.getRuleSet().rules()) {
      if (!rule.isApproximate()
          && findViolations(List.of(rule.dependent()), RowSelection.ALL)
                  .groupCountsByRule()[rule.index()]
              > 0) {
        throw new FdRepairException(
            ErrorCode.ABORTED, "the recheck found a violation of " + rule.text());
      }
    }
  }

  private boolean isExcepted(int row, int column) {
    int batchIndex = snapshot.findBatchIndex(row);
    return snapshot
            .getBatch(batchIndex)
            .getHistory(row - snapshot.getFirstRow(batchIndex))
            .getCell(column)
            .exception()
        != null;
  }

  private boolean hasExceptedInput(int row, Grouping grouping) {
    return Iterables.any(grouping.getKeyColumns(), column -> isExcepted(row, column))
        || Iterables.any(
            grouping.getConditions(), condition -> isExcepted(row, condition.column()));
  }

  private void discardStaleCounts() {
    if (countedVersion != table.getChangeLog().getVersion()) {
      countedVersion = table.getChangeLog().getVersion();
      currentGroups.clear();
      summaries.clear();
    }
  }

  private boolean isMinority(int row, GroupSummary summary, List<Rule> rules) {
    return rules.stream()
        .map(Rule::dependent)
        .anyMatch(column ->
            !isExcepted(row, column) && summary.isMinority(column, table.getValue(row, column)));
  }

  private GroupRows selectRows(Determinant determinant, GroupKey key, IntPredicate isSelected) {
    int[] rows = getRows(key).stream().mapToInt(row -> row).filter(isSelected).toArray();
    return new SelectedRows(determinant, key, getSummary(key), rows);
  }

  private GroupSummary getSummary(GroupKey key) {
    return summaries.computeIfAbsent(key, this::computeSummary);
  }

  private GroupSummary computeSummary(GroupKey key) {
    var columns =
        key.grouping().getValueColumns().stream().map(column -> summarizeColumn(key, column));
    return GroupSummary.of(getRows(key).size(), sumWeights(key, getRows(key)), columns.toList());
  }

  private ColumnSummary summarizeColumn(GroupKey key, int column) {
    Map<@Nullable Value, List<Integer>> rowsByValue = new HashMap<>();
    for (int row : getRows(key)) {
      if (!isExcepted(row, column)) {
        rowsByValue.computeIfAbsent(table.getValue(row, column), _ -> new ArrayList<>()).add(row);
      }
    }
    List<ValueAggregate> aggregates = new ArrayList<>();
    for (Map.Entry<@Nullable Value, List<Integer>> holders : rowsByValue.entrySet()) {
      Value value = holders.getKey();
      if (value != null) {
        List<Integer> rows = holders.getValue();
        aggregates.add(new ValueAggregate(value, rows.size(), sumWeights(key, rows)));
      }
    }
    aggregates.sort(ValueAggregate.RANK_ORDER);
    List<Integer> nullRows = rowsByValue.getOrDefault(null, List.of());
    List<Integer> countedRows = rowsByValue.values().stream().flatMap(List::stream).toList();
    return new ColumnSummary(
        column,
        countedRows.size(),
        sumWeights(key, countedRows),
        nullRows.size(),
        sumWeights(key, nullRows),
        aggregates.size(),
        aggregates.stream().limit(ColumnSummary.TOP_VALUE_COUNT).toList(),
        findPreferredValue(key, column, rowsByValue.keySet()));
  }

  private @Nullable PreferredValue findPreferredValue(
      GroupKey key, int column, Set<@Nullable Value> currentValues) {
    if (table.getRuleSet().preferences().isEmpty() || key.grouping().isReverse()) {
      return null;
    }
    IntFunction<RowCells> snapshotRows = row -> index -> snapshot.getValue(row, index);
    return snapshotGroups
        .computeIfAbsent(key.grouping(), grouping -> groupRows(grouping, snapshotRows))
        .getOrDefault(key, List.of())
        .stream()
        .filter(row -> !isExcepted(row, column))
        .map(row ->
            new PreferredValue(snapshot.getValue(row, column), table.getRecency(row, column)))
        .filter(cell -> cell.recency() != Recency.NONE && currentValues.contains(cell.value()))
        .min(PreferredValue.RANK_ORDER)
        .orElse(null);
  }

  private long sumWeights(GroupKey key, List<Integer> rows) {
    return rows.stream().mapToLong(row -> table.getWeight(row, key.grouping().getTrusts())).sum();
  }

  private List<Integer> getRows(GroupKey key) {
    return getGroups(key.grouping()).getOrDefault(key, List.of());
  }

  private Map<GroupKey, List<Integer>> getGroups(Grouping grouping) {
    return currentGroups.computeIfAbsent(
        grouping, _ -> groupRows(grouping, row -> column -> table.getValue(row, column)));
  }

  /** Returns the groups in order of their first rows. */
  private Map<GroupKey, List<Integer>> groupRows(Grouping grouping, IntFunction<RowCells> rows) {
    Map<GroupKey, List<Integer>> groups = new LinkedHashMap<>();
    for (int row = 0; row < snapshot.getRowLimit(); row++) {
      List<Value> key =
          table.getKey(rows.apply(row), grouping.getKeyColumns(), grouping.getConditions());
      if (key != null
          && snapshot.isLive(row)
          && !hasExceptedInput(row, grouping)
          && (!grouping.isReverse()
              || (table.getKey(rows.apply(row), grouping.getValueColumns(), List.of()) != null
                  && !isExcepted(row, grouping.getValueColumns().getFirst())))) {
        groups.computeIfAbsent(new GroupKey(grouping, key), _ -> new ArrayList<>()).add(row);
      }
    }
    return groups;
  }
}
