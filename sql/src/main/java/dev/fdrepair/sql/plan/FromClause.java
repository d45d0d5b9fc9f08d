package dev.fdrepair.sql.plan;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bound FROM.
 *
 * @param sql yields the text, which a query without the engine never needs
 * @param preservedSources those of {@code sources} that no outer join extends with NULLs
 * @param joinConditions the terms in {@code sql}
 * @param conjuncts the WHERE of a subquery that has been merged into this clause
 */
record FromClause(
    Supplier<String> sql,
    List<Source> sources,
    List<Source> preservedSources,
    List<Term> joinConditions,
    List<Term> conjuncts,
    List<Scope.Entry> columns) {
  static final FromClause EMPTY =
      new FromClause(() -> "", List.of(), List.of(), List.of(), List.of(), List.of());

  static FromClause ofSource(Source source, Supplier<String> sql, List<Scope.Entry> columns) {
    return new FromClause(sql, List.of(source), List.of(source), List.of(), List.of(), columns);
  }

  /** Returns the only source, if that is a table or a view. */
  @Nullable ScanSource findOnlyScan() {
    return sources.size() == 1 && sources.getFirst() instanceof ScanSource scan ? scan : null;
  }

  /** Offers {@code conjunct} to the scans, and returns whether a filter replaces it. */
  @CanIgnoreReturnValue
  boolean pushCondition(Term conjunct) {
    boolean isReplaced = false;
    for (Source source : preservedSources) {
      isReplaced |= source instanceof ScanSource scan && scan.pushCondition(conjunct);
    }
    return isReplaced;
  }
}
