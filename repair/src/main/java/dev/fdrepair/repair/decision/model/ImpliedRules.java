package dev.fdrepair.repair.decision.model;

import dev.fdrepair.core.rules.Rule;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the rules that follow from others, and therefore add no evidence. Immutable.
 *
 * <p>A rule is <em>subsumed</em> if an exact rule has the same dependent and only some of its key
 * columns and conditions. Each of its groups is part of one of that rule's, so a pass ignores it. A
 * rule that follows from a chain of rules must still be enforced, because a NULL breaks the chain.
 */
final class ImpliedRules {
  private final BitSet subsumedRules = new BitSet();
  private final BitSet impliedRules = new BitSet();

  /** Of rules that imply each other, the first remains independent. */
  ImpliedRules(List<Rule> rules, Predicate<Rule> hasPrescribedValues) {
    for (Rule rule : rules) {
      if (!hasPrescribedValues.test(rule)
          && rules.stream().anyMatch(other -> subsumesRule(other, rule))) {
        subsumedRules.set(rule.index());
      }
    }
    impliedRules.or(subsumedRules);
    for (Rule rule : rules.reversed()) {
      if (!hasPrescribedValues.test(rule) && followsFromChain(rule, rules)) {
        impliedRules.set(rule.index());
      }
    }
  }

  boolean isSubsumed(Rule rule) {
    return subsumedRules.get(rule.index());
  }

  /** Whether {@code rule} is subsumed, or follows from a chain of rules that are not implied. */
  boolean isImplied(Rule rule) {
    return impliedRules.get(rule.index());
  }

  private static boolean subsumesRule(Rule general, Rule specific) {
    return general.dependent() == specific.dependent()
        && holdsWherever(general, specific)
        && specific.determinant().containsAll(general.determinant())
        && !hasSameGroups(general, specific);
  }

  private boolean followsFromChain(Rule rule, List<Rule> rules) {
    var closure = new BitSet();
    rule.determinant().forEach(closure::set);
    for (int previousSize = 0; closure.cardinality() > previousSize; ) {
      previousSize = closure.cardinality();
      for (Rule other : rules) {
        if (!closure.get(other.dependent())
            && closure.get(other.determinant().getFirst())
            && !isImplied(other)
            && !(other.dependent() == rule.dependent() && hasSameGroups(other, rule))
            && holdsWherever(other, rule)
            && other.determinant().stream().allMatch(closure::get)) {
          closure.set(other.dependent());
        }
      }
    }
    return closure.get(rule.dependent());
  }

  /**
   * Whether {@code general} is exact, and applies to each row that passes the conditions of {@code
   * specific}.
   */
  private static boolean holdsWherever(Rule general, Rule specific) {
    return !general.isApproximate() && specific.conditions().containsAll(general.conditions());
  }

  private static boolean hasSameGroups(Rule left, Rule right) {
    return left.determinant().equals(right.determinant())
        && left.conditions().containsAll(right.conditions())
        && right.conditions().containsAll(left.conditions());
  }
}
