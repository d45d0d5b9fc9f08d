package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.core.rules.RuleSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What the primary key and the {@code protect} directives permit a pass to rewrite. Immutable. */
final class Protection {
  private static final int NO_COLUMN = -1;

  private final RuleGraph graph;
  private final int columnCount;
  private final BitSet protectedColumns = new BitSet();
  private final int[] detachColumnsByRule;

  Protection(Schema schema, RuleSet ruleSet) {
    columnCount = schema.getColumnCount();
    graph = new RuleGraph(columnCount, ruleSet.rules());
    schema.keyColumns().forEach(protectedColumns::set);
    ruleSet.protectedColumns().forEach(protectedColumns::set);
    detachColumnsByRule = ruleSet.rules().stream().mapToInt(this::chooseDetachColumn).toArray();
  }

  RuleGraph getGraph() {
    return graph;
  }

  boolean isProtected(int column) {
    return protectedColumns.get(column);
  }

  boolean isRigid(Rule rule) {
    return graph.getInputs(rule).stream().allMatch(this::isProtected);
  }

  List<Rule> getRigidRules(int dependent) {
    return graph.getUpstreamRules(dependent).stream().filter(this::isRigid).toList();
  }

  /** Returns the input that a detach from the non-rigid {@code rule} sets to NULL. */
  int getDetachColumn(Rule rule) {
    return detachColumnsByRule[rule.index()];
  }

  /** Prefers the input whose NULL violates the fewest upstream rules. */
  private int chooseDetachColumn(Rule rule) {
    return graph.getInputs(rule).stream()
        .filter(input -> !isProtected(input))
        .min(
            Comparator.<Integer>comparingInt(input -> getRigidRules(input).size())
                .thenComparingLong(this::countAncestors)
                .thenComparing(input -> !rule.determinant().contains(input))
                .thenComparingInt(input -> input))
        .orElse(NO_COLUMN);
  }

  private long countAncestors(int column) {
    return IntStream.range(0, columnCount).filter(other -> graph.hasPath(other, column)).count();
  }
}
