package dev.fdrepair.core.rules;

import java.util.List;

/**
 * A parsed rules file, resolved against a schema.
 *
 * @param ignoredValues determinant values that put a row in no group, like NULL
 * @param protectedColumns columns that are never rewritten, in addition to the primary key
 */
public record RuleSet(
    List<Rule> rules,
    List<Condition> ignoredValues,
    List<Integer> protectedColumns,
    List<Trust> trusts,
    List<Preference> preferences) {
  public RuleSet {
    rules = List.copyOf(rules);
    ignoredValues = List.copyOf(ignoredValues);
    protectedColumns = List.copyOf(protectedColumns);
    trusts = List.copyOf(trusts);
    preferences = List.copyOf(preferences);
  }

  /** A row's vote counts as the largest {@code weight} among the trusts that it matches, or 1. */
  public record Trust(Condition condition, int weight) {}

  /** Decides the value of a class of {@code column()} before any counts do. */
  public sealed interface Preference {
    int column();
  }

  /** The row with the greatest timestamp or number in {@code timestampColumn} wins. */
  public record PreferLatest(int column, int timestampColumn) implements Preference {}

  /** The cell that a client edited last wins over all loaded values. */
  public record PreferEdits(int column) implements Preference {}
}
