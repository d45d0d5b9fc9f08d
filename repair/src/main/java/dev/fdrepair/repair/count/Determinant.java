package dev.fdrepair.repair.count;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rules that have the same left-hand columns and conditions, and therefore the same groups.
 *
 * @param index this determinant's position in {@link #listDeterminants}
 * @param grouping its value columns are the distinct dependents of {@code rules}, ascending
 */
public record Determinant(int index, Grouping grouping, List<Rule> rules) {
  public Determinant {
    rules = List.copyOf(rules);
  }

  /** Returns the determinants of {@code ruleSet} in the order of their first rules. */
  public static List<Determinant> listDeterminants(RuleSet ruleSet) {
    Map<Grouping, List<Rule>> rulesByKey = new LinkedHashMap<>();
    for (Rule rule : ruleSet.rules()) {
      var key = new Grouping(rule.determinant(), rule.conditions(), List.of(), ruleSet.trusts());
      rulesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(rule);
    }
    List<Determinant> determinants = new ArrayList<>();
    rulesByKey.forEach((key, rules) -> {
      var dependents = rules.stream().map(Rule::dependent).distinct().sorted().toList();
      determinants.add(
          new Determinant(determinants.size(), key.withValueColumns(dependents), rules));
    });
    return List.copyOf(determinants);
  }

  /** Returns the first rule whose dependent is {@code column}. */
  public Rule getRule(int column) {
    for (Rule rule : rules) {
      if (rule.dependent() == column) {
        return rule;
      }
    }
    throw new IllegalArgumentException("column " + column + " is not a dependent of " + grouping);
  }
}
