package dev.fdrepair.testkit.reference;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cells, and the definitions that both policies use. */
record ReferenceTable(WorkingTable cells, RuleGraph graph, List<Rule> rules, List<Integer> rows) {
  private static final Explanation NO_EXPLANATION = new Explanation("", List.of(), 0, List.of());

  ReferenceTable(WorkingTable cells) {
    this(
        cells,
        new RuleGraph(cells.getSchema().getColumnCount(), cells.getRuleSet().rules()),
        cells.getRuleSet().rules(),
        IntStream.range(0, cells.getSnapshot().getRowLimit())
            .filter(cells.getSnapshot()::isLive)
            .boxed()
            .toList());
  }

  @Nullable Value getValue(int row, int column) {
    return cells.getValue(row, column);
  }

  @Nullable List<Value> getKey(int row, Rule rule) {
    return cells.getKey(row, rule.determinant(), rule.conditions());
  }

  static RewriteCause createCause(long classId, Rule rule, RewriteReason reason) {
    return new RewriteCause(
        classId,
        rule.index(),
        reason,
        NO_EXPLANATION,
        Decision.fromClass(classId, rule.index(), rule.dependent(), null),
        0);
  }

  Map<List<Value>, List<Integer>> groupRows(Rule rule) {
    return groupRowsBy(row -> getKey(row, rule));
  }

  boolean isViolated(Rule rule) {
    return countViolatingGroups(rule) > 0;
  }

  long countViolatingGroups(Rule rule) {
    return groupRows(rule).values().stream()
        .filter(group -> sumWeights(group, rule.dependent()).size() > 1)
        .count();
  }

  /** Returns the weight of each value, NULL included. */
  Map<@Nullable Value, Long> sumWeights(List<Integer> group, int column) {
    Map<@Nullable Value, Long> weights = new HashMap<>();
    group.forEach(
        row -> weights.merge(getValue(row, column), (long) cells.getWeight(row), Long::sum));
    return weights;
  }

  static boolean isNullMajority(Map<@Nullable Value, Long> weights) {
    return 5 * weights.getOrDefault(null, 0L)
        >= 4 * weights.values().stream().mapToLong(weight -> weight).sum();
  }

  boolean isProtected(int column) {
    return cells.getSchema().isKeyColumn(column)
        || cells.getRuleSet().protectedColumns().contains(column);
  }

  boolean isRigid(Rule rule) {
    return graph.getInputs(rule).stream().allMatch(this::isProtected);
  }

  void abortIfProtectedDependentIsViolated(List<Rule> candidates) {
    for (Rule rule : candidates) {
      if (isProtected(rule.dependent()) && isViolated(rule)) {
        throw new FdRepairException(
            ErrorCode.ABORTED, "rule \"" + rule.text() + "\" cannot be repaired");
      }
    }
  }

  private Map<List<Value>, List<Integer>> groupRowsBy(
      Function<Integer, @Nullable List<Value>> keyFunction) {
    Map<List<Value>, List<Integer>> groups = new LinkedHashMap<>();
    for (Integer row : rows) {
      List<Value> key = keyFunction.apply(row);
      if (key != null) {
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
      }
    }
    return groups;
  }
}
