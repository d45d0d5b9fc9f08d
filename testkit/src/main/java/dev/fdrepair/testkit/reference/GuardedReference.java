package dev.fdrepair.testkit.reference;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.RewriteCause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The class stage of policy {@code guarded}. An iteration decides first and writes afterwards. */
final class GuardedReference {
  private static final int EXTRA_VOTING_ITERATIONS = 6;
  private static final int MAX_STALLED_ITERATIONS = 4;
  private static final Cutoff CUTOFF_AFTER_COMPLETE_INFERENCE = new Cutoff(1, 300);
  private static final Cutoff CUTOFF_AFTER_PARTIAL_INFERENCE = new Cutoff(3, 10_000);
  private static final int MAX_ROW_COUNT_FOR_FREQUENCIES = 1_000_000;
  private static final long INFEASIBLE_COST = Integer.MAX_VALUE;

  private final ReferenceTable table;
  private final BitSet idleRows = new BitSet();
  private final Set<Cell> votedCells = new HashSet<>();
  private final Set<Cell> detachedCells = new HashSet<>();
  private Iteration iteration;

  private record Cutoff(int minIterations, int groupRatio) {}

  private record Cell(int row, int column) {}

  private record Write(Cell cell, @Nullable Value value, RewriteCause cause) {}

  GuardedReference(ReferenceTable table) {
    this.table = table;
    iteration = new Iteration(table, table.rows().size() <= MAX_ROW_COUNT_FOR_FREQUENCIES);
  }

  void repairTable(long initialGroupCount, boolean isInferenceComplete) {
    runVotingIterations(
        initialGroupCount,
        isInferenceComplete ? CUTOFF_AFTER_COMPLETE_INFERENCE : CUTOFF_AFTER_PARTIAL_INFERENCE);
    List<Rule> rigidRules = table.rules().stream().filter(table::isRigid).toList();
    while (isViolated()) {
      if (rigidRules.stream().anyMatch(table::isViolated)) {
        new MergeReference(table)
            .sweepColumns(
                rigidRules, (row, column) -> detachedCells.contains(new Cell(row, column)));
        iteration = new Iteration(table, false);
      } else {
        runIteration(this::detachRow);
      }
    }
  }

  private void runVotingIterations(long initialGroupCount, Cutoff cutoff) {
    long limit =
        table.rules().stream().map(Rule::dependent).distinct().count() + EXTRA_VOTING_ITERATIONS;

    for (int i = 0, stalledCount = 0; i < limit && stalledCount < MAX_STALLED_ITERATIONS; i++) {
      List<Long> groupCounts = countViolatingGroups();
      long groupCount = groupCounts.stream().mapToLong(count -> count).sum();
      if (groupCount
          <= (i < cutoff.minIterations() ? 0 : initialGroupCount / cutoff.groupRatio())) {
        return;
      }
      runIteration(this::decideRow);
      stalledCount = groupCounts.equals(countViolatingGroups()) ? stalledCount + 1 : 0;
    }
  }

  private void runIteration(Function<Integer, List<Write>> decision) {
    for (Write write : table.rows().stream().map(decision).flatMap(List::stream).toList()) {
      table
          .cells()
          .setValue(write.cell().row(), write.cell().column(), write.value(), write.cause());
      if (write.cause().reason() == RewriteReason.DETACH) {
        detachedCells.add(write.cell());
      } else {
        votedCells.add(write.cell());
      }
    }
    iteration = new Iteration(table, false);
  }

  private List<Write> decideRow(int row) {

    List<Write> writes = new ArrayList<>();
    Map<Integer, Write> nulls = new TreeMap<>();
    for (int column : iteration.findLosingColumns(row)) {
      var cell = new Cell(row, column);
      List<Group> groups = findBindingGroups(cell, !idleRows.get(row));
      Value value = table.getValue(row, column);
      Optional<Group> cheapest =
          groups.stream()
              .min(
                  Comparator.comparingLong(
                      group -> getCost(cell, groups, iteration.getWinner(group))));
      if (!isFixed(cell) && cheapest.isPresent() && !iteration.hasWinner(cheapest.get(), value)) {
        Group group = cheapest.get();
        value = iteration.getWinner(group);
        writes.add(
            new Write(
                cell,
                value,
                ReferenceTable.createCause(
                    ClassIds.forGroup(group.rule, group.key, value),
                    group.rule,
                    RewriteReason.VOTE)));
      }
      leaveConflictingGroups(row, groups, value, nulls);
    }
    writes.addAll(nulls.values());
    idleRows.set(row, writes.isEmpty() && !iteration.findDisputedColumns(row).isEmpty());
    return writes;
  }

  private List<Write> detachRow(int row) {
    Map<Integer, Write> nulls = new TreeMap<>();
    for (int column : iteration.findLosingColumns(row)) {
      leaveConflictingGroups(
          row, iteration.getGroups(row, column), table.getValue(row, column), nulls);
    }
    return List.copyOf(nulls.values());
  }

  /** Returns no group if the losing cell must wait for a later iteration. */
  private List<Group> findBindingGroups(Cell cell, boolean mayWait) {
    List<Integer> losingColumns = iteration.findLosingColumns(cell.row());
    Value value = table.getValue(cell.row(), cell.column());
    List<Group> groups = new ArrayList<>(iteration.getGroups(cell.row(), cell.column()));
    boolean deferred =
        losingColumns.stream()
            .anyMatch(other ->
                table.graph().hasPath(other, cell.column())
                    && iteration.isDecidedBefore(cell.row(), other, cell.column()));
    if (deferred
        || (mayWait
            && groups.stream()
                .anyMatch(group ->
                    !iteration.hasWinner(group, value) && iteration.isProvisional(group)))) {
      return List.of();
    }
    groups.removeIf(group ->
        iteration.hasWinner(group, value)
            && !Collections.disjoint(table.graph().getInputs(group.rule), losingColumns));
    Value strongestWinner = iteration.getWinner(groups.getFirst());
    groups.removeIf(group ->
        mayWait && !iteration.hasWinner(group, strongestWinner) && iteration.isCheapToMerge(group));
    return groups;
  }

  private long getCost(Cell cell, List<Group> groups, @Nullable Value value) {
    int rewriteCost = Objects.equals(table.getValue(cell.row(), cell.column()), value) ? 0 : 1;
    return rewriteCost + leaveConflictingGroups(cell.row(), groups, value, new TreeMap<>());
  }

  /** Adds the necessary writes to {@code nulls}, by column, and returns their cost. */
  @CanIgnoreReturnValue
  private long leaveConflictingGroups(
      int row, List<Group> groups, @Nullable Value value, Map<Integer, Write> nulls) {
    long cost = 0;
    for (Group group : groups) {
      if (!iteration.hasWinner(group, value)) {
        cost +=
            table.isRigid(group.rule)
                ? INFEASIBLE_COST
                : leaveGroup(row, group.rule, group.rule, nulls);
      }
    }
    return cost;
  }

  private long leaveGroup(int row, Rule rule, Rule conflict, Map<Integer, Write> nulls) {
    int column = chooseDetachColumn(rule);
    if (nulls.containsKey(column)) {
      return 0;
    }
    long classId = ClassIds.forRow(table.cells().hashPrimaryKey(row), column, null);
    nulls.put(
        column,
        new Write(
            new Cell(row, column),
            null,
            ReferenceTable.createCause(classId, conflict, RewriteReason.DETACH)));
    long cost = 1;
    for (Group upstream : iteration.getGroups(row, column)) {
      if (upstream.leader != null) {
        cost +=
            table.isRigid(upstream.rule)
                ? upstream.rows.size() - 1
                : leaveGroup(row, upstream.rule, conflict, nulls);
      }
    }
    return cost;
  }

  private int chooseDetachColumn(Rule rule) {
    RuleGraph graph = table.graph();
    int columnCount = table.cells().getSchema().getColumnCount();
    return graph.getInputs(rule).stream()
        .filter(input -> !table.isProtected(input))
        .min(
            Comparator.<Integer>comparingLong(
                    input -> graph.getUpstreamRules(input).stream().filter(table::isRigid).count())
                .thenComparingLong(input ->
                    IntStream.range(0, columnCount)
                        .filter(other -> graph.hasPath(other, input))
                        .count())
                .thenComparing(input -> !rule.determinant().contains(input)))
        .orElseThrow();
  }

  private boolean isFixed(Cell cell) {
    return table.isProtected(cell.column())
        || detachedCells.contains(cell)
        || votedCells.contains(cell);
  }

  private boolean isViolated() {
    return table.rules().stream().anyMatch(table::isViolated);
  }

  private List<Long> countViolatingGroups() {
    return table.rules().stream().map(table::countViolatingGroups).toList();
  }
}
