package dev.fdrepair.bench.job;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.TextErrors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * A write that violates {@code rule}, because it gives one of two rows with the same determinant
 * another dependent.
 */
record PlannedViolation(Rule rule, Key key, Key witnessKey, Mutation mutation) {
  /** Plans a typo in a dependent of the row with {@code key}, if its group has a second row. */
  static Optional<PlannedViolation> tryCreate(Table table, Key key, Rule rule) {
    Schema schema = table.getSchema();
    Row row =
        table
            .get(key)
            .orElseThrow(() ->
                new FdRepairException(
                    ErrorCode.INVALID_INPUT, "the table has no row " + key + "; check --rows"));
    if (rule.listColumns().stream().anyMatch(column -> row.getText(column) == null)) {
      return Optional.empty();
    }
    String oldText = requireNonNull(row.getText(rule.dependent()));
    String newText = TextErrors.addTypo(oldText, ThreadLocalRandom.current());
    Filter groupFilter =
        Filter.allOf(
            rule.determinant().stream()
                .map(column ->
                    Filter.equalTo(
                        schema.getColumnName(column), requireNonNull(row.getText(column))))
                .toList());
    Mutation mutation = Mutation.update(key).set(schema.getColumnName(rule.dependent()), newText);
    return table.scan(new Scan(schema.getKeyNames(), groupFilter, 2)).toList().stream()
        .map(member -> new Key(List.copyOf(member.values())))
        .filter(witnessKey -> !witnessKey.equals(key) && !newText.equals(oldText))
        .findFirst()
        .map(witnessKey -> new PlannedViolation(rule, key, witnessKey, mutation));
  }

  /** Returns whether the two rows, as read from one table version, violate the rule. */
  boolean isPresentIn(Map<Key, Row> rows) {
    Row row = requireNonNull(rows.get(key));
    Row witness = requireNonNull(rows.get(witnessKey));
    Predicate<Integer> isEqual =
        column -> Objects.equals(row.getText(column), witness.getText(column));
    return rule.determinant().stream().allMatch(isEqual.and(column -> row.getText(column) != null))
        && !isEqual.test(rule.dependent());
  }
}
