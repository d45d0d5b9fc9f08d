package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.check.ReferenceMismatches;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the rows that contradict a reference table, whose groups the count sees as uniform. */
final class ReferenceViolations {
  private record SelectedRows(
      Determinant determinant, GroupKey key, GroupSummary summary, int[] rows)
      implements GroupRows {}

  private final WorkingTable table;
  private final GroupCounter counter;
  private final List<Determinant> determinants;

  /** A superset of the snapshot's rows that contradict a reference table. */
  private final BitSet snapshotRows = new BitSet();

  ReferenceViolations(WorkingTable table, GroupCounter counter) {
    this.table = table;
    this.counter = counter;
    determinants =
        counter.getDeterminants().stream()
            .filter(determinant ->
                determinant.rules().stream().anyMatch(rule -> rule.referenceTable() != null))
            .toList();
    Snapshot snapshot = table.getSnapshot();
    for (Rule rule : table.getRuleSet().rules()) {
      for (int batch = 0;
          rule.referenceTable() != null && batch < snapshot.getBatchCount();
          batch++) {
        int firstRow = snapshot.getFirstRow(batch);
        ReferenceMismatches.findRows(snapshot.getBatch(batch), table.getRuleSet(), rule).stream()
            .forEach(row -> snapshotRows.set(firstRow + row));
      }
    }
  }

  /**
   * Returns {@code groups} together with the rows that contradict a reference table now.
   * Collective.
   */
  List<GroupRows> addViolations(List<GroupRows> groups) {
    if (determinants.isEmpty()) {
      return groups;
    }
    Map<GroupKey, Set<Integer>> rowsByKey = findRows();
    List<GroupRows> combined = new ArrayList<>();
    for (GroupRows group : groups) {
      Set<Integer> rows = rowsByKey.get(group.key());
      if (rows == null) {
        combined.add(group);
      } else {
        rows.addAll(Ints.asList(group.rows()));
      }
    }
    Iterator<GroupSummary> summaries =
        counter.lookUpGroups(List.copyOf(rowsByKey.keySet())).iterator();
    rowsByKey.forEach((key, rows) ->
        combined.add(
            new SelectedRows(
                Iterables.find(
                    determinants, determinant -> determinant.grouping().equals(key.grouping())),
                key,
                summaries.next(),
                Ints.toArray(rows))));
    combined.sort(Comparator.comparingInt(group -> group.determinant().index()));
    return combined;
  }

  private Map<GroupKey, Set<Integer>> findRows() {
    Map<GroupKey, Set<Integer>> rowsByKey = new LinkedHashMap<>();
    for (Determinant determinant : determinants) {
      var columns = new BitSet();
      determinant.rules().forEach(rule -> rule.listColumns().forEach(columns::set));
      IntStream.concat(
              snapshotRows.stream(),
              Arrays.stream(
                  table.getChangeLog().findChangedRows(columns, ChangeLog.SNAPSHOT_VERSION)))
          .forEach(row -> {
            Grouping grouping = determinant.grouping();
            List<Value> key = table.getKey(row, grouping.getKeyColumns(), grouping.getConditions());
            if (key != null
                && Iterables.any(
                    determinant.rules(), rule -> contradictsReference(row, rule, key))) {
              rowsByKey.computeIfAbsent(new GroupKey(grouping, key), _ -> new TreeSet<>()).add(row);
            }
          });
    }
    return rowsByKey;
  }

  private boolean contradictsReference(int row, Rule rule, List<Value> key) {
    Value reference = table.getRuleSet().findReferenceValue(rule, key);
    return reference != null
        && !reference.equals(table.getValue(row, rule.dependent()))
        && Iterables.all(
            rule.listColumns(),
            column -> table.getSnapshot().getHistory(row).getCell(column).exception() == null);
  }
}
