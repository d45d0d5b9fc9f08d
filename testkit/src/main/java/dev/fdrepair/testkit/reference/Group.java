package dev.fdrepair.testkit.reference;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.table.Recency;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one group under one rule, and what follows from their values alone. */
final class Group {
  final Rule rule;
  final List<Value> key;
  final List<Integer> rows;
  final Map<@Nullable Value, Long> weights;

  /** The non-NULL values, heaviest first. */
  final List<Value> values;

  final long recency;
  final @Nullable Value leader;
  final long support;
  final long runnerUpWeight;
  final boolean tied;

  Group(
      ReferenceTable table,
      Rule rule,
      List<Integer> rows,
      Map<List<Value>, List<Integer>> snapshotGroups) {
    this.rule = rule;
    this.rows = rows;
    key = Objects.requireNonNull(table.getKey(rows.getFirst(), rule));
    int column = rule.dependent();
    weights = table.sumWeights(rows, column);
    values =
        weights.keySet().stream()
            .flatMap(Stream::ofNullable)
            .sorted(
                Comparator.<Value>comparingLong(value -> -getWeight(value))
                    .thenComparing(value -> value))
            .toList();
    Optional<PreferredValue> preferred =
        snapshotGroups.getOrDefault(key, List.of()).stream()
            .map(row ->
                new PreferredValue(
                    table.cells().getSnapshot().getValue(row, column),
                    table.cells().getRecency(row, column)))
            .filter(candidate ->
                candidate.recency() != Recency.NONE && weights.containsKey(candidate.value()))
            .min(PreferredValue.RANK_ORDER);
    recency = preferred.map(PreferredValue::recency).orElse(Recency.NONE);
    if (preferred.isPresent()) {
      leader = preferred.get().value();
    } else {
      leader = ReferenceTable.isNullMajority(weights) ? null : values.getFirst();
    }
    support = getWeight(leader == null ? null : values.getFirst());
    runnerUpWeight =
        values.stream()
            .skip(leader == null ? 0 : 1)
            .mapToLong(this::getWeight)
            .findFirst()
            .orElse(0);
    tied = preferred.isEmpty() && support == runnerUpWeight;
  }

  long getWeight(@Nullable Value value) {
    return weights.getOrDefault(value, 0L);
  }

  boolean confirmsValue(@Nullable Value value) {
    return !tied && Objects.equals(leader, value);
  }
}
