package dev.fdrepair.testkit.reference;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups of two or more rows at the start of an iteration, and the outcome of their votes. */
final class Iteration {
  private static final Comparator<Group> STRONGEST_FIRST =
      Comparator.<Group>comparingLong(group -> group.recency)
          .thenComparingLong(group -> group.support)
          .thenComparingInt(group -> group.rows.size())
          .reversed()
          .thenComparingInt(group -> group.rule.index());

  private final ReferenceTable table;
  private final boolean countsFrequencies;
  private final Map<Integer, List<Group>> groupsByRow = new TreeMap<>();
  private final Map<Group, Optional<Value>> winners = new HashMap<>();

  Iteration(ReferenceTable table, boolean countsFrequencies) {
    this.table = table;
    this.countsFrequencies = countsFrequencies;
    for (Rule rule : table.rules()) {
      Map<List<Value>, List<Integer>> snapshotGroups = table.groupSnapshotRows(rule);
      for (List<Integer> rows : table.groupRows(rule).values()) {
        if (rows.size() > 1) {
          var group = new Group(table, rule, rows, snapshotGroups);
          rows.forEach(row -> groupsByRow.computeIfAbsent(row, _ -> new ArrayList<>()).add(group));
        }
      }
    }
  }

  /** Returns the groups in which the cell is the dependent, strongest first. */
  List<Group> getGroups(int row, int column) {
    return streamGroups(row)
        .filter(group -> group.rule.dependent() == column)
        .sorted(STRONGEST_FIRST)
        .toList();
  }

  @Nullable Value getWinner(Group group) {
    return group.tied ? winners.computeIfAbsent(group, this::breakTie).orElseThrow() : group.leader;
  }

  boolean hasWinner(Group group, @Nullable Value value) {
    return Objects.equals(getWinner(group), value);
  }

  List<Integer> findDisputedColumns(int row) {
    return findColumns(row, group -> !isConfirmed(row, group));
  }

  List<Integer> findLosingColumns(int row) {
    return findColumns(row, group -> !hasWinner(group, getDependent(row, group)));
  }

  boolean isDecidedBefore(int row, int first, int second) {
    int difference = getEvidence(row, first) - getEvidence(row, second);
    return table.graph().isStrictlyUpstream(first, second)
        || difference < 0
        || (difference == 0 && first < second);
  }

  boolean isProvisional(Group group) {
    long withdrawnWeight =
        sumWeights(group, row -> isConfirmed(row, group) && isWithdrawn(row, group));
    return group.recency == Recency.NONE
        && withdrawnWeight > 0
        && group.support - withdrawnWeight <= group.runnerUpWeight;
  }

  boolean isCheapToMerge(Group group) {
    return group.support
        <= sumWeights(
            group,
            row -> {
              Group strongest = getGroups(row, group.rule.dependent()).getFirst();
              return !strongest.equals(group) && !group.confirmsValue(strongest.leader);
            });
  }

  private Optional<Value> breakTie(Group group) {
    return group.rows.stream()
        .filter(row -> isNominee(row, group))
        .min(
            Comparator.<Integer, Boolean>comparing(row -> isWithdrawn(row, group))
                .thenComparingInt(row -> -getEvidence(row, group.rule.dependent()))
                .thenComparingLong(
                    row -> streamGroups(row).filter(other -> !isConfirmed(row, other)).count())
                .thenComparingLong(row -> -countFrequency(row, group))
                .thenComparingLong(table.cells()::hashPrimaryKey))
        .map(row -> getDependent(row, group));
  }

  /** A tied value competes if it is among the top values, or if one row has all its weight. */
  private boolean isNominee(int row, Group group) {
    Value value = getDependent(row, group);
    return value != null
        && group.getWeight(value) == group.support
        && (table.cells().getWeight(row) == group.support
            || group.values.indexOf(value) < ColumnSummary.TOP_VALUE_COUNT);
  }

  private long countFrequency(int row, Group group) {
    Value value = Objects.requireNonNull(getDependent(row, group));
    if (!countsFrequencies
        || !table.graph().getDownstreamRules(group.rule.dependent()).isEmpty()
        || group.values.size() > ColumnSummary.TOP_VALUE_COUNT
        || table.cells().isIgnored(group.rule.dependent(), value)) {
      return 0;
    }
    return table.rows().stream().filter(other -> value.equals(getDependent(other, group))).count();
  }

  private boolean isWithdrawn(int row, Group group) {
    List<Integer> disputedColumns = findDisputedColumns(row);
    int column = group.rule.dependent();
    return table.graph().getInputs(group.rule).stream()
        .filter(disputedColumns::contains)
        .anyMatch(
            input -> !disputedColumns.contains(column) || isDecidedBefore(row, input, column));
  }

  private int getEvidence(int row, int column) {
    return Stream.concat(
            getGroups(row, column).stream(),
            streamGroups(row).filter(group -> table.graph().getInputs(group.rule).contains(column)))
        .mapToInt(group -> isConfirmed(row, group) ? 1 : -1)
        .sum();
  }

  private boolean isConfirmed(int row, Group group) {
    return group.confirmsValue(getDependent(row, group));
  }

  private List<Integer> findColumns(int row, Predicate<Group> filter) {
    return streamGroups(row)
        .filter(filter)
        .map(group -> group.rule.dependent())
        .distinct()
        .sorted()
        .toList();
  }

  private long sumWeights(Group group, Predicate<Integer> filter) {
    return group.rows.stream().filter(filter).mapToLong(table.cells()::getWeight).sum();
  }

  private Stream<Group> streamGroups(int row) {
    return groupsByRow.getOrDefault(row, List.of()).stream();
  }

  private @Nullable Value getDependent(int row, Group group) {
    return table.getValue(row, group.rule.dependent());
  }
}
