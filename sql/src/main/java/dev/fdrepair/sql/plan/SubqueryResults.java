package dev.fdrepair.sql.plan;

import dev.fdrepair.sql.syntax.QueryTree;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/**
 * The values of the uncorrelated subqueries of a statement that has a planner for each row. As in
 * PostgreSQL, each subquery runs once.
 */
public final class SubqueryResults {
  private final IdentityHashMap<QueryTree, List<Term>> valuesByQuery = new IdentityHashMap<>(0);

  List<Term> getValues(QueryTree query, Supplier<List<Term>> fetcher) {
    return valuesByQuery.computeIfAbsent(query, _ -> fetcher.get());
  }
}
