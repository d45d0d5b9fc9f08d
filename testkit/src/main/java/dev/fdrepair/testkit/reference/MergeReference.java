package dev.fdrepair.testkit.reference;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Recency;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Policy {@code merge}: a class is a connected component of rows that have shared a group. */
final class MergeReference {
  private static final int MAX_SWEEP_COUNT = 32;

  private final ReferenceTable table;
  private final Map<Integer, MutableGraph<Integer>> linksByColumn = new HashMap<>();

  MergeReference(ReferenceTable table) {
    this.table = table;
  }

  void repairTable() {
    for (List<Integer> level : table.graph().computeLevels()) {
      List<Rule> rules =
          table.rules().stream().filter(rule -> level.contains(rule.dependent())).toList();
      for (int sweep = 0; rules.stream().anyMatch(table::isViolated); sweep++) {
        if (sweep == MAX_SWEEP_COUNT) {
          throw new FdRepairException(
              ErrorCode.ABORTED, "is still violated after " + sweep + " sweeps");
        }
        table.abortIfProtectedDependentIsViolated(rules);
        sweepColumns(rules);
      }
    }
  }

  /** Merges and votes the classes of {@code rules} in each column that one of them violates. */
  private void sweepColumns(List<Rule> rules) {
    for (int column :
        rules.stream()
            .filter(table::isViolated)
            .map(Rule::dependent)
            .distinct()
            .sorted()
            .toList()) {
      List<Rule> columnRules = rules.stream().filter(rule -> rule.dependent() == column).toList();
      MutableGraph<Integer> links =
          linksByColumn.computeIfAbsent(
              column, _ -> GraphBuilder.undirected().allowsSelfLoops(true).build());
      for (Rule rule : columnRules) {
        table
            .groupRows(rule)
            .values()
            .forEach(group -> group.forEach(row -> links.putEdge(group.getFirst(), row)));
      }
      Set<Integer> visitedRows = new HashSet<>();
      for (int row : links.nodes()) {
        if (!visitedRows.contains(row)) {
          List<Integer> members = List.copyOf(Graphs.reachableNodes(links, row));
          visitedRows.addAll(members);
          voteClass(members, columnRules);
        }
      }
    }
  }

  private void voteClass(List<Integer> members, List<Rule> rules) {
    int column = rules.getFirst().dependent();
    Value winner = findWinner(members, column);
    long classId =
        ClassIds.forRow(
            members.stream().mapToLong(table.cells()::hashPrimaryKey).min().orElseThrow(),
            column,
            winner);

    for (int row : members) {
      Rule rule =
          rules.stream()
              .filter(candidate -> table.getKey(row, candidate) != null)
              .findFirst()
              .orElse(rules.getFirst());
      table
          .cells()
          .setValue(
              row, column, winner, ReferenceTable.createCause(classId, rule, RewriteReason.VOTE));
    }
  }

  private @Nullable Value findWinner(List<Integer> members, int column) {
    Optional<PreferredValue> preferred =
        members.stream()
            .filter(row -> table.cells().getCause(row, column) == null)
            .map(row ->
                new PreferredValue(
                    table.getValue(row, column), table.cells().getRecency(row, column)))
            .filter(candidate -> candidate.recency() != Recency.NONE)
            .min(PreferredValue.RANK_ORDER);
    if (preferred.isPresent()) {
      return preferred.get().value();
    }
    Map<@Nullable Value, Long> weights = table.sumWeights(members, column);
    if (ReferenceTable.isNullMajority(weights)
        || (weights.size() > 1
            && weights.keySet().stream()
                .allMatch(value -> value == null || table.cells().isIgnored(column, value)))) {
      return null;
    }
    Comparator<Integer> order =
        Comparator.<Integer, Boolean>comparing(
                row -> table.cells().isIgnored(column, table.getValue(row, column)))
            .thenComparingLong(row -> -weights.getOrDefault(table.getValue(row, column), 0L))
            .thenComparingLong(table.cells()::hashPrimaryKey);
    return table.getValue(
        members.stream()
            .filter(row -> table.getValue(row, column) != null)
            .min(order)
            .orElseThrow(),
        column);
  }
}
