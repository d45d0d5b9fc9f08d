package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.check.ReferenceMismatches;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowLists;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds the rows that contradict a reference table, whose groups the count sees as uniform. */
final class ReferenceViolations {
  private record ReferenceGroup(
      Determinant determinant, GroupKey key, GroupSummary summary, int[] rows)
      implements GroupRows {}

  /** A group's key, summary and list of rows, and its entry in a map. */
  private static final long BYTES_PER_GROUP = 400;

  /** A row in a growing list, and in the sorted copy of that list. */
  private static final long BYTES_PER_ROW = 16;

  private final WorkingTable table;
  private final GroupCounter counter;
  private final List<Determinant> determinants;

  /** Holds the groups that the latest call has returned. */
  private final MemoryAccount memory;

  /** A superset of the snapshot's rows that contradict a reference table. */
  private final BitSet snapshotRows;

  private ReferenceViolations(EngineContext context, BitSet snapshotRows) {
    this.snapshotRows = snapshotRows;
    table = context.getTable();
    counter = context.counter();
    memory = context.memory().openChild();
    determinants =
        counter.getDeterminants().stream()
            .filter(determinant ->
                determinant.rules().stream().anyMatch(table.getRuleSet()::hasPrescribedValues))
            .toList();
  }

  static ReferenceViolations scanSnapshot(EngineContext context) {
    WorkingTable table = context.getTable();
    var snapshotRows = new BitSet();
    Snapshot snapshot = table.getSnapshot();
    for (Rule rule : table.getRuleSet().rules()) {
      for (int batch = 0;
          table.getRuleSet().hasPrescribedValues(rule) && batch < snapshot.getBatchCount();
          batch++) {
        int firstRow = snapshot.getFirstRow(batch);
        ReferenceMismatches.findRows(snapshot.getBatch(batch), table.getRuleSet(), rule).stream()
            .forEach(row -> snapshotRows.set(firstRow + row));
      }
    }
    return new ReferenceViolations(context, snapshotRows);
  }

  /**
   * Returns {@code groups} together with the rows that contradict a reference table now.
   * Collective.
   */
  List<GroupRows> addViolations(List<GroupRows> groups) {
    if (determinants.isEmpty()) {
      return groups;
    }
    memory.resizeTo(0);
    Map<GroupKey, IntArrayList> rowsByKey = findRows();
    List<GroupRows> combined = new ArrayList<>();
    for (GroupRows group : groups) {
      IntArrayList rows = rowsByKey.get(group.key());
      if (rows == null) {
        combined.add(group);
      } else {
        int[] selectedRows = group.rows();
        memory.reserveBytes(BYTES_PER_ROW * selectedRows.length);
        rows.addElements(rows.size(), selectedRows);
      }
    }
    rowsByKey.values().forEach(RowLists::sortDistinct);
    Iterator<GroupSummary> summaries =
        counter.lookUpGroups(List.copyOf(rowsByKey.keySet())).iterator();
    rowsByKey.forEach((key, rows) ->
        combined.add(
            new ReferenceGroup(
                Iterables.find(
                    determinants, determinant -> determinant.grouping().equals(key.grouping())),
                key,
                summaries.next(),
                rows.toIntArray())));
    combined.sort(Comparator.comparingInt(group -> group.determinant().index()));
    return combined;
  }

  private IntArrayList createRowList(GroupKey key) {
    memory.reserveBytes(BYTES_PER_GROUP + key.values().stream().mapToInt(Value::getLength).sum());
    return new IntArrayList(1);
  }

  private Map<GroupKey, IntArrayList> findRows() {
    Map<GroupKey, IntArrayList> rowsByKey = new LinkedHashMap<>();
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
              memory.reserveBytes(BYTES_PER_ROW);
              rowsByKey.computeIfAbsent(new GroupKey(grouping, key), this::createRowList).add(row);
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
