package dev.fdrepair.core.rules;

import java.util.List;

/**
 * One functional dependency with a single dependent column. Columns are schema indexes.
 *
 * @param index this rule's position in {@link RuleSet#rules()}
 * @param determinant the distinct left-hand columns in ascending order; never empty
 * @param conditions the rule applies only to rows that match every condition
 * @param text the rule in rules-file syntax, for logs and messages
 */
public record Rule(
    int index, List<Integer> determinant, int dependent, List<Condition> conditions, String text) {
  public Rule {
    determinant = List.copyOf(determinant);
    conditions = List.copyOf(conditions);
  }
}
