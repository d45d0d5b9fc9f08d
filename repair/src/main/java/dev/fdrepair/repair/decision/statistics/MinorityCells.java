package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * This worker's cells that lack the majority value of one of their groups, in flat arrays. An
 * <em>entry</em> is one cell under one rule; a row's entries are adjacent. Immutable.
 */
public final class MinorityCells {
  private static final int GROUPS_PER_TASK = 1024;

  private static final int ROWS_PER_TASK = 2048;

  /**
   * An entry in the lists of the tasks, in their concatenation and its order, and in the result.
   */
  private static final long BYTES_PER_ENTRY = 56;

  private final RuleIndex rules;
  private final WorkingTable table;
  private final Scheduler scheduler;
  private final List<GroupRows> groups;
  private final int[] groupIndexes;
  private final int[] columns;
  private final int[] rowsByEntry;

  /** The distinct rows, ascending, and the first entry of each. */
  private final IntArrayList rows = new IntArrayList();

  private final IntArrayList firstEntries = new IntArrayList();

  /** The cells that one task has found, in the order of their groups. */
  private record Chunk(IntArrayList rows, IntArrayList groupIndexes, IntArrayList columns) {
    Chunk() {
      this(new IntArrayList(), new IntArrayList(), new IntArrayList());
    }
  }

  /** Reads the violated columns of the selected rows of {@code groups}. */
  public MinorityCells(
      RuleIndex rules, List<GroupRows> groups, Scheduler scheduler, MemoryAccount memory) {
    this(rules, groups, new BitSet(), scheduler, memory);
  }

  /** Omits the groups whose index is in {@code omittedIndexes}. */
  public MinorityCells(
      RuleIndex rules,
      List<GroupRows> groups,
      BitSet omittedIndexes,
      Scheduler scheduler,
      MemoryAccount memory) {
    this.rules = rules;
    table = rules.getTable();
    this.scheduler = scheduler;
    this.groups = groups;
    var all = new Chunk();
    List<Integer> starts =
        IntStream.range(0, Math.ceilDiv(groups.size(), GROUPS_PER_TASK))
            .mapToObj(task -> task * GROUPS_PER_TASK)
            .toList();
    for (Chunk chunk :
        scheduler.mapInParallel(starts, start -> readChunk(start, omittedIndexes, memory))) {
      all.rows.addAll(chunk.rows);
      all.groupIndexes.addAll(chunk.groupIndexes);
      all.columns.addAll(chunk.columns);
    }
    RowOrder order = RowOrder.sortRows(all.rows.toIntArray());
    rowsByEntry = order.rows();
    groupIndexes = new int[all.rows.size()];
    columns = new int[groupIndexes.length];
    for (int entry = 0; entry < groupIndexes.length; entry++) {
      int index = order.originalIndexes()[entry];
      groupIndexes[entry] = all.groupIndexes.getInt(index);
      columns[entry] = all.columns.getInt(index);
      if (rows.isEmpty() || rows.topInt() != order.rows()[entry]) {
        rows.add(order.rows()[entry]);
        firstEntries.add(entry);
      }
    }
    firstEntries.add(groupIndexes.length);
    memory.releaseBytes((BYTES_PER_ENTRY - 5L * Integer.BYTES) * groupIndexes.length);
  }

  /** Applies {@code function} to the positions of all rows in several arrays, on all cores. */
  <T> List<T> mapPositions(Function<int[], T> function) {
    return scheduler.mapInParallel(
        IntStream.range(0, Math.ceilDiv(rows.size(), ROWS_PER_TASK)).boxed().toList(),
        task ->
            function.apply(
                IntStream.range(task * ROWS_PER_TASK, rows.size()).limit(ROWS_PER_TASK).toArray()));
  }

  /** Returns the position of a row of the working table, which is negative if it has no entry. */
  public int findPosition(int row) {
    return Arrays.binarySearch(rows.elements(), 0, rows.size(), row);
  }

  public int getRowCount() {
    return rows.size();
  }

  /** Returns the working table's index of the row at {@code position}. */
  public int getRow(int position) {
    return rows.getInt(position);
  }

  /**
   * Returns the first entry of the row at {@code position}; for the row count, the number of
   * entries.
   */
  public int getFirstEntry(int position) {
    return firstEntries.getInt(position);
  }

  /** Returns the working table's index of the row of {@code entry}. */
  public int getRowOfEntry(int entry) {
    return rowsByEntry[entry];
  }

  public GroupRows getGroup(int entry) {
    return groups.get(groupIndexes[entry]);
  }

  /** Whether {@code entry}, which is not the first of its row, has the previous one's group. */
  public boolean continuesGroup(int entry) {
    return groupIndexes[entry] == groupIndexes[entry - 1];
  }

  /** Adds one entry for each group of the row at {@code position} to {@code entries}. */
  void addFirstEntriesOfGroups(int position, IntArrayList entries) {
    int start = getFirstEntry(position);
    for (int entry = start; entry < getFirstEntry(position + 1); entry++) {
      if (entry == start || !continuesGroup(entry)) {
        entries.add(entry);
      }
    }
  }

  public int getColumn(int entry) {
    return columns[entry];
  }

  /** Returns the minority columns of the row at {@code position}. */
  public BitSet getColumns(int position) {
    var result = new BitSet();
    for (int entry = getFirstEntry(position); entry < getFirstEntry(position + 1); entry++) {
      result.set(columns[entry]);
    }
    return result;
  }

  /** Returns the minority columns of any row of the working table. */
  public BitSet findColumns(int row) {
    int position = findPosition(row);
    return position < 0 ? new BitSet() : getColumns(position);
  }

  private Chunk readChunk(int start, BitSet omittedIndexes, MemoryAccount memory) {
    var chunk = new Chunk();
    for (int index = start; index < Math.min(groups.size(), start + GROUPS_PER_TASK); index++) {
      if (omittedIndexes.get(index)) {
        continue;
      }
      GroupRows group = groups.get(index);
      GroupSummary summary = group.summary();
      int[] groupRows = group.rows();
      int determinant = group.determinant().index();
      // Only then may a selected row have the majority value of a violated column.
      boolean needsTest = summary.hasSeveralViolatedColumns() || summary.hasDispersedColumn();
      for (int column : rules.getDependents(determinant)) {
        boolean requiresDecision = rules.requiresDecision(determinant, column, summary);
        for (int i = 0; requiresDecision && i < groupRows.length; i++) {
          if (!needsTest || summary.isMinority(column, table.getValue(groupRows[i], column))) {
            chunk.rows.add(groupRows[i]);
            chunk.groupIndexes.add(index);
            chunk.columns.add(column);
          }
        }
      }
    }
    memory.reserveBytes(BYTES_PER_ENTRY * chunk.rows.size());
    return chunk;
  }
}
