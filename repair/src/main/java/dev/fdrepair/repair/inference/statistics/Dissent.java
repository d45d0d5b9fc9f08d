package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This worker's cells that differ from the undisputed value of one of their groups. The groups of
 * suspected placeholders, in which nearly every cell does, are listed separately and their cells
 * are not read.
 */
public final class Dissent {
  private static final int GROUPS_PER_TASK = 1024;

  /** A cell that dissents under one rule. */
  public record Cell(int row, @Nullable Value value, Rule rule, GroupRows group) {
    /** Whether the cell differs from its group's most frequent non-NULL value. */
    public boolean isProbableError() {
      return !getTopValue().equals(value);
    }

    Value getTopValue() {
      return group.summary().getColumn(rule.dependent()).topValues().getFirst().value();
    }
  }

  private final List<Cell> cells;
  private final List<GroupRows> placeholderGroups;

  private Dissent(List<Cell> cells, List<GroupRows> placeholderGroups) {
    this.placeholderGroups = placeholderGroups;
    this.cells = cells;
  }

  /** Finds the dissenting cells among the rows of {@code groups}. */
  public static Dissent collectCells(
      WorkingTable table, List<GroupRows> groups, Scheduler scheduler) {
    List<List<GroupRows>> slices = Lists.partition(groups, GROUPS_PER_TASK);
    var parts = new Dissent[slices.size()];
    scheduler.runInParallel(
        parts.length, index -> parts[index] = collectSlice(table, slices.get(index)));
    return new Dissent(
        Arrays.stream(parts).flatMap(part -> part.cells.stream()).toList(),
        Arrays.stream(parts).flatMap(part -> part.placeholderGroups.stream()).toList());
  }

  private static Dissent collectSlice(WorkingTable table, List<GroupRows> groups) {
    var dissent = new Dissent(new ArrayList<>(), new ArrayList<>());
    for (GroupRows group : groups) {
      if (PlaceholderDetector.isPlaceholder(group.key(), group.summary())) {
        dissent.placeholderGroups.add(group);
      } else {
        group.determinant().rules().forEach(rule -> dissent.addCells(table, group, rule));
      }
    }
    return dissent;
  }

  public List<GroupRows> getPlaceholderGroups() {
    return placeholderGroups;
  }

  public List<Cell> getCells() {
    return cells;
  }

  /** Returns the cells that dissent under a rule that satisfies {@code predicate}. */
  public Dissent filterByRule(Predicate<Rule> predicate) {
    return new Dissent(
        cells.stream().filter(cell -> predicate.test(cell.rule())).toList(),
        placeholderGroups.stream()
            .filter(
                group -> PlaceholderDetector.listDispersedRules(group).stream().anyMatch(predicate))
            .toList());
  }

  /** Returns the rows that have a dissenting cell. */
  public BitSet getRows() {
    var rows = new BitSet();
    cells.forEach(cell -> rows.set(cell.row()));
    return rows;
  }

  private void addCells(WorkingTable table, GroupRows group, Rule rule) {
    if (group.summary().isViolated(rule.dependent())) {
      for (int row : group.rows()) {
        Value value = table.getValue(row, rule.dependent());
        if (group.summary().isDissenting(rule.dependent(), value)) {
          cells.add(new Cell(row, value, rule, group));
        }
      }
    }
  }

  static long packCell(int row, int column) {
    return ((long) row << Integer.SIZE) | column;
  }
}
