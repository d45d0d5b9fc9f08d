package dev.fdrepair.core.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The directed graph on a table's columns that has an edge from each <em>input</em> of a rule to
 * its dependent. A rule's inputs are its determinant columns and its {@code where} columns.
 * Instances are immutable, and callers must not modify the returned lists.
 */
public final class RuleGraph {
  private final Map<Integer, List<Integer>> inputsByRuleIndex;
  private final List<List<Rule>> rulesByDependent = new ArrayList<>();
  private final List<List<Rule>> rulesByInput = new ArrayList<>();
  private final List<BitSet> reachableColumns = new ArrayList<>();

  public RuleGraph(int columnCount, List<Rule> rules) {
    inputsByRuleIndex =
        rules.stream().collect(Collectors.toMap(Rule::index, RuleGraph::collectInputs));
    for (int column = 0; column < columnCount; column++) {
      rulesByDependent.add(new ArrayList<>());
      rulesByInput.add(new ArrayList<>());
      reachableColumns.add(new BitSet());
    }
    for (Rule rule : rules) {
      rulesByDependent.get(rule.dependent()).add(rule);
      collectInputs(rule).forEach(input -> rulesByInput.get(input).add(rule));
      rule.conditions().stream()
          .filter(condition -> condition.matchesCell(null))
          .forEach(condition -> rulesByInput.get(condition.column()).add(rule));
    }
    for (int column = 0; column < columnCount; column++) {
      markSuccessors(column, reachableColumns.get(column));
    }
  }

  /**
   * Returns the columns in which a NULL takes a row out of the rule's groups, ascending. These are
   * all inputs but those under {@code is null}.
   */
  public List<Integer> getInputs(Rule rule) {
    return Objects.requireNonNull(inputsByRuleIndex.get(rule.index()), "rule is not in the graph");
  }

  /** Returns the rules whose dependent is {@code column}, in rule order. */
  public List<Rule> getUpstreamRules(int column) {
    return rulesByDependent.get(column);
  }

  /** Returns the rules that have {@code column} as an input, in rule order. */
  public List<Rule> getDownstreamRules(int column) {
    return rulesByInput.get(column);
  }

  /** Whether a path of at least one edge leads from {@code source} to {@code target}. */
  public boolean hasPath(int source, int target) {
    return reachableColumns.get(source).get(target);
  }

  /** Whether {@code source} reaches {@code target} from another strongly connected component. */
  public boolean isStrictlyUpstream(int source, int target) {
    return hasPath(source, target) && !reachableColumns.get(target).get(source);
  }

  /**
   * Partitions the dependent columns into the fewest levels such that a column's level comes after
   * those of all columns strictly upstream of it. The columns of a cycle share a level.
   */
  public List<List<Integer>> computeLevels() {
    List<Integer> remaining = new ArrayList<>();
    for (int column = 0; column < rulesByDependent.size(); column++) {
      if (!getUpstreamRules(column).isEmpty()) {
        remaining.add(column);
      }
    }
    List<List<Integer>> levels = new ArrayList<>();
    while (!remaining.isEmpty()) {
      List<Integer> level =
          remaining.stream()
              .filter(column ->
                  remaining.stream().noneMatch(other -> isStrictlyUpstream(other, column)))
              .toList();
      levels.add(level);
      remaining.removeAll(level);
    }
    return levels;
  }

  private void markSuccessors(int column, BitSet visited) {
    for (Rule rule : getDownstreamRules(column)) {
      if (!visited.get(rule.dependent())) {
        visited.set(rule.dependent());
        markSuccessors(rule.dependent(), visited);
      }
    }
  }

  private static List<Integer> collectInputs(Rule rule) {
    return Stream.concat(
            rule.determinant().stream(),
            rule.conditions().stream()
                .filter(condition -> !condition.matchesCell(null))
                .map(ColumnPredicate::column))
        .distinct()
        .sorted()
        .toList();
  }
}
