package dev.fdrepair.core.rules;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Determinants;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed rules file, resolved against a schema.
 *
 * @param ignoredValues determinant values that put a row in no group, like NULL
 * @param protectedColumns columns that are never rewritten, in addition to the primary key
 * @param referenceValues by the index of a rule with a {@code from} clause, the dependent's value
 *     for each key of the reference table, and by that of another rule, for each group that a
 *     reviewer has resolved. The parser leaves it empty, and a job reads the values
 */
public record RuleSet(
    List<Rule> rules,
    List<Condition> ignoredValues,
    List<Integer> protectedColumns,
    List<Trust> trusts,
    List<Preference> preferences,
    Map<Integer, Map<List<Value>, Value>> referenceValues) {
  public RuleSet {
    rules = List.copyOf(rules);
    ignoredValues = List.copyOf(ignoredValues);
    protectedColumns = List.copyOf(protectedColumns);
    trusts = List.copyOf(trusts);
    preferences = List.copyOf(preferences);
  }

  /** Creates a rule set whose reference tables have not been read. */
  public RuleSet(
      List<Rule> rules,
      List<Condition> ignoredValues,
      List<Integer> protectedColumns,
      List<Trust> trusts,
      List<Preference> preferences) {
    this(rules, ignoredValues, protectedColumns, trusts, preferences, Map.of());
  }

  /** Returns the distinct tables that the {@code from} clauses name. */
  public List<String> listReferenceTables() {
    return rules.stream()
        .flatMap(rule -> Stream.ofNullable(rule.referenceTable()))
        .distinct()
        .toList();
  }

  public RuleSet withReferenceValues(Map<Integer, Map<List<Value>, Value>> values) {
    return new RuleSet(rules, ignoredValues, protectedColumns, trusts, preferences, values);
  }

  /**
   * Returns the value that the reference table of {@code rule} prescribes for the group {@code
   * key}, or null if the group is decided as usual.
   */
  public @Nullable Value findReferenceValue(Rule rule, List<Value> key) {
    return referenceValues.getOrDefault(rule.index(), Map.of()).get(key);
  }

  /** Whether a reference table or a reviewer may prescribe values under {@code rule}. */
  public boolean hasPrescribedValues(Rule rule) {
    return rule.referenceTable() != null || referenceValues.containsKey(rule.index());
  }

  /** A row's vote counts as the largest {@code weight} among the trusts that it matches, or 1. */
  public record Trust(Condition condition, int weight) {}

  /** Replaces the default use of time as evidence for the values of {@code column()}. */
  public sealed interface Preference {
    int column();
  }

  /** The row with the greatest timestamp or number in {@code timestampColumn} wins. */
  public record PreferLatest(int column, int timestampColumn) implements Preference {}

  /** The cell that a client edited last wins over all loaded values. */
  public record PreferEdits(int column) implements Preference {}

  /** Edits are no evidence: an edited cell counts like a loaded one. */
  public record PreferMajority(int column) implements Preference {}

  public static Determinants listDeterminants(List<Rule> rules) {
    Map<Integer, List<Integer>> columnsByDependent = new TreeMap<>();
    for (Rule rule : rules) {
      columnsByDependent.merge(
          rule.dependent(),
          rule.determinant(),
          (first, second) ->
              Stream.concat(first.stream(), second.stream()).distinct().sorted().toList());
    }
    return new Determinants(columnsByDependent);
  }
}
