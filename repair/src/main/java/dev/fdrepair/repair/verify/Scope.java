package dev.fdrepair.repair.verify;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.ColumnPredicate.Operator;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Up to 32 rules with the same determinant and conditions, and therefore the same groups.
 *
 * @param index this scope's position in the result of {@link #createScopes}
 * @param filters a row is in a group if it passes all of them
 */
record Scope(int index, List<Rule> rules, List<ColumnPredicate> filters) {
  private record Grouping(List<Integer> determinant, List<ColumnPredicate> conditions) {}

  static List<Scope> createScopes(RuleSet ruleSet) {
    Map<Grouping, List<Rule>> rulesByGrouping = new LinkedHashMap<>();
    for (Rule rule : ruleSet.rules()) {
      rulesByGrouping
          .computeIfAbsent(
              new Grouping(rule.determinant(), rule.conditions()), _ -> new ArrayList<>())
          .add(rule);
    }
    List<Scope> scopes = new ArrayList<>();
    rulesByGrouping.forEach((grouping, rules) -> {
      for (List<Rule> scopeRules : Lists.partition(rules, Integer.SIZE)) {
        scopes.add(new Scope(scopes.size(), scopeRules, createFilters(grouping, ruleSet)));
      }
    });
    return scopes;
  }

  static List<Integer> listColumns(List<Scope> scopes) {
    return scopes.stream().flatMap(Scope::streamColumns).distinct().toList();
  }

  List<Integer> getKeyColumns() {
    return rules.getFirst().determinant();
  }

  List<Integer> getDependents() {
    return rules.stream().map(Rule::dependent).toList();
  }

  /** Returns the key, condition and dependent columns, possibly with repeats. */
  Stream<Integer> streamColumns() {
    return Stream.concat(filters.stream().map(ColumnPredicate::column), getDependents().stream());
  }

  private static List<ColumnPredicate> createFilters(Grouping grouping, RuleSet ruleSet) {
    List<ColumnPredicate> filters = new ArrayList<>(grouping.conditions());
    for (int column : grouping.determinant()) {
      List<Value> ignoredValues =
          ruleSet.ignoredValues().stream()
              .filter(ignored -> ignored.column() == column)
              .map(Condition::value)
              .toList();
      filters.add(new ColumnPredicate(column, Operator.NOT_IN, ignoredValues));
    }
    return filters;
  }
}
