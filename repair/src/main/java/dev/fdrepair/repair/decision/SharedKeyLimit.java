package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Stops a pass that would merge two entities because the key that they share is protected. No
 * repair keeps both, so the user must correct the key. The pass task owns it.
 */
final class SharedKeyLimit {
  private final RuleIndex rules;
  private long rowCount;

  /** The least description of a merged row, which does not depend on the placement. */
  private List<Value> example = List.of();

  SharedKeyLimit(RuleIndex rules) {
    this.rules = rules;
  }

  /** Adds a row that gives up its value in {@code conflict} to another entity's. */
  void addMergedRow(int row, Conflict conflict) {
    rowCount++;
    Value description =
        Value.of(
            "%s would give the row %s the values of another entity, whose protected key it has"
                .formatted(
                    rules.getRule(conflict).toMessageSubject(),
                    rules.getTable().formatPrimaryKey(row)));
    if (example.isEmpty() || description.compareTo(example.getFirst()) < 0) {
      example = List.of(description);
    }
  }

  /** Returns the message for one such row, or none. Collective. */
  List<String> findBreach(Exchange exchange) {
    if (IntStream.range(0, rules.getDeterminantCount()).noneMatch(rules::isProtectedKey)) {
      return List.of();
    }
    var reduction = new ReductionBatch();
    Supplier<long[]> rowCounts = reduction.addSums(rowCount);
    Supplier<List<Value>> examples = reduction.addRecord(SortedLists.LEAST_VALUE, example);
    reduction.reduceAll(exchange);
    return examples.get().stream()
        .map(description ->
            String.format(
                Locale.ROOT,
                "%s (such rows: %,d); correct their keys, which a dry run lists among its least"
                    + " confident decisions, or pass --max-rewrite-share 1",
                description,
                rowCounts.get()[0]))
        .toList();
  }
}
