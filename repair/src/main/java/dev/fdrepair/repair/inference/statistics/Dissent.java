package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.table.CellBatch;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This worker's cells that differ from the undisputed value of one of their groups. A cell has one
 * <em>entry</em> for each rule under which it dissents. The entries are ordered by row and then by
 * error type. Immutable.
 *
 * <p>The groups of suspected placeholders, in which nearly every cell dissents, are listed
 * separately and their cells are not read.
 */
public final class Dissent {
  private static final int GROUPS_PER_TASK = 1024;
  private static final List<ErrorType> TYPES = List.of(ErrorType.values());
  private static final int RULE_BITS = 30;

  private final List<Rule> rules;

  /**
   * From the high bits: the row, an index into {@link #TYPES} or else its size, and the rule index.
   */
  private final long[] entries;

  private final List<GroupRows> placeholderGroups;

  private Dissent(List<Rule> rules, long[] entries, List<GroupRows> placeholderGroups) {
    this.rules = rules;
    this.entries = entries;
    this.placeholderGroups = placeholderGroups;
  }

  /** Finds the dissenting cells among the rows of {@code groups}. */
  public static Dissent collectCells(
      WorkingTable table, List<GroupRows> groups, Scheduler scheduler) {
    List<Dissent> parts =
        scheduler.mapInParallel(
            Lists.partition(groups, GROUPS_PER_TASK), slice -> collectSlice(table, slice));
    long[] entries = Longs.concat(parts.stream().map(part -> part.entries).toArray(long[][]::new));
    Arrays.sort(entries);
    return new Dissent(
        table.getRuleSet().rules(),
        entries,
        parts.stream().flatMap(part -> part.placeholderGroups.stream()).toList());
  }

  public List<GroupRows> getPlaceholderGroups() {
    return placeholderGroups;
  }

  /** Returns the entries and placeholder groups of the rules that satisfy {@code predicate}. */
  public Dissent filterByRule(Predicate<Rule> predicate) {
    if (rules.stream().allMatch(predicate)) {
      return this;
    }
    return new Dissent(
        rules,
        IntStream.range(0, entries.length)
            .filter(entry -> predicate.test(getRule(entry)))
            .mapToLong(entry -> entries[entry])
            .toArray(),
        placeholderGroups.stream()
            .filter(
                group -> PlaceholderDetector.listDispersedRules(group).stream().anyMatch(predicate))
            .toList());
  }

  /** Returns the rows that have a dissenting cell, ascending. */
  public int[] listRows() {
    return IntStream.range(0, entries.length)
        .filter(entry -> entry == 0 || getRow(entry) != getRow(entry - 1))
        .map(this::getRow)
        .toArray();
  }

  /** Returns the row of each entry that has an error type, ascending. */
  public int[] listErrorRows() {
    return IntStream.range(0, entries.length)
        .filter(entry -> getErrorType(entry) != null)
        .map(this::getRow)
        .toArray();
  }

  int getEntryCount() {
    return entries.length;
  }

  int getRow(int entry) {
    return (int) (entries[entry] >>> Integer.SIZE);
  }

  Rule getRule(int entry) {
    return rules.get((int) entries[entry] & ((1 << RULE_BITS) - 1));
  }

  /** Returns null if the cell holds its group's most frequent non-NULL value. */
  @Nullable ErrorType getErrorType(int entry) {
    int typeIndex = (int) entries[entry] >>> RULE_BITS;
    return typeIndex < TYPES.size() ? TYPES.get(typeIndex) : null;
  }

  /** Returns the columns in which {@code row} dissents. */
  BitSet findColumns(int row) {
    int position = Arrays.binarySearch(entries, (long) row << Integer.SIZE);
    var columns = new BitSet();
    for (int entry = position < 0 ? -position - 1 : position;
        entry < entries.length && getRow(entry) == row;
        entry++) {
      columns.set(getRule(entry).dependent());
    }
    return columns;
  }

  private static Dissent collectSlice(WorkingTable table, List<GroupRows> groups) {
    var entries = new LongArrayList();
    var cells = new CellBatch(table);
    List<GroupRows> placeholderGroups = new ArrayList<>();
    for (GroupRows group : groups) {
      GroupSummary summary = group.summary();
      if (PlaceholderDetector.isPlaceholder(group.determinant(), summary)) {
        placeholderGroups.add(group);
        continue;
      }
      for (Rule rule : group.determinant().rules()) {
        if (summary.isViolated(rule.dependent())) {
          queueCells(cells, group.rows(), summary, rule, entries);
        }
      }
    }
    cells.readCells();
    entries.unstableSort(null);
    return new Dissent(table.getRuleSet().rules(), entries.toLongArray(), placeholderGroups);
  }

  private static void queueCells(
      CellBatch cells, int[] rows, GroupSummary summary, Rule rule, LongArrayList entries) {
    ColumnSummary counts = summary.decodeColumn(rule.dependent());
    Value topValue = counts.topValues().getFirst().value();
    for (int row : rows) {
      cells.addCell(
          row,
          rule.dependent(),
          value -> {
            if (!counts.isUndisputed(value, summary.weight())) {
              entries.add(packEntry(row, rule, value, topValue));
            }
          });
    }
  }

  private static long packEntry(int row, Rule rule, @Nullable Value value, Value topValue) {
    long typeIndex =
        topValue.equals(value)
            ? TYPES.size()
            : TYPES.indexOf(ErrorType.classifyError(value, topValue));
    return ((long) row << Integer.SIZE) | (typeIndex << RULE_BITS) | rule.index();
  }
}
